package upkeep

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// displace has repair replace g's first n shards, and then loses the new ones. The old ones stay on the disks, and
// the catalog is not told.
func (r *rig) displace(g storage.Generation, n int) {
	stored := make([]byte, g.Ref.Len())
	hosts := r.shardReader(r.picture.Load())
	must.Get(hosts.Read(r.ctx, g, 0, stored, nil))
	must.Get(remote.Do(r.ctx, r.Cluster, storage.MarkPieces{Missing: shardio.Locations(g)[:n]}))
	opened := must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenAttempts{Gens: []uint64{g.Ref.Gen}}))[0]
	outcome := storage.Outcome{Attempt: opened.Attempt, Gen: g.Ref.Gen}
	for _, at := range shardio.Locations(g)[:n] {
		outcome.Receipts = append(outcome.Receipts, storage.Receipt{Node: at.Node, BootID: r.boots[at.Node], Index: at.Index})
	}
	must.Get(remote.Do(r.ctx, r.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{outcome}}))
}

// onDisk counts the shards that g lists and that their hosts have.
func (r *rig) onDisk(g storage.Generation) (n int) {
	for _, at := range shardio.Locations(g) {
		if f, err := r.disks[at.Node].Open(piece.NameAt(at)); err == nil {
			f.Close()
			n++
		}
	}
	return n
}

func TestStrayOutlivesListedShardsThatAreNotThere(t *testing.T) {
	atEachVersion(t, func(t *testing.T, r *rig) {
		for _, displaced := range []int{storage.Shards - ampleShards, storage.Shards - ampleShards + 1, storage.Shards} {
			g := r.seal()
			r.displace(g, displaced)
			for _, host := range holdersOf(g) { // one at a time, so that the catalog still counts the others' shards
				must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{r.picture.Load().node(host).Node}))
			}
			want := storage.Shards
			if storage.Shards-displaced >= ampleShards {
				want -= displaced
			}
			if got := r.onDisk(g); got != want {
				t.Fatalf("with %d displaced, %d good shards are left, want %d", displaced, got, want)
			}
		}
	})
}

// Thousands of calls at once would starve Raft, and the next leader would start the same sweeps.
func TestSweepsOfManyHostsShareOneLimitOfCalls(t *testing.T) {
	atEachVersion(t, func(t *testing.T, r *rig) {
		for range doubtsAtOnce {
			r.displace(r.seal(), storage.Shards-ampleShards)
		}
		var mu sync.Mutex
		var now, most int
		for id := range r.disks {
			r.intercept(t, id, func(http.ResponseWriter, *http.Request) bool {
				count := func(n int) { mu.Lock(); now += n; most = max(most, now); mu.Unlock() }
				count(1)
				time.Sleep(30 * time.Millisecond)
				count(-1)
				return false
			})
		}
		found := must.Get(r.inventory(r.ctx, storage.Host, r.picture.Load().reachable(storage.Host)))
		mu.Lock()
		defer mu.Unlock()
		if limit := 2 * doubtsAtOnce * storage.Shards; found.strays == 0 || most > limit { // a cancelled call still counts here
			t.Errorf("%d strays were deleted, with up to %d calls at once", found.strays, most)
		}
	})
}
