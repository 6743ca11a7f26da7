package repair_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/shardio"
)

type useBundle struct{ Hash xet.Hash }

func init() { catalog.RegisterCommand(catalog.V1, "useBundle", useBundle{}) }

func (c useBundle) Apply(tx *catalog.Tx) (struct{}, error) {
	storage.RefBundles(tx, []xet.Hash{c.Hash}, 1)
	return struct{}{}, nil
}

// The last 10 hosts are silent, so the bundle cannot be repaired in any of the cases.
func TestADrainWaitsOnlyForShardsThatMayStillBeOfUse(t *testing.T) {
	for name, c := range map[string]struct {
		missing int
		used    bool
		left    int64
	}{
		"deleted by lost commands":    {missing: 21, left: 0},
		"whole once the hosts return": {missing: 20, left: 1},
		"lost, but a file has it":     {missing: 21, used: true, left: 1},
	} {
		r := upkeeptest.NewRig(t, storage.Shards, 1)
		gen, last := r.Place(upkeeptest.InOrder)[0].Gen, r.Picture().Node(upkeeptest.InOrder(storage.Shards-1))
		var g storage.Generation
		r.Control.View(func(v *catalog.View) { g, _ = storage.GenerationByID(v, gen) })
		if c.used {
			must.Get(remote.Do(r.Ctx, r.Cluster, useBundle{g.Ref.Hash}))
		}
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordListing{Absent: shardio.Locations(g)[:c.missing]}))
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: last.Name, Draining: true}))
		r.Hear(10)
		tally := repair.NewTally(r.Picture())
		must.Do(r.Tenure.ReadGenerations(r.Ctx, []uint64{gen}, tally.Add))
		if left := tally.Draining[last.ID]; left != c.left {
			t.Errorf("%s: %d pieces are left, want %d", name, left, c.left)
		}
	}
}
