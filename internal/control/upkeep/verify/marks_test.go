package verify_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
)

func TestWrongShardCountsAgainOnlyAfterAComparison(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	shard := r.Place(upkeeptest.InOrder)
	must.Do(r.Marker.RecordFindings(r.Ctx, leaderapi.Result{Wrong: shard}, r.Starts()))
	must.Do(r.Marker.RecordFindings(r.Ctx, leaderapi.Result{Good: shard}, r.Starts()))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.RestorePieces{Pieces: shard, NodeStarts: r.Starts()}))
	must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{r.Restart(shard[0].Node)}))
	host, _ := r.Health.NodeStatus(r.Picture().Node(shard[0].Node), time.Now())
	if !slices.Equal(r.Missing(), shard) || host.BadPieces > 0 {
		t.Fatalf("%v are missing, or the host is blamed", r.Missing())
	}
	must.Do(r.Marker.RecordFindings(r.Ctx, leaderapi.Result{Good: shard, Right: shard}, r.Starts()))
	if missing := r.Missing(); len(missing) > 0 {
		t.Fatalf("%v are still missing", missing)
	}
}

func TestAHostIsNotBlamedForWhatLostCommandsMayHaveDeleted(t *testing.T) {
	const host = catalog.NodeID(4)
	for name, test := range map[string]struct {
		isLossy, isSearched bool
		blamed              int64
	}{
		"after a loss":      {isLossy: true},
		"after the search":  {isLossy: true, isSearched: true, blamed: 1},
		"after a power cut": {blamed: 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := upkeeptest.NewRig(t, 30, 1)
			shard := r.Place(upkeeptest.InOrder)
			must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1, Lossy: test.isLossy}))
			if test.isSearched {
				searched := storage.NodesSearched{IDs: []catalog.NodeID{host}}
				r.Control.View(func(v *catalog.View) { searched.Gap = storage.SearchRound(v) })
				must.Get(remote.Do(r.Ctx, r.Cluster, searched))
			}
			must.Get(r.Marker.MarkAbsent(r.Ctx, shard))
			status, _ := r.Health.NodeStatus(r.Picture().Node(host), time.Now())
			if !slices.Equal(r.Missing(), shard) || status.BadPieces != test.blamed || r.Marker.Marked() != test.blamed {
				t.Errorf("%v are missing, the host is blamed for %d, and %d count as bad", r.Missing(), status.BadPieces, r.Marker.Marked())
			}
		})
	}
}

func TestLostCommandsExplainAShardThatIsGoneButNotOneThatIsCorrupt(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 2)
	shards := r.Place(upkeeptest.InOrder)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1, Lossy: true}))
	gone, corrupt := shards[0], shards[1]
	must.Do(r.Tenure.Stores.Delete(r.Ctx, r.Picture().Node(gone.Node).Peer(), []piece.Name{piece.NameAt(gone)}))
	must.Do(r.Marker.RecordFindings(r.Ctx, leaderapi.Result{Bad: shards}, r.Starts()))
	for at, blamed := range map[storage.Location]int64{gone: 0, corrupt: 1} {
		if status, _ := r.Health.NodeStatus(r.Picture().Node(at.Node), time.Now()); status.BadPieces != blamed {
			t.Errorf("host %d is blamed for %d pieces, and not %d", at.Node, status.BadPieces, blamed)
		}
	}
	if len(r.Missing()) != 2 || r.Marker.Marked() != 1 {
		t.Errorf("%v are missing, and %d count as bad", r.Missing(), r.Marker.Marked())
	}
}

func TestOnlyAHostThatAnsweredThroughoutIsBlamedForAShardThatItDidNotGive(t *testing.T) {
	const host = catalog.NodeID(4)
	timeOut := func(r *upkeeptest.Rig) {
		r.Health.Observe(r.Picture().Node(host).Node, rpc.Health{}, context.DeadlineExceeded, time.Now(), time.Now())
	}
	for name, test := range map[string]struct {
		duringTheJob func(*testing.T, *upkeeptest.Rig)
		blamed       bool
	}{
		"it answered":       {func(*testing.T, *upkeeptest.Rig) {}, true},
		"it restarted":      {duringTheJob: func(_ *testing.T, r *upkeeptest.Rig) { r.Restart(host) }},
		"it was away":       {duringTheJob: func(_ *testing.T, r *upkeeptest.Rig) { timeOut(r); must.Do(r.Health.ProbeAll(r.Ctx)) }},
		"the leader is new": {duringTheJob: func(_ *testing.T, r *upkeeptest.Rig) { r.Elect() }},
		"it has just stopped": {duringTheJob: func(t *testing.T, r *upkeeptest.Rig) {
			r.Intercept(t, host, func(http.ResponseWriter, *http.Request) bool { panic(http.ErrAbortHandler) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := upkeeptest.NewRig(t, 30, 30)
			shards := r.Place(upkeeptest.InOrder)
			must.Do(r.Health.ProbeAll(r.Ctx))
			began := time.Now()
			test.duringTheJob(t, r)
			_, _, err := r.Marker.RecordRefusals(r.Ctx, shards[:1], began, dispatch.Conclusive)
			must.Do(err)
			status, _ := r.Health.NodeStatus(r.Picture().Node(host), time.Now())
			if slices.Contains(r.Missing(), shards[0]) != test.blamed || (status.BadPieces > 0) != test.blamed {
				t.Errorf("%v are missing, and the host is blamed for %d", r.Missing(), status.BadPieces)
			}
		})
	}
}
