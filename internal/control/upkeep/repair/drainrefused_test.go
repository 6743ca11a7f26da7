package repair_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/shardio"
)

func TestADrainWaitsForARefusedShardThatAFileMayNeed(t *testing.T) {
	for c, want := range map[struct{ refused, down int }]int64{{20, 0}: 0, {21, 0}: 1, {1, 19}: 0, {1, 20}: 1} {
		r := upkeeptest.NewRig(t, storage.Shards, 1)
		gen, first := r.Place(upkeeptest.InOrder)[0].Gen, r.Picture().Node(upkeeptest.InOrder(0))
		var g storage.Generation
		r.Control.View(func(v *catalog.View) { g, _ = storage.GenerationByID(v, gen) })
		must.Get(remote.Do(r.Ctx, r.Cluster, useBundle{g.Ref.Hash}))
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.MarkPieces{Missing: shardio.Locations(g)[:c.refused]}))
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: first.Name, Draining: true}))
		r.Hear(c.down)
		tally := repair.NewTally(r.Picture())
		must.Do(r.Tenure.ReadGenerations(r.Ctx, []uint64{gen}, tally.Add))
		if left, stuck := tally.Draining[first.ID], tally.Unmovable[first.ID]; left != want || stuck != want {
			t.Errorf("with %+v, %d are left and %d stuck, want %d", c, left, stuck, want)
		}
	}
}
