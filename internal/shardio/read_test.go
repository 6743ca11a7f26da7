package shardio

import (
	"errors"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"granary/internal/dev/sim"
	"granary/internal/format/erasure"
)

func TestReadAnyRange(t *testing.T) {
	r, rng := newRig(t, 30), rand.New(rand.NewPCG(1, 2))
	for _, body := range []int{1, 5000, testBody} {
		g, stored := r.placeNew(body)
		r.expectRead(g, stored, 0, len(stored))
		r.expectRead(g, stored, body, len(stored)-body)
		for range 30 {
			off := rng.IntN(len(stored))
			if damaged := r.expectRead(g, stored, off, rng.IntN(len(stored)-off+1)>>rng.IntN(8)); len(damaged) > 0 {
				t.Fatalf("healthy shards are called damaged: %v", damaged)
			}
		}
		if _, err := r.Read(r.ctx, g, 1, stored, nil); err == nil {
			t.Fatal("read past the end")
		}
	}
}

// Under load a read may hedge, so the test looks at the best of several.
func TestReadAsksNoMoreHostsThanItNeeds(t *testing.T) {
	r := newRig(t, 30)
	g, stored := r.placeNew(testBody)
	gets := func() (n int64) {
		for _, h := range r.hosts {
			n += h.Stats().Gets
		}
		return n
	}
	for n, want := range map[int]int64{100: 1, erasure.StripeLen / 10: 2, testBody: 10} {
		for asked := int64(0); asked != want; {
			r.forget()
			before := gets()
			r.expectRead(g, stored, 8, n)
			asked = gets() - before
		}
	}
}

func TestReadSurvivesTwentyBadHosts(t *testing.T) {
	all := maps.Clone(faults)
	all["lying"] = func(h *rigHost) { h.Set(sim.Change{Corrupt: new(1.0)}) }
	for name, fault := range all {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 30)
			g, stored := r.placeNew(testBody)
			for i := range 20 {
				fault(r.hostOf(g, i))
			}
			for _, span := range [][2]int{{0, len(stored)}, {70_000, 100}, {testBody, 4444}} {
				r.forget()
				damaged := r.expectRead(g, stored, span[0], span[1])
				for _, at := range damaged {
					if name != "lying" || at.Index >= 20 {
						t.Errorf("%+v is called damaged", at)
					}
				}
			}
		})
	}
}

// A long range is split between two sets of hosts, so ten good hosts must serve both halves.
func TestLongReadSurvivesMixedFaults(t *testing.T) {
	r, rng := newRig(t, 30), rand.New(rand.NewPCG(5, 6))
	g, stored := r.placeNew(17*erasure.StripeLen + 99)
	changes := []sim.Change{{Stall: new(1.0)}, {Error: new(1.0)}, {Corrupt: new(1.0)}, {Latency: new(time.Hour)}, {Bandwidth: new(int64(200))}}
	for _, bad := range []int{0, 3, 12, 20} {
		for _, i := range rng.Perm(erasure.Shards)[:bad] {
			r.hostOf(g, i).Set(changes[rng.IntN(len(changes))])
		}
		r.forget()
		r.expectRead(g, stored, 0, len(stored))
		for _, h := range r.hosts {
			h.Reset()
		}
	}
}

func TestReadSurvivesAFleetThatFailsHalfTheTime(t *testing.T) {
	r := newRig(t, 30)
	g, stored := r.placeNew(testBody)
	for _, h := range r.hosts {
		h.Set(sim.Change{Stall: new(0.2), Error: new(0.2), Corrupt: new(0.2)})
	}
	for range 5 {
		r.expectRead(g, stored, 0, len(stored))
	}
}

func TestReadNeedsOnlyTenGoodBlocksOfEachStripe(t *testing.T) {
	r, rng := newRig(t, 30), rand.New(rand.NewPCG(7, 8))
	g, stored := r.placeNew(16 * erasure.StripeLen)
	layout := erasure.LayoutOf(g.Ref)
	for stripe := range layout.Stripes() {
		for _, i := range rng.Perm(erasure.Shards)[erasure.Data:] {
			r.rot(g, i, layout.ShardOffset(stripe))
		}
	}
	if damaged := r.expectRead(g, stored, 0, len(stored)); len(damaged) == 0 {
		t.Fatal("no shard is called damaged")
	}
}

func TestTheOnlyHostsAreReadThoughTheyAnswerLate(t *testing.T) {
	r := newRig(t, 30)
	g, stored := r.placeNew(testBody)
	for i := range 22 {
		r.hostOf(g, i).Set(sim.Change{Latency: new(12 * time.Second)})
	}
	r.forget()
	r.expectRead(g, stored, 70_000, 100)
}

func TestNineShardsAreUnreadable(t *testing.T) {
	r := newRig(t, 30)
	g, stored := r.placeNew(testBody)
	for i := range 7 {
		faults["dead"](r.hostOf(g, i))
		r.hostOf(g, 7+i).store.Delete(shardName(g, 7+i))
		g.Shards[14+i].Node = 0
	}
	damaged, err := r.Read(r.ctx, g, 0, stored, nil)
	if !errors.Is(err, ErrUnreadable) || Damaged(err) || len(damaged) != 7 {
		t.Fatalf("%d shards are damaged, and the error is %v", len(damaged), err)
	}
}

func TestShortReadsRoundASlowishHostStayWithinABudget(t *testing.T) {
	r := newRig(t, 30)
	g, _ := r.placeNew(testBody)
	slowish := func(latency float64) (widened int) {
		r.forget()
		r.gets.current(r.members[g.Shards[0].Node-1].Name, time.Now().Add(time.Hour)).latency = latency
		for range 1000 {
			read := &reading{Fleet: r.Fleet, gen: g, coder: erasure.NewCoder(g.Ref, g.Key), end: 1,
				stripes: []stripe{{covering: 1}}, direct: true, widening: erasure.Data - 1}
			r.widenings.Earn(1)
			read.rankShards()
			if !read.direct {
				widened++
			}
		}
		return widened
	}
	if n := slowish(0.5); n < 30 || n > 70 {
		t.Errorf("%d of 1,000 reads went round a host that is 0.5 s away", n)
	}
	if n := slowish(2); n != 1000 {
		t.Errorf("only %d of 1,000 reads went round a host that is 2 s away", n)
	}
}
