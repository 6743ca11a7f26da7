package recovery_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/control/recovery"
	"granary/internal/must"
)

func TestAnAcceptedLossMakesEverythingPrivateOnce(t *testing.T) {
	const many = 2*accounts.WithheldInStep + 10
	r := catalogtest.New(t)
	for i := range many {
		r.NewRepo(fmt.Sprint("admin/", i))
		r.NewUser(fmt.Sprint("user-", i))
	}
	apply := func(entries [][]byte) {
		for _, e := range entries {
			b := r.DB.NewIndexedBatch()
			catalog.Machine{}.Apply(b, 0, e)
			must.Do(b.Commit(pebble.NoSync))
			must.Do(b.Close())
		}
	}
	expect := func(when string, wantRepos, wantDefaults int) {
		t.Helper()
		public := slices.DeleteFunc(slices.Collect(repos.All(r.View())), func(repo repos.Repo) bool { return repo.Private })
		defaults := slices.DeleteFunc(catalogtest.Ask(r, accounts.ListAccounts{}), func(a accounts.Account) bool { return a.PrivateByDefault })
		if len(public) != wantRepos || len(defaults) != wantDefaults {
			t.Fatalf("%s, %d repositories and %d defaults are public", when, len(public), len(defaults))
		}
	}

	apply(recovery.LeaveGap(1, false, r.DB))
	expect("after an election that lost nothing", many, many+1)

	lastID := r.View().Meta().LastID
	apply(recovery.LeaveGap(2, true, r.DB)[:1]) // this leader dies
	apply(recovery.LeaveGap(2, true, r.DB))
	expect("after the loss", 0, 0)
	if gap := storage.LastGap(r.View()); gap.Era != 2 || gap.From != lastID+1 {
		t.Errorf("the numbers ended at %d, and the gap is %+v", lastID, gap)
	}

	for next := (repos.Republish{By: r.Admin}); ; {
		next.From = catalogtest.Do(r, next).Next
		if next.From == 0 {
			break
		}
	}
	apply(recovery.LeaveGap(2, true, r.DB))
	expect("after publishing and another leader", many, 0)
}
