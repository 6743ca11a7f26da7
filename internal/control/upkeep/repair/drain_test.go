package repair_test

import (
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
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

// The last 9 hosts are silent, so the bundle cannot be repaired in any of the cases.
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
		hearAndList(r, 9)
		tally := repair.NewTally(r.Picture())
		must.Do(r.Tenure.ReadGenerations(r.Ctx, []uint64{gen}, tally.Add))
		if left := tally.Draining[last.ID]; left != c.left {
			t.Errorf("%s: %d pieces are left, want %d", name, left, c.left)
		}
	}
}

func TestAStagedCopyLeavesADrainingStagerOnceThreeOthersHaveOne(t *testing.T) {
	r := upkeeptest.NewRig(t, 0, 0)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.AddNodes{Nodes: []storage.Node{{Name: "spare", Role: storage.Stager, URL: "http://127.0.0.1:1", BootID: 1}}}))
	copyOn := func(id catalog.NodeID) storage.Receipt {
		return storage.Receipt{Node: id, BootID: 1, Index: storage.CopyIndex}
	}
	ref := bundle.Ref{Hash: xet.Hash{1}, BodyLen: 100, TableLen: 48}
	ref.Gen = must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: ref.Hash})).Gen
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordUpload{Ref: ref, Receipts: []storage.Receipt{copyOn(1), copyOn(2), copyOn(3)}}))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: "node-1", Draining: true}))
	must.Do(r.Health.Refresh())
	r.Hear(0)
	record := func(receipts ...storage.Receipt) (tally *repair.Tally, copying bool) {
		attempt := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenAttempts{Gens: []uint64{ref.Gen}}))[0].Attempt
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{{Attempt: attempt, Gen: ref.Gen, Receipts: receipts}}}))
		tally = repair.NewTally(r.Picture())
		must.Do(r.Tenure.ReadGenerations(r.Ctx, []uint64{ref.Gen}, func(v *catalog.View, g *storage.Generation) {
			tally.Add(v, g)
			_, copying = plan.Job(r.Picture(), g, leaderapi.Copy)
		}))
		return tally, copying
	}
	if tally, copying := record(); !copying || tally.Draining[1] != 1 || tally.Unmovable[1] != 0 {
		t.Errorf("with two other copies: copying is %v, %d are left and %d stuck", copying, tally.Draining[1], tally.Unmovable[1])
	}
	if tally, copying := record(copyOn(4)); copying || tally.Draining[1] != 0 || tally.Exposed != 0 {
		t.Errorf("with three other copies: copying is %v, %d are left and %d exposed", copying, tally.Draining[1], tally.Exposed)
	}

	// The fourth copy may be older than the drain.
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: "node-1"}))
	record(copyOn(1))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: "node-1", Draining: true}))
	must.Do(r.Health.Refresh())
	var placing bool
	must.Do(r.Tenure.ReadGenerations(r.Ctx, []uint64{ref.Gen}, func(_ *catalog.View, g *storage.Generation) {
		_, placing = plan.Job(r.Picture(), g, leaderapi.Place)
	}))
	if tally, _ := record(); !placing || tally.Draining[1] != 0 {
		t.Errorf("with four copies already: placing is %v, and %d are left after it", placing, tally.Draining[1])
	}
}

// Lost commands may have put the shards that a bundle lacks on the last host, which lists none and is silent.
func TestASilentHostThatWasNeverSearchedIsNotEmptyWhileABundleIsLost(t *testing.T) {
	for name, c := range map[string]struct {
		missing           int
		searched, awaited bool
		left, stuck       int64
	}{
		"nothing is lost":              {missing: 20},
		"a bundle is lost":             {missing: 21, left: 1, stuck: 1},
		"the host has been searched":   {missing: 21, searched: true},
		"others have yet to be listed": {awaited: true, left: -1},
	} {
		r := upkeeptest.NewRig(t, storage.Shards+1, 1)
		gen, silent := r.Place(upkeeptest.InOrder)[0].Gen, r.Picture().Node(upkeeptest.InOrder(storage.Shards))
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1, Lossy: c.awaited}))
		var g storage.Generation
		var gap uint64
		r.Control.View(func(v *catalog.View) { g, _ = storage.GenerationByID(v, gen); gap = storage.SearchRound(v) })
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.AdoptBackups{Gap: gap}))
		must.Get(remote.Do(r.Ctx, r.Cluster, useBundle{g.Ref.Hash}))
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordListing{Absent: shardio.Locations(g)[:c.missing]}))
		if c.searched {
			must.Get(remote.Do(r.Ctx, r.Cluster, storage.NodesSearched{Gap: gap, IDs: []catalog.NodeID{silent.ID}}))
		}
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: silent.Name, Draining: true}))
		must.Do(r.Health.Refresh())
		r.Hear(1)
		must.Get(r.Surveyor.Recount(r.Ctx))
		if n := must.Get(r.Reporter.Describe()).Nodes[silent.ID-1]; n.Name != silent.Name || n.PiecesLeft != c.left || n.PiecesStuck != c.stuck {
			t.Errorf("%s: %s has %d pieces left and %d stuck, want %d and %d", name, n.Name, n.PiecesLeft, n.PiecesStuck, c.left, c.stuck)
		}
	}
}

// A backup that lost commands took may need copies that this catalog knows nothing of.
func TestAfterALossAStagerIsNotEmptyUntilTheHostsHaveNamedTheirBackups(t *testing.T) {
	for name, c := range map[string]struct {
		lossy, searched bool
		left            int64
	}{
		"a power cut":  {},
		"a loss":       {lossy: true, left: -1},
		"and a search": {lossy: true, searched: true},
	} {
		r := upkeeptest.NewRig(t, storage.Shards, 1)
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1, Lossy: c.lossy}))
		var gap uint64
		r.Control.View(func(v *catalog.View) { gap = storage.SearchRound(v) })
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.NodesSearched{Gap: gap, IDs: []catalog.NodeID{1}}))
		if c.searched {
			must.Get(remote.Do(r.Ctx, r.Cluster, storage.AdoptBackups{Gap: gap}))
		}
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: "node-1", Draining: true}))
		must.Do(r.Health.Refresh())
		r.Hear(0)
		listStager(t, r)
		must.Get(r.Surveyor.Recount(r.Ctx))
		st := must.Get(r.Reporter.Describe())
		if explained := strings.Contains(strings.Join(st.Warnings, " "), "drains wait"); st.Nodes[0].PiecesLeft != c.left || explained != (c.left < 0) {
			t.Errorf("%s: %d pieces are left, want %d; the warnings are %q", name, st.Nodes[0].PiecesLeft, c.left, st.Warnings)
		}
	}
}
