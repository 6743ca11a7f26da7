package cleanup_test

import (
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

func TestADeletedTagHoldsItsCommitsForTheGrace(t *testing.T) {
	r := upkeeptest.NewRig(t, 0, 0)
	r.Config.GCGrace = time.Hour
	r.Elect()
	must.Get(remote.Do(r.Ctx, r.Cluster, accounts.Found{Token: accounts.HashToken("admin")}))
	admin := must.Get(remote.Read(r.Ctx, r.Cluster, accounts.GetAccount{Name: "admin"})).ID
	repo := must.Get(remote.Do(r.Ctx, r.Cluster, lifecycle.CreateRepo{User: admin, Type: repos.Model, Name: "admin/model"})).ID
	for _, tag := range []struct {
		name string
		ago  time.Duration
	}{{"old", 70 * time.Minute}, {"recent", 40 * time.Minute}} {
		r.Control.Behind.Store(int64(tag.ago))
		must.Get(remote.Do(r.Ctx, r.Cluster, branching.CreateRef{User: admin, Repo: repo, Tag: true, Name: tag.name}))
		must.Get(remote.Do(r.Ctx, r.Cluster, branching.DeleteRef{User: admin, Repo: repo, Tag: true, Name: tag.name}))
	}
	r.Control.Behind.Store(0)
	must.Get(r.Cleaner.PassWithoutBackup(r.Ctx, struct{}{}))
	r.Control.View(func(v *catalog.View) {
		if held := slices.Collect(revisions.DeletedTags(v, repo)); len(held) != 1 || held[0].Name != "refs/tags/recent" {
			t.Errorf("these tags still hold their commits: %v", held)
		}
	})
}
