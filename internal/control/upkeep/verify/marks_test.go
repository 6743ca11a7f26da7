package verify_test

import (
	"slices"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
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
