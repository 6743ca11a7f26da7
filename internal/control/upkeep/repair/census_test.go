package repair_test

import (
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

// doubtedRig has bundles in several buckets, and no host that is verified, as after a restore.
func doubtedRig(t *testing.T) (_ *upkeeptest.Rig, verifyAll func()) {
	upkeeptest.SmallBuckets(t)
	r := upkeeptest.NewRig(t, storage.Shards, 0)
	for range 40 {
		r.Place(upkeeptest.InOrder)
	}
	var doubted storage.NodesDoubted
	for _, n := range r.Picture().Reachable(storage.Host) {
		doubted.IDs = append(doubted.IDs, n.ID)
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, doubted))
	must.Do(r.Health.Refresh())
	must.Do(r.Index.CatchUp(r.Ctx))
	return r, func() {
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.NodesVerified{NodeStarts: r.Starts()}))
		must.Do(r.Health.Refresh())
	}
}

func TestACensusOfAnOutageStartsAgainWhenTheHostsReturn(t *testing.T) {
	r, verifyAll := doubtedRig(t)
	var reads atomic.Int64
	view := r.Tenure.View
	r.Tenure.View = func(f func(*catalog.View) error) error {
		if reads.Add(1) == 5 { // among the buckets
			verifyAll()
		}
		return view(f)
	}
	if c := must.Get(r.Surveyor.Recount(r.Ctx)); c.Degraded() > 0 {
		t.Fatalf("the census went on, and found %d degraded bundles", c.Degraded())
	}
}

func TestNoRestFollowsTheCensusOfAnOutageThatIsOver(t *testing.T) {
	r, verifyAll := doubtedRig(t)
	during := must.Get(r.Surveyor.Recount(r.Ctx))
	during.Took = time.Hour
	r.Marker.NoteChange()
	if c := must.Get(r.Surveyor.Recount(r.Ctx)); c != during || c.Degraded() != 40 {
		t.Fatalf("while the outage lasts, a slow census should stand: %+v", c)
	}
	verifyAll()
	if c := must.Get(r.Surveyor.Recount(r.Ctx)); c.Degraded() > 0 {
		t.Fatalf("%d bundles still count as degraded", c.Degraded())
	}
}

func TestSurveyKeepsTheRepairsNearestToLoss(t *testing.T) {
	w := upkeeptest.NewWatch(100, 0)
	w.Silence(1, 15, true)
	w.Run(65)
	c, n := repair.NewTally(w.Picture()), 3*dispatch.MaxWaiting
	var v *catalog.View
	remotetest.New(t).View(func(empty *catalog.View) { v = empty })
	for gen := range n {
		first := catalog.NodeID(15) // one shard short
		if gen%1000 == 999 {
			first = 1
		}
		c.Add(v, upkeeptest.PlacedOn(uint64(gen+1), first))
		if len(c.Repairs()) > 2*dispatch.MaxWaiting {
			t.Fatal("the survey's memory has no bound")
		}
	}
	c.Trim()
	urgent := n / 1000
	if c.Short[15] != int64(urgent) || c.Degraded() != int64(n) || c.Waiting != int64(n) || c.Lost != 0 {
		t.Fatalf("the census is %+v", c.Census)
	}
	if len(c.Repairs()) != dispatch.MaxWaiting || c.Repairs()[urgent-1].Rank != 5 || c.Repairs()[urgent].Rank != 19 {
		t.Fatalf("%d repairs are queued, and the urgent ones do not lead", len(c.Repairs()))
	}
}

func TestDomainIsVitalOnceTooFewShardsAreOutsideIt(t *testing.T) {
	w := upkeeptest.NewWatch(40, 2)
	w.Cap = 18
	control := remotetest.New(t)
	for lost, want := range []bool{false, false, false, false, false, false, true} {
		c := repair.NewTally(w.Picture())
		control.View(func(v *catalog.View) { c.Add(v, upkeeptest.PlacedOn(1, 1)) })
		if c.Vital["0"] != want || c.Vital["1"] {
			t.Fatalf("with %d of the other domain's 15 shards lost, the vital domains are %v", lost, c.Vital)
		}
		w.Records[2*lost+1].Lost = true
	}
}
