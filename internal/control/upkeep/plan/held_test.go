package plan_test

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

// heldOn returns a generation whose hosts have lost a shard for each list, and those stagers hold it.
func heldOn(holders ...[]catalog.NodeID) *storage.Generation {
	g := upkeeptest.PlacedOn(1, 1)
	for i, stagers := range holders {
		g.Shards[i].Missing = true
		for _, id := range stagers {
			g.Held = append(g.Held, storage.HeldShard{Index: uint8(i), Piece: storage.Piece{Node: id, Attempt: 2, NodeStarts: 1}})
		}
	}
	return g
}

func TestAHeldShardIsCopiedWheneverCommitsFindItOnTooFewStagers(t *testing.T) {
	type ids = []catalog.NodeID
	for name, c := range map[string]struct {
		g        *storage.Generation
		lost     ids
		event    func(*storage.Generation)
		copied   []uint8
		unsuited ids // stagers that have all those shards already
	}{
		"three holders":     {g: heldOn(ids{41, 42, 43})},
		"a holder dies":     {g: heldOn(ids{41, 42, 43}), lost: ids{41}, copied: []uint8{0}, unsuited: ids{42, 43}},
		"two holders die":   {g: heldOn(ids{41, 42, 43}), lost: ids{41, 42}, copied: []uint8{0}, unsuited: ids{43}},
		"a spare dies":      {g: heldOn(ids{41, 42, 43, 44}), lost: ids{41}},
		"every holder dies": {g: heldOn(ids{41, 42, 43}), lost: ids{41, 42, 43}},
		"no stager is free": {g: heldOn(ids{41, 42, 43}), lost: ids{43, 44, 45}},
		"different holders": {g: heldOn(ids{41, 42, 43}, ids{41, 43, 44}, ids{43, 44, 45}), lost: ids{41}, copied: []uint8{0, 1}, unsuited: ids{43}},
		"a holder's file is bad": {g: heldOn(ids{41, 42, 43}), event: func(g *storage.Generation) { g.Held[0].Piece.Missing = true },
			copied: []uint8{0}, unsuited: ids{42, 43}},
		"its host has it again": {g: heldOn(ids{41, 42, 43}), lost: ids{41}, event: func(g *storage.Generation) { g.Shards[0].Missing = false }},
	} {
		t.Run(name, func(t *testing.T) {
			w := upkeeptest.NewWatch(40, 0)
			for _, id := range c.lost {
				w.Silent[id] = true
			}
			w.Run(20)
			if c.event != nil {
				c.event(c.g)
			}
			p := w.Picture()
			job, ok := plan.Job(p, c.g, leaderapi.Copy)
			if ok != (c.copied != nil) {
				t.Fatalf("a copy is planned: %v", ok)
			}
			if ok && (!slices.Equal(job.Move, c.copied) || !slices.Equal(plan.Sources(p, job), c.unsuited)) {
				t.Fatalf("shards %v are copied, by any stager but %v", job.Move, plan.Sources(p, job))
			}
		})
	}
}

func TestAHeldBundleMovesUpTheQueueWithEachLoss(t *testing.T) {
	w := upkeeptest.NewWatch(60, 0)
	w.Run(1)
	g := heldOn([]catalog.NodeID{61, 62, 63})
	rank := func(g *storage.Generation) int {
		job, ok := plan.Job(w.Picture(), g, leaderapi.Place)
		if !ok {
			t.Fatal("no placement is planned")
		}
		return dispatch.NewTask(w.Picture(), job).Rank
	}
	last := rank(g)
	if staged := rank(upkeeptest.StagedOn(61, 62, 63)); last != staged {
		t.Fatalf("a whole held bundle has rank %d, and a staged one %d", last, staged)
	}
	pieces := []*storage.Piece{&g.Held[0].Piece}
	for i := range 19 {
		pieces = append(pieces, &g.Shards[1+i])
	}
	for i, piece := range pieces {
		piece.Missing = true
		now := rank(g)
		if now >= last {
			t.Fatalf("after loss %d the rank went from %d to %d", i+1, last, now)
		}
		last = now
	}
}

func TestATopUpMayReadThroughHeldShards(t *testing.T) {
	w := upkeeptest.NewWatch(60, 0)
	w.Run(1)
	g := heldOn([]catalog.NodeID{61, 62, 63})
	for i := range 20 {
		g.Shards[1+i].Missing = true
	}
	if _, ok := plan.TopUp(w.Picture(), g); !ok {
		t.Fatal("nine shards on hosts and a held one were not enough")
	}
}

func TestHeldShardsCountOnThreeStagersAndGoOnceAHostHasThem(t *testing.T) {
	r := upkeeptest.NewRig(t, 36, 1)
	gen := r.Place(func(i int) catalog.NodeID { return 4 + catalog.NodeID(i) })[0].Gen
	record := func(index uint8, nodes ...catalog.NodeID) storage.Recorded {
		opened := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenAttempts{Owner: 1, Gens: []uint64{gen}}))
		o := storage.Outcome{Attempt: opened[0].Attempt, Gen: gen}
		for _, id := range nodes {
			o.Receipts = append(o.Receipts, storage.Receipt{Node: id, BootID: 1, Index: index})
		}
		return must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{o}}))[0]
	}
	expect := func(got storage.Recorded, durable bool, condemned int) {
		t.Helper()
		if got.Health.Durable() != durable || len(got.Condemned) != condemned {
			t.Fatalf("the outcome is %+v", got)
		}
	}
	expect(record(1, 1, 2, 3), true, 3) // its host has it
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.NodesLost{IDs: []catalog.NodeID{5, 6}}))
	expect(record(1, 1, 2, 3), false, 0) // shard 2 is lost too
	expect(record(2, 1, 2), false, 0)
	expect(record(2, 2), false, 1) // one stager counts once
	expect(record(2, 3), true, 0)

	r.Hear(0)
	g := must.Get(remote.Read(r.Ctx, r.Cluster, storage.GetGenerations{Gens: []uint64{gen}}))[0]
	if job, ok := plan.Job(r.Picture(), &g, leaderapi.Place); !ok || len(job.Write) > 0 || !slices.Equal(job.Move, []uint8{1, 2}) {
		t.Fatalf("the job writes %v and moves %v", job.Write, job.Move)
	}

	expect(record(1, 34), true, 4)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.NodesLost{IDs: []catalog.NodeID{3}}))
	expect(record(0), false, 0)
	expect(record(2, 35), true, 4)
}
