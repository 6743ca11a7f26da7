package upkeep

import (
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/must"
)

// doubtedRig has bundles in several buckets, and no host that is verified, as after a restore.
func doubtedRig(t *testing.T) (_ *rig, verifyAll func()) {
	smallBuckets(t)
	r := newRig(t, storage.Shards, 0)
	for range 40 {
		r.place(inOrder)
	}
	var doubted storage.NodesDoubted
	for _, n := range r.picture.Load().reachable(storage.Host) {
		doubted.IDs = append(doubted.IDs, n.ID)
	}
	must.Get(remote.Do(r.ctx, r.Cluster, doubted))
	must.Do(r.refresh())
	must.Get(r.currentIndex(r.ctx))
	return r, func() {
		must.Get(remote.Do(r.ctx, r.Cluster, storage.NodesVerified{NodeStarts: r.lives()}))
		must.Do(r.refresh())
	}
}

func TestACensusOfAnOutageStartsAgainWhenTheHostsReturn(t *testing.T) {
	r, verifyAll := doubtedRig(t)
	var reads atomic.Int64
	view := r.View
	r.View = func(f func(*catalog.View) error) error {
		if reads.Add(1) == 5 { // among the buckets
			verifyAll()
		}
		return view(f)
	}
	if c := must.Get(r.recount(r.ctx)); c.degraded() > 0 {
		t.Fatalf("the census went on, and found %d degraded bundles", c.degraded())
	}
}

func TestNoRestFollowsTheCensusOfAnOutageThatIsOver(t *testing.T) {
	r, verifyAll := doubtedRig(t)
	during := must.Get(r.recount(r.ctx))
	during.took = time.Hour
	r.marks.Add(1)
	if c := must.Get(r.recount(r.ctx)); c != during || c.degraded() != 40 {
		t.Fatalf("while the outage lasts, a slow census should stand: %+v", c)
	}
	verifyAll()
	if c := must.Get(r.recount(r.ctx)); c.degraded() > 0 {
		t.Fatalf("%d bundles still count as degraded", c.degraded())
	}
}
