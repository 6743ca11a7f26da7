package health_test

import (
	"slices"
	"testing"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

func TestSpellingsThatWereStoredAreOneDomain(t *testing.T) {
	upkeeptest.AtEachVersion(t, func(t *testing.T, r *upkeeptest.Rig) {
		hosts := r.Picture().Reachable(storage.Host)
		for i := range hosts {
			hosts[i].Domain = []string{"provider-a", "Provider-A ", "PROVIDER-A", " provider-a"}[i%4]
		}
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.AddNodes{Nodes: hosts}))
		must.Do(r.Health.Refresh())
		must.Get(r.Surveyor.Recount(r.Ctx))
		r.Seal()
		must.Do(r.Health.RespellDomains())
		must.Do(r.Health.Refresh())
		must.Get(r.Surveyor.Recount(r.Ctx))
		st := must.Get(r.Reporter.Describe())
		if !slices.Equal(st.VitalDomains, []string{"provider-a"}) || len(r.Picture().TargetsByDomain) != 1 {
			t.Fatalf("the vital domains are %q, of %v", st.VitalDomains, r.Picture().TargetsByDomain)
		}
	})
}
