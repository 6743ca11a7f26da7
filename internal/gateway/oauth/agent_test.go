package oauth_test

import (
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func TestALoginAsAnAgentIsRefused(t *testing.T) {
	r := hubtest.New(t)
	start := func(status int, form string) hubtest.Answer {
		return r.Want(status, "", "POST /oauth/device", form, "Content-Type", "application/x-www-form-urlencoded")
	}
	start(200, "client_id=1")
	if a := start(501, "client_id=1&login_hint=night-bot"); !strings.Contains(a.Body, "granary token create") {
		t.Errorf("the refusal is %s", a.Body)
	}
	start(501, "client_id=1&login_hint=")
	start(413, "login_hint="+strings.Repeat("a", 5000))
}
