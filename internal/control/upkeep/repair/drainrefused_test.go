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

// The draining host's shard is marked in each case.
func TestADrainLetsAMarkedShardGoOnlyIfNothingCanNeedIt(t *testing.T) {
	for name, c := range map[string]struct {
		refused, removed, unread int
		used, uploadedAgain      bool
		left                     int64
	}{
		"deleted, and can be undeleted": {refused: 21, left: 1},
		"the tenth of a deleted file":   {refused: 1, removed: 20, left: 1},
		"deleted, and past saving":      {refused: 1, removed: 21},
		"the others are unread":         {refused: 1, unread: 20, used: true, left: 1},
		"refused, and uploaded again":   {refused: 21, used: true, uploadedAgain: true},
		"lost, and uploaded again":      {refused: 1, removed: 20, used: true, uploadedAgain: true},
	} {
		r := upkeeptest.NewRig(t, storage.Shards, 1)
		gen, first := r.Place(upkeeptest.InOrder)[0].Gen, r.Picture().Node(upkeeptest.InOrder(0))
		var g storage.Generation
		r.Control.View(func(v *catalog.View) { g, _ = storage.GenerationByID(v, gen) })
		if c.used {
			must.Get(remote.Do(r.Ctx, r.Cluster, useBundle{g.Ref.Hash}))
		}
		shards := shardio.Locations(g)
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.MarkPieces{Missing: shards[:c.refused]}))
		r.Hear(0)
		for _, at := range shards[storage.Shards-c.removed:] {
			must.Get(remote.Do(r.Ctx, r.Cluster, storage.RemoveNode{Name: r.Picture().Node(at.Node).Name}))
		}
		if c.uploadedAgain {
			again := storage.RecordUpload{Ref: g.Ref}
			again.Ref.Gen = must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: g.Ref.Hash})).Gen
			for id := range catalog.NodeID(storage.Copies) {
				again.Receipts = append(again.Receipts, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
			}
			must.Get(remote.Do(r.Ctx, r.Cluster, again))
		}
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: first.Name, Draining: true}))
		must.Do(r.Health.Refresh())
		tally := repair.NewTally(r.Picture())
		tally.SetUnread(gen, shards[storage.Shards-c.unread:])
		must.Do(r.Tenure.ReadGenerations(r.Ctx, []uint64{gen}, tally.Add))
		if left := tally.Draining[first.ID]; left != c.left {
			t.Errorf("%s: %d pieces are left, want %d", name, left, c.left)
		}
	}
}
