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
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/storage"
	"granary/internal/control/consensus"
	"granary/internal/control/recovery"
	"granary/internal/must"
)

func applyEntries(r *catalogtest.Rig, entries [][]byte) {
	for _, e := range entries {
		b := r.DB.NewIndexedBatch()
		catalog.Machine{}.Apply(b, 0, e)
		must.Do(b.Commit(pebble.NoSync))
		must.Do(b.Close())
	}
}

func TestALossAtAnEarlierVersionMakesNothingPrivateLater(t *testing.T) {
	for version := catalog.V1; version < catalog.LossesWithhold; version++ {
		for _, loss := range []consensus.Loss{{Era: 1}, {Era: 1, Version: int(version)}} {
			r := catalogtest.NewAt(t, version)
			applyEntries(r, recovery.LeaveGap(1, loss, r.DB))
			catalogtest.Do(r, catalog.RaiseVersion{To: catalog.Latest})
			r.NewRepo("admin/m")
			private := func() bool { return slices.Collect(repos.All(r.View()))[0].Private }
			for _, era := range []uint64{1, 2} {
				applyEntries(r, recovery.LeaveGap(era, loss, r.DB))
				if private() {
					t.Fatalf("%+v at version %d made a repository private in era %d", loss, version, era)
				}
			}
			applyEntries(r, recovery.LeaveGap(3, consensus.Loss{Era: 3, Version: int(catalog.Latest)}, r.DB))
			if !private() {
				t.Errorf("after a loss at version %d, a new one made nothing private", version)
			}
		}
	}
}

func TestALossJustBeforeTheUpgradePausesMirrors(t *testing.T) {
	for loss, paused := range map[consensus.Loss]bool{{}: false, {Era: 1, Version: int(catalog.V6)}: true} {
		r := catalogtest.NewAt(t, catalog.V6)
		applyEntries(r, recovery.LeaveGap(1, loss, r.DB))
		catalogtest.Do(r, catalog.RaiseVersion{To: catalog.Latest})
		if catalogtest.Ask(r, repos.MayLackOwners{}) != paused {
			t.Errorf("after %+v, that mirrors are paused should be %t", loss, paused)
		}
	}
}

func TestAnAcceptedLossMakesEverythingPrivateOnce(t *testing.T) {
	const many = 2*accounts.WithheldInStep + 10
	r := catalogtest.New(t)
	for i := range many {
		r.NewRepo(fmt.Sprint("admin/", i))
		r.NewUser(fmt.Sprint("user-", i))
	}
	apply := func(entries [][]byte) { applyEntries(r, entries) }
	expect := func(when string, wantRepos, wantDefaults int) {
		t.Helper()
		public := slices.DeleteFunc(slices.Collect(repos.All(r.View())), func(repo repos.Repo) bool { return repo.Private })
		defaults := slices.DeleteFunc(catalogtest.Ask(r, accounts.ListAccounts{}), func(a accounts.Account) bool { return a.PrivateByDefault })
		if len(public) != wantRepos || len(defaults) != wantDefaults {
			t.Fatalf("%s, %d repositories and %d defaults are public", when, len(public), len(defaults))
		}
	}

	apply(recovery.LeaveGap(1, consensus.Loss{}, r.DB))
	expect("after an election that lost nothing", many, many+1)

	loss := consensus.Loss{Era: 2, Version: int(catalog.Latest)}
	lastID := r.View().Meta().LastID
	apply(recovery.LeaveGap(2, loss, r.DB)[:1]) // this leader dies
	apply(recovery.LeaveGap(2, loss, r.DB))
	expect("after the loss", 0, 0)
	if gap := storage.LastGap(r.View()); gap.Era != 2 || gap.From != lastID+1 {
		t.Errorf("the numbers ended at %d, and the gap is %+v", lastID, gap)
	}

	republish := func() {
		for next := (repos.Republish{By: r.Admin}); ; {
			next.From = catalogtest.Do(r, next).Next
			if next.From == 0 {
				break
			}
		}
	}
	republish()
	apply(recovery.LeaveGap(2, loss, r.DB))
	expect("after publishing and another leader", many, 0)
	apply(recovery.LeaveGap(3, loss, r.DB))
	apply(recovery.LeaveGap(4, loss, r.DB))
	expect("after later eras", many, 0)

	loss.Era = 5
	before := len(storage.Gaps(r.View()))
	apply(recovery.LeaveGap(6, loss, r.DB))
	expect("after a loss whose own era did nothing", 0, 0)
	if gaps := storage.Gaps(r.View())[before:]; len(gaps) != 2 || gaps[0].Era != 5 || gaps[0].To-gaps[0].From < 1<<36-1 || gaps[1].Era != 6 {
		t.Errorf("the gaps are %+v", gaps)
	}
	republish()
	apply(recovery.LeaveGap(6, loss, r.DB))
	apply(recovery.LeaveGap(7, loss, r.DB))
	expect("after publishing again", many, 0)
}

func TestNothingThatAClientSawBeforeAnAcceptedLossCounts(t *testing.T) {
	r := catalogtest.New(t)
	names := freshness.LastReassigned{Repo: r.NewRepo("admin/model"), Type: repos.Model, Name: "admin/model", Rev: "main"}
	ofLostCommands := freshness.Sighting{Command: r.View().Meta().LastCommand + 1e6, Seq: 100}
	applyEntries(r, recovery.LeaveGap(1, consensus.Loss{}, r.DB))
	if !ofLostCommands.Includes(1, catalogtest.Ask(r, names)) {
		t.Error("an election that lost nothing has changed every file")
	}
	applyEntries(r, recovery.LeaveGap(2, consensus.Loss{Era: 2, Version: int(catalog.Latest)}, r.DB))
	now := freshness.Sighting{Command: r.View().Meta().LastCommand, Seq: 1}
	if last := catalogtest.Ask(r, names); ofLostCommands.Includes(1, last) || !now.Includes(1, last) {
		t.Errorf("the names were last reassigned at %+v", last)
	}
}
