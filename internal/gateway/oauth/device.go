package oauth

import (
	"crypto/rand"
	"net/http"

	"granary/internal/catalog/accounts"
	"granary/internal/gateway/api"
)

// DevicePage is where a signed-in person approves a login, with accounts.ApproveDevice.
// Its user_code parameter holds the code.
const DevicePage = "/login/device"

// startDeviceLogin gives a device its secret, and the code and the page that it should show to the person.
func startDeviceLogin(w http.ResponseWriter, r *http.Request) error {
	secret := rand.Text()
	code, page := accounts.UserCode(secret), api.BaseURL(r)+DevicePage
	w.Header().Set("Cache-Control", "no-store")
	return api.JSON(w, http.StatusOK, object{
		"device_code": secret, "user_code": code, "interval": 1, "expires_in": int(accounts.DeviceWindow.Seconds()),
		"verification_uri": page, "verification_uri_complete": page + "?user_code=" + code,
	})
}

// finishDeviceLogin answers a device that asks whether the person has approved it, and if so gives it a new token. A
// refusal's message is its OAuth error code.
func (s server) finishDeviceLogin(w http.ResponseWriter, r *http.Request) error {
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	w.Header().Set("Cache-Control", "no-store")
	if r.PostFormValue("grant_type") != "urn:ietf:params:oauth:grant-type:device_code" {
		return api.Invalid("unsupported_grant_type")
	}
	secret := r.PostFormValue("device_code")
	l, code, token := s.lookup(r), accounts.UserCode(secret), api.NewToken()
	if answered, err := api.Fresh(l, accounts.DeviceAnswered{Code: code}); err != nil {
		return err
	} else if !answered {
		return api.Invalid("authorization_pending")
	}
	claim := accounts.ClaimDevice{Code: code, Hash: accounts.HashToken(token), Secret: secret}
	if granted, err := api.Do(l, claim); err != nil {
		return err
	} else if !granted {
		return api.Invalid("access_denied")
	}
	return api.JSON(w, http.StatusOK, object{"access_token": token, "token_type": "bearer"})
}
