package oauth

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/gateway/api"
)

// DevicePage is where a signed-in person approves a login, with accounts.ApproveDevice.
// Its user_code parameter holds the code.
const DevicePage = "/login/device"

// deviceSecret is what the catalog's log has of a device's code. The token cannot be found from it.
func deviceSecret(deviceCode string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("secret "+deviceCode)))
}

// deviceToken makes a login's token from the device's code and the approval's serial. So every poll of one approval
// gets the same token, in whatever order they arrive, and a new approval gives a new one.
func deviceToken(l api.Lookup, deviceCode, userCode string) (token string, serial uint64, err error) {
	serial, err = api.Fresh(l, accounts.ApprovalSerial{Code: userCode})
	return api.TokenFrom(fmt.Sprintf("token %d %s", serial, deviceCode)), serial, err
}

// startDeviceLogin gives a device its own code, and the shorter one and the page that it should show to the person.
func (s server) startDeviceLogin(w http.ResponseWriter, r *http.Request) error {
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	if err := r.ParseForm(); err != nil {
		return api.BadBody(err)
	}
	// `hf auth login --agent` names its agent so. An approval would give it the approver's own rights instead.
	if r.Form.Has("login_hint") {
		return api.Errorf(http.StatusNotImplemented, "this hub cannot log in as an agent: ask an operator to run "+
			"`granary user add --service NAME` and `granary token create NAME`, and log in with that token")
	}
	deviceCode := rand.Text() + rand.Text()
	code, page := accounts.UserCode(deviceSecret(deviceCode)), api.BaseURL(r)+DevicePage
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
	deviceCode := r.PostFormValue("device_code")
	secret := deviceSecret(deviceCode)
	l, code := s.lookup(r), accounts.UserCode(secret)
	if answered, err := api.Fresh(l, accounts.DeviceAnswered{Code: code}); err != nil {
		return err
	} else if !answered {
		return api.Invalid("authorization_pending")
	}
	token, serial, err := deviceToken(l, deviceCode, code)
	if err != nil {
		return err
	}
	claim := accounts.ClaimDevice{Code: code, Hash: accounts.HashToken(token), Secret: secret, Serial: serial}
	if granted, err := api.Do(l, claim); catalog.CodeOf(err) == catalog.Expired {
		return api.Invalid("authorization_pending")
	} else if err != nil {
		return err
	} else if !granted {
		return api.Invalid("access_denied")
	}
	return api.JSON(w, http.StatusOK, object{"access_token": token, "token_type": "bearer"})
}
