package shardio

import (
	"testing"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/dev/sim"
	"granary/internal/format/erasure"
	"granary/internal/must"
)

// newStagerRig is a rig whose stores are stagers.
func newStagerRig(t *testing.T, stagers int) *rig {
	r := newRig(t, stagers)
	for i := range r.members {
		r.members[i].Role = storage.Stager
	}
	return r
}

func (r *rig) holdOneShard() Placement {
	g, stored := r.newBundle(100_000)
	return must.Get(r.Hold(r.ctx, g, r.lastID, erasure.Checked(stored), []int{17}))
}

func TestHoldDoesNotAddToTheLoadOfBusyStagers(t *testing.T) {
	r := newStagerRig(t, 13)
	for _, h := range r.hosts {
		h.Set(sim.Change{Latency: new(time.Second)})
	}
	if held := r.holdOneShard(); len(held.Receipts)+len(held.Strays) != storage.Copies {
		t.Fatalf("stagers that were equally slow stored %d copies, and were sent %d more", len(held.Receipts), len(held.Strays))
	}
}

func TestHoldOvertakesAnyTwoStalledStagers(t *testing.T) {
	r := newStagerRig(t, 5)
	faults["stalled"](r.hosts[1])
	faults["far"](r.hosts[2])
	for range 10 {
		if held := r.holdOneShard(); len(held.Receipts) != storage.Copies {
			t.Fatalf("the shard is held as %v", held.Receipts)
		}
	}
}

func TestHoldAsksTwoSparesAtMost(t *testing.T) {
	r := newStagerRig(t, 13)
	for id, h := range r.hosts {
		if id%2 == 0 {
			h.Set(sim.Change{Latency: new(2 * time.Second)})
		}
	}
	for range 5 {
		if held := r.holdOneShard(); len(held.Receipts)+len(held.Strays) > storage.Copies+2 {
			t.Fatalf("%d stagers were sent the shard", len(held.Receipts)+len(held.Strays))
		}
	}
}
