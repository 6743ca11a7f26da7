package accounts_test

import (
	"fmt"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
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
	catalogtest.Do(r, accounts.ClaimDevice{accounts.UserCode("0"), accounts.HashToken("device"), "0"})
	catalogtest.Do(r, accounts.ApproveDevice{User: greedy, Code: accounts.UserCode("next")})
	catalogtest.Refuses(r, catalog.Invalid, accounts.ApproveDevice{User: greedy, Code: accounts.UserCode("later")})
	r.Now = r.Now.Add(accounts.DeviceWindow + time.Second)
	catalogtest.Do(r, accounts.ApproveDevice{User: greedy, Code: accounts.UserCode("later")})
	if catalogtest.Ask(r, accounts.DeviceAnswered{accounts.UserCode("1")}) {
		t.Error("an expired approval was kept")
	}
}

func TestTheCodeAloneCollectsNoToken(t *testing.T) {
	r, code := catalogtest.New(t), accounts.UserCode("laptop")
	catalogtest.Do(r, accounts.ApproveDevice{User: r.Admin, Code: code})
	for _, secret := range []string{"", code, "phone"} {
		catalogtest.Refuses(r, catalog.Forbidden, accounts.ClaimDevice{code, accounts.HashToken("other"), secret})
	}
	if !catalogtest.Do(r, accounts.ClaimDevice{code, accounts.HashToken("device"), "laptop"}) {
		t.Error("the device got no token")
	}
}
