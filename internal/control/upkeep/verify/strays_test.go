package verify_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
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

func TestAReturningHostCountsBeforeItsStraysAreSettled(t *testing.T) {
	upkeeptest.AtEachVersion(t, func(t *testing.T, r *upkeeptest.Rig) {
		g := r.Seal()
		r.Displace(g, 1)
		host := g.Shards[0].Node
		var early, late atomic.Int64
		for _, witness := range upkeeptest.HostsOf(g)[1:] {
			r.Intercept(t, witness, func(http.ResponseWriter, *http.Request) bool {
				if r.Picture().Node(host).Verified {
					late.Add(1)
				} else {
					early.Add(1)
				}
				return false
			})
		}
		r.TakeStock(host)
		if early.Load() > 0 || late.Load() == 0 || r.PiecesOn(host) > 0 {
			t.Errorf("others were asked %d times before the host counted, and %d times after, and %d strays are left",
				early.Load(), late.Load(), r.PiecesOn(host))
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

func TestGivingUpIsSuggestedOnlyForPiecesThatItFrees(t *testing.T) {
	const host = 4
	r := upkeeptest.NewRig(t, 30, 30)
	for range 2 * verify.Convincing {
		r.Seal()
	}
	r.Displace(r.Seal(), storage.Shards)
	if said := r.TakeStock(host); !strings.Contains(said, "node-4 (1)") || strings.Contains(said, "give-up") {
		t.Fatalf("about a spare shard of a weak bundle, the operator is told %q", said)
	}

	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1}))
	var gap storage.Gap
	r.Control.View(func(v *catalog.View) { gap = storage.LastGap(v) })
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.AdoptBackups{Gap: gap.To}))
	r.Put(storage.Location{Node: host, Gen: gap.From, Attempt: gap.From}, 9)
	before := r.PiecesOn(host)
	if said := r.TakeStock(host); !strings.Contains(said, "give-up") || r.PiecesOn(host) != before {
		t.Fatalf("about a shard that lost commands wrote, the operator is told %q", said)
	}

	must.Get(remote.Do(r.Ctx, r.Cluster, storage.GiveUpLostCommands{Through: gap.To}))
	if said := r.TakeStock(host); strings.Contains(said, "give-up") || r.PiecesOn(host) != before-1 {
		t.Fatalf("after giving up, %d of %d pieces are left, and the operator is told %q", r.PiecesOn(host), before, said)
	}
}
