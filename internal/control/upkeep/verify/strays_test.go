package verify_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/control/upkeep/verify"
	"granary/internal/must"
)

func TestStrayOutlivesListedShardsThatAreNotThere(t *testing.T) {
	upkeeptest.AtEachVersion(t, func(t *testing.T, r *upkeeptest.Rig) {
		for _, displaced := range []int{storage.Shards - disks.AmpleShards, storage.Shards - disks.AmpleShards + 1, storage.Shards} {
			g := r.Seal()
			r.Displace(g, displaced)
			for _, host := range upkeeptest.HostsOf(g) { // one at a time, so that the catalog still counts the others' shards
				must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{r.Picture().Node(host).Node}))
			}
			want := storage.Shards
			if storage.Shards-displaced >= disks.AmpleShards {
				want -= displaced
			}
			if got := r.OnDisk(g); got != want {
				t.Fatalf("with %d displaced, %d good shards are left, want %d", displaced, got, want)
			}
		}
	})
}

// Thousands of calls at once would starve Raft, and the next leader would start the same sweeps.
func TestSweepsOfManyHostsShareOneLimitOfCalls(t *testing.T) {
	upkeeptest.AtEachVersion(t, func(t *testing.T, r *upkeeptest.Rig) {
		for range verify.DoubtsAtOnce {
			r.Displace(r.Seal(), storage.Shards-disks.AmpleShards)
		}
		var mu sync.Mutex
		var now, most int
		for id := range r.Stores {
			r.Intercept(t, id, func(http.ResponseWriter, *http.Request) bool {
				count := func(n int) { mu.Lock(); now += n; most = max(most, now); mu.Unlock() }
				count(1)
				time.Sleep(30 * time.Millisecond)
				count(-1)
				return false
			})
		}
		found := must.Get(r.Inventory.Take(r.Ctx, storage.Host, r.Picture().Reachable(storage.Host)))
		mu.Lock()
		defer mu.Unlock()
		if limit := 2 * verify.DoubtsAtOnce * storage.Shards; found.Strays == 0 || most > limit { // a cancelled call still counts here
			t.Errorf("%d strays were deleted, with up to %d calls at once", found.Strays, most)
		}
	})
}
