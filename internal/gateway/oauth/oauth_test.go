package oauth_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestDeviceLogin(t *testing.T) {
	r := hubtest.New(t)
	for _, deny := range []bool{true, false} {
		codes := hubtest.Decode[map[string]any](r.Want(200, "", "POST /oauth/device", ""))
		poll := func(status int, field, want string) string {
			t.Helper()
			a := r.Want(status, "", "POST /oauth/token", fmt.Sprint("grant_type=urn:ietf:params:oauth:grant-type:device_code&device_code=", codes["device_code"]),
				"Content-Type", "application/x-www-form-urlencoded")
			got := hubtest.Decode[map[string]string](a)[field]
			if !strings.HasPrefix(got, want) {
				t.Fatalf("got %s, want %s", a.Body, want)
			}
			return got
		}
		poll(400, "error", "authorization_pending")
		ingesttest.Do(r.Rig, accounts.ApproveDevice{User: r.Ann.User, Code: strings.ToLower(codes["user_code"].(string)), ReadOnly: true, Deny: deny})
		if deny {
			poll(400, "error", "access_denied")
			poll(400, "error", "access_denied") // in case the first answer was lost
			continue
		}
		token := poll(200, "access_token", "hf_")
		poll(200, "access_token", token) // the first answer was lost, or this poll was held up on its way
		r.Want(200, token, "GET "+hubtest.Model, "")
		r.Want(403, token, "GET "+hubtest.Model+"/auth-check/write", "")
		r.Want(200, "", "POST /api/credentials/revoke", `{"credentials": ["`+token+`"]}`)
		poll(400, "error", "access_denied")

		// A new approval of the same code gives a new token, and the revoked one stays revoked.
		ingesttest.Do(r.Rig, accounts.ApproveDevice{User: r.Ann.User, Code: codes["user_code"].(string)})
		r.Want(200, poll(200, "access_token", "hf_"), "GET /api/whoami-v2", "")
		r.Want(401, token, "GET /api/whoami-v2", "")
	}
}

func TestDeviceLoginDuringAnUpgrade(t *testing.T) {
	for _, raised := range []catalog.Version{catalog.V4, catalog.V5} {
		r := hubtest.Serve(ingesttest.NewAt(t, catalog.V4))
		codes := hubtest.Decode[map[string]any](r.Want(200, "", "POST /oauth/device", ""))
		ingesttest.Do(r.Rig, accounts.ApproveDevice{User: r.User("ann").User, Code: codes["user_code"].(string)})
		ingesttest.Do(r.Rig, catalog.RaiseVersion{To: raised})
		answer := r.Want(200, "", "POST /oauth/token", fmt.Sprint("grant_type=urn:ietf:params:oauth:grant-type:device_code&device_code=", codes["device_code"]),
			"Content-Type", "application/x-www-form-urlencoded")
		r.Want(200, hubtest.Decode[map[string]string](answer)["access_token"], "GET /api/whoami-v2", "")
	}
}

func TestDeviceLoginBesideGatewaysOfVersion4(t *testing.T) {
	r := hubtest.Serve(ingesttest.NewAt(t, catalog.V4))
	ann := r.User("ann").User
	// Those gateways take the device's code for the secret.
	codes := hubtest.Decode[map[string]any](r.Want(200, "", "POST /oauth/device", ""))
	if want := accounts.UserCode(codes["device_code"].(string)); codes["user_code"] != want {
		t.Errorf("the user's code is %s, but they would look for %s", codes["user_code"], want)
	}
	theirs := rand.Text()
	login := func() string {
		ingesttest.Do(r.Rig, accounts.ApproveDevice{User: ann, Code: accounts.UserCode(theirs)})
		answer := r.Want(200, "", "POST /oauth/token", "grant_type=urn:ietf:params:oauth:grant-type:device_code&device_code="+theirs,
			"Content-Type", "application/x-www-form-urlencoded")
		return hubtest.Decode[map[string]string](answer)["access_token"]
	}
	for _, version := range []catalog.Version{catalog.V4, catalog.V5} {
		ingesttest.Do(r.Rig, catalog.RaiseVersion{To: version})
		revoked := login()
		r.Want(200, "", "POST /api/credentials/revoke", `{"credentials": ["`+revoked+`"]}`)
		r.Want(200, login(), "GET /api/whoami-v2", "")
		r.Want(401, revoked, "GET /api/whoami-v2", "")
	}
}
