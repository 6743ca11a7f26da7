package accounts_test

import (
	"fmt"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
)

func TestASuspendedAccountHasNoWayInUntilItIsReinstated(t *testing.T) {
	r := catalogtest.New(t)
	ann := catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "ann", Kind: accounts.Person}).ID
	for i := range accounts.WithheldInStep {
		catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: fmt.Sprint("job", i), Kind: accounts.Service})
	}
	last := fmt.Sprint("job", accounts.WithheldInStep-1)
	tokenFor := func(user, secret string) accounts.CreateToken {
		return accounts.CreateToken{By: r.Admin, User: user, Hash: accounts.HashToken(secret)}
	}
	works := func(want map[string]bool) {
		t.Helper()
		for secret := range want {
			if _, err := (accounts.Identify{Hash: accounts.HashToken(secret)}).Run(r.View()); (err == nil) != want[secret] {
				t.Errorf("the token %s gets %v", secret, err)
			}
		}
	}
	for _, user := range []string{"admin", "ann", last} {
		catalogtest.Do(r, tokenFor(user, "old "+user))
	}
	session := signIn("https://a", "1", "ann")
	catalogtest.Do(r, accounts.SetLogin{By: r.Admin, User: "ann", Login: session.Login})
	for from := catalogtest.Do(r, accounts.Suspend{}); from != 0; {
		from = catalogtest.Do(r, accounts.Suspend{From: from})
	}

	catalogtest.Do(r, tokenFor("admin", "new"))
	works(map[string]bool{"old admin": false, "old ann": false, "old " + last: false, "new": true})
	catalogtest.Refuses(r, accounts.Suspended, tokenFor("ann", "another"))
	catalogtest.Refuses(r, accounts.Suspended, session)
	catalogtest.Refuses(r, catalog.Forbidden, accounts.Reinstate{By: ann, User: "ann"})
	catalogtest.Do(r, accounts.Reinstate{By: r.Admin, DryRun: true})
	catalogtest.Do(r, accounts.Reinstate{By: r.Admin, User: "ann"})
	catalogtest.Do(r, session)
	works(map[string]bool{"old admin": false, "old ann": true, "old " + last: false})
	for from := catalogtest.Do(r, accounts.Reinstate{By: r.Admin}).Next; from != 0; {
		from = catalogtest.Do(r, accounts.Reinstate{By: r.Admin, From: from}).Next
	}
	works(map[string]bool{"old admin": true, "old " + last: true, "new": true})
}
