package stager

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog"
)

const run, state catalog.RepoID = 1, 2

func backlog() int64 { return leastBacklog + 1 }

func TestBulkWaitsUntilTheLastPatchOfAStepIsDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRightOfWay(backlog)
		for range 8 { // steps begin at every part of the period
			time.Sleep(2*yieldPeriod + 50*time.Millisecond)
			if r.holdsUp(state) {
				t.Fatal("bulk waits although no step is under way")
			}
			began := time.Now()
			time.AfterFunc(time.Second, r.take(run))
			time.AfterFunc(time.Millisecond, r.take(run))
			if r.holdsUp(run) {
				t.Error("a step's own check waits")
			}
			r.yield(t.Context(), state, func() {})
			if waited := time.Since(began); waited < time.Second || waited > time.Second+2*linger {
				t.Errorf("bulk waited %v for a step of a second", waited)
			}
		}
	})
}

func TestBulkDoesNotWaitWhileTheHostsHaveLittleToDo(t *testing.T) {
	r := newRightOfWay(func() int64 { return leastBacklog })
	defer r.take(run)()
	if r.holdsUp(state) {
		t.Error("it waits")
	}
}

func TestNoPatternOfStepsStarvesBulk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tick, ticks = 10 * time.Millisecond, 6000
		rng := rand.New(rand.NewPCG(1, 2))
		for range 50 {
			r, on, off := newRightOfWay(backlog), 1+rng.IntN(500), rng.IntN(200)
			free, waited, done := 0, 0, func() {}
			for i := range ticks {
				if at := i % (on + off); at == 0 || at == on {
					done()
					done = func() {}
					if at == 0 {
						done = r.take(run)
					}
				}
				time.Sleep(tick)
				if waited++; !r.holdsUp(state) {
					free, waited = free+1, 0
				} else if time.Duration(waited)*tick > 2*stepsPart {
					t.Fatalf("with steps of %d ticks and gaps of %d, bulk has waited for %d", on, off, waited)
				}
			}
			if free < ticks/5 {
				t.Errorf("with steps of %d ticks and gaps of %d, bulk got %d ticks of %d", on, off, free, ticks)
			}
		}
	})
}
