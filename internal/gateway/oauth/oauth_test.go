package oauth_test

import (
	"fmt"
	"strings"
	"testing"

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
