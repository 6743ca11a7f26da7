package oauth

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"

	"granary/internal/catalog/accounts"
	"granary/internal/gateway/api"
)

// DevicePage is where a signed-in person approves a login, with accounts.ApproveDevice.
// Its user_code parameter holds the code.
const DevicePage = "/login/device"

// derive makes a login's token from the device's code, so that every poll gets the same one, in whatever order they arrive.
// The catalog's log has only the secret, from which the token cannot be found.
func derive(deviceCode string) (secret, token string) {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("secret "+deviceCode))), api.TokenFrom("token " + deviceCode)
}

// startDeviceLogin gives a device its own code, and the shorter one and the page that it should show to the person.
func startDeviceLogin(w http.ResponseWriter, r *http.Request) error {
	deviceCode := rand.Text() + rand.Text()
	secret, _ := derive(deviceCode)
	code, page := accounts.UserCode(secret), api.BaseURL(r)+DevicePage
	w.Header().Set("Cache-Control", "no-store")
	return api.JSON(w, http.StatusOK, object{
		"device_code": deviceCode, "user_code": code, "interval": 1, "expires_in": int(accounts.DeviceWindow.Seconds()),
		"verification_uri": page, "verification_uri_complete": page + "?user_code=" + code,
	})
}

// finishDeviceLogin answers a device that asks whether the person has approved it, and if so gives it its token. A
// refusal's message is its OAuth error code.
func (s server) finishDeviceLogin(w http.ResponseWriter, r *http.Request) error {
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	w.Header().Set("Cache-Control", "no-store")
	if r.PostFormValue("grant_type") != "urn:ietf:params:oauth:grant-type:device_code" {
		return api.Invalid("unsupported_grant_type")
	}
	secret, token := derive(r.PostFormValue("device_code"))
	l, code := s.lookup(r), accounts.UserCode(secret)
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
