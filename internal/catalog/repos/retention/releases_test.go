package retention_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/retention"
)

func TestTheReleasesThatFollowersStillRunStay(t *testing.T) {
	const none, some, all = releasing.ByNone, releasing.BySome, releasing.ByAll
	for want, loaded := range map[string][5]releasing.Loaded{
		"456":   {all, all, all, all, all},
		"2456":  {all, all, none, none, none},
		"13456": {all, some, some, none, none},
	} {
		r := newReleases(t, catalog.Latest)
		for n, replaced := range append([]releasing.Loaded{none}, loaded[:]...) {
			tag := catalogtest.Ask(r.Rig, releasing.GetTag{Repo: r.repo, Name: "prod"})
			catalogtest.Do(r.Rig, releasing.ReleaseTag{User: r.Admin, Repo: r.repo, Tag: "prod", Commit: r.commits[n+1],
				SeenCommit: tag.Commit, SeenSerial: tag.Serial, SeenLoaded: replaced})
		}
		if got := r.whole(retention.Expiry{Rule: policies.Rule{Last: 1}}); got != want {
			t.Errorf("after releases that were loaded by %v, commits %q stay whole, want %q", loaded, got, want)
		}
	}
}
