package upkeep

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// heldOn returns a generation whose hosts have lost a shard for each list, and those stagers hold it.
func heldOn(holders ...[]catalog.NodeID) *storage.Generation {
	g := placedOn(1, 1)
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
			w := newWatch(40, 0)
			for _, id := range c.lost {
				w.silent[id] = true
			}
			w.pass(20)
			if c.event != nil {
				c.event(c.g)
			}
			p := w.picture()
			job, ok := p.plan(c.g, leaderapi.Copy)
			if ok != (c.copied != nil) {
				t.Fatalf("a copy is planned: %v", ok)
			}
			if ok && (!slices.Equal(job.Move, c.copied) || !slices.Equal(p.task(job).holders, c.unsuited)) {
				t.Fatalf("shards %v are copied, by any stager but %v", job.Move, p.task(job).holders)
			}
		})
	}
}

func TestAHeldBundleMovesUpTheQueueWithEachLoss(t *testing.T) {
	w := newWatch(60, 0)
	w.pass(1)
	g := heldOn([]catalog.NodeID{61, 62, 63})
	rank := func(g *storage.Generation) int {
		job, ok := w.picture().plan(g, leaderapi.Place)
		if !ok {
			t.Fatal("no placement is planned")
		}
		return w.picture().task(job).rank
	}
	last := rank(g)
	if staged := rank(stagedOn(61, 62, 63)); last != staged {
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
	w := newWatch(60, 0)
	w.pass(1)
	g := heldOn([]catalog.NodeID{61, 62, 63})
	for i := range 20 {
		g.Shards[1+i].Missing = true
	}
	if _, ok := w.picture().planTopUp(g); !ok {
		t.Fatal("nine shards on hosts and a held one were not enough")
	}
}
