package accounts_test

import (
	"fmt"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/must"
)

func TestOneUserCannotUseUpDeviceLogins(t *testing.T) {
	r := catalogtest.New(t)
	greedy, accepted := r.NewUser("greedy"), 0
	for i := range accounts.MaxApprovals {
		if _, err := catalogtest.Try(r, accounts.ApproveDevice{User: greedy, Code: accounts.UserCode(fmt.Sprint(i))}); err == nil {
			accepted++
		}
	}
	catalogtest.Do(r, accounts.ApproveDevice{User: r.Admin, Code: accounts.UserCode("laptop")})
	if accepted != accounts.MaxUserApprovals {
		t.Errorf("one user has %d approvals waiting", accepted)
	}
	// Both a claim and an expiry give the user room again.
	catalogtest.Do(r, accounts.ClaimDevice{Code: accounts.UserCode("0"), Hash: accounts.HashToken("device"), Secret: "0"})
	catalogtest.Do(r, accounts.ApproveDevice{User: greedy, Code: accounts.UserCode("next")})
	catalogtest.Refuses(r, catalog.Invalid, accounts.ApproveDevice{User: greedy, Code: accounts.UserCode("later")})
	r.Now = r.Now.Add(accounts.DeviceWindow + time.Second)
	catalogtest.Do(r, accounts.ApproveDevice{User: greedy, Code: accounts.UserCode("later")})
	if catalogtest.Ask(r, accounts.DeviceAnswered{Code: accounts.UserCode("1")}) {
		t.Error("an expired approval was kept")
	}
}

func TestTheCodeAloneCollectsNoToken(t *testing.T) {
	r, code := catalogtest.New(t), accounts.UserCode("laptop")
	catalogtest.Do(r, accounts.ApproveDevice{User: r.Admin, Code: code})
	for _, secret := range []string{"", code, "phone"} {
		catalogtest.Refuses(r, catalog.Forbidden, accounts.ClaimDevice{Code: code, Hash: accounts.HashToken("other"), Secret: secret})
	}
	if !catalogtest.Do(r, accounts.ClaimDevice{Code: code, Hash: accounts.HashToken("device"), Secret: "laptop"}) {
		t.Error("the device got no token")
	}
}

// claim asks for the token of the device whose secret is "laptop".
func (h hub) claim(token string) bool {
	return must.Get(send(h, "", accounts.ClaimDevice{Code: accounts.UserCode("laptop"), Hash: accounts.HashToken(token), Secret: "laptop"}))
}

func TestAnApprovalEndsWithTheTokenThatGaveIt(t *testing.T) {
	h := newHub(t, catalog.Latest)
	must.Get(send(h, "admin", accounts.ApproveDevice{User: h.admin, Code: accounts.UserCode("laptop")}))
	must.Get(send(h, "", accounts.RevokeSecrets{Hashes: []accounts.TokenHash{accounts.HashToken("admin")}}))
	if h.claim("first") || h.claim("second") {
		t.Error("the device got a token")
	}
}

func TestADeviceThatLostItsAnswerGetsTheSameToken(t *testing.T) {
	h := newHub(t, catalog.Latest)
	approve := func() {
		must.Get(send(h, "admin", accounts.ApproveDevice{User: h.admin, Code: accounts.UserCode("laptop")}))
	}
	approve()
	h.claim("token")
	first := h.holder("token").Token
	if h.claim("another") || !h.claim("token") || h.holder("token").Token.ID != first.ID {
		t.Fatal("the device got no token, or another")
	}
	must.Get(send(h, "admin", accounts.RevokeToken{By: h.admin, User: "admin", ID: first.ID}))
	if h.claim("token") {
		t.Error("a revoked token came back")
	}
	for range 2 {
		approve()
		if !h.claim("token") {
			t.Error("a new approval gave no token")
		}
	}
	h.wait(accounts.DeviceWindow + time.Minute)
	if h.claim("token") {
		t.Error("the device's secret outlived its approval")
	}
}

func TestALateClaimCannotUseANewApproval(t *testing.T) {
	r, code := catalogtest.New(t), accounts.UserCode("laptop")
	catalogtest.Do(r, accounts.ApproveDevice{User: r.Admin, Code: code})
	late := accounts.ClaimDevice{Code: code, Hash: accounts.HashToken("first"), Secret: "laptop", Serial: catalogtest.Ask(r, accounts.ApprovalSerial{Code: code})}
	catalogtest.Do(r, accounts.ApproveDevice{User: r.Admin, Code: code})
	catalogtest.Refuses(r, catalog.Expired, late)
}
