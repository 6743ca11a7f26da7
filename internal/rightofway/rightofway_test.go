package rightofway

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// busy returns the Way of a node with a backlog.
func busy(coresAreFull bool) *Way {
	return &Way{backlog: func() int64 { return leastBacklog + 1 }, coresAreFull: func() bool { return coresAreFull }}
}

func TestBulkWaitsUntilTheLastPatchOfAStepIsDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := busy(true)
		for range 8 { // steps begin at every part of the period
			time.Sleep(2*period + 50*time.Millisecond)
			if r.holdsUp() {
				t.Fatal("bulk waits although no step is under way")
			}
			began := time.Now()
			time.AfterFunc(time.Second, r.Take())
			time.AfterFunc(time.Millisecond, r.Take())
			r.Yield(t.Context(), nil)
			if waited := time.Since(began); waited < time.Second || waited > time.Second+2*linger {
				t.Errorf("bulk waited %v for a step of a second", waited)
			}
		}
	})
}

func TestBulkDoesNotWaitWhileTheHostsHaveLittleToDo(t *testing.T) {
	r := New(func() int64 { return leastBacklog })
	defer r.Take()()
	if r.holdsUp() {
		t.Error("it waits")
	}
}

func TestNoPatternOfStepsStarvesBulk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tick, ticks = 10 * time.Millisecond, 6000
		rng := rand.New(rand.NewPCG(1, 2))
		for round := range 100 {
			r, on, off := busy(round < 50), 1+rng.IntN(500), rng.IntN(200)
			free, waited, done := 0, 0, func() {}
			for i := range ticks {
				if at := i % (on + off); at == 0 || at == on {
					done()
					done = func() {}
					if at == 0 {
						done = r.Take()
					}
				}
				time.Sleep(tick)
				waited++
				if !r.holdsUp() {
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

func TestStepsThatNeverEndLeaveIdleCoresToBulk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := busy(false)
		defer r.Take()()
		time.Sleep(mostOwed)
		for range 100 {
			if r.holdsUp() {
				t.Fatal("bulk waits")
			}
			time.Sleep(period / 50)
		}
	})
}

func TestALongStepLeavesIdleCoresToWorkThatOnlyComputes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := busy(false)
		defer r.Take()()
		time.Sleep(stepsPart)
		for range 100 {
			began := time.Now()
			r.YieldCores(t.Context())
			if waited := time.Since(began); waited > 0 {
				t.Fatalf("it waited %v", waited)
			}
			time.Sleep(period / 50)
		}
	})
}

func TestPlacementsWaitOutALongStepOnIdleCoresOnEveryBeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 15 * time.Second
		r := busy(false)
		for beat := range 20 {
			began := time.Now()
			time.AfterFunc(step, r.Take())
			r.AwaitStart(t.Context())
			if waited := time.Since(began); waited < step || waited > step+2*linger {
				t.Fatalf("in beat %d, a placement waited %v", beat, waited)
			}
			time.Sleep(3 * step)
		}
	})
}

func TestStepsThatHardlyEndLeavePlacementsHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, held := busy(false), time.Duration(0)
		for range 120 {
			began := time.Now()
			time.AfterFunc(28*time.Second, r.Take())
			for time.Since(began) < 30*time.Second {
				waiting := time.Now()
				r.AwaitStart(t.Context())
				if time.Since(waiting) > longestStart+period {
					t.Fatalf("a placement waited %v", time.Since(waiting))
				}
				held += time.Since(waiting)
				time.Sleep(100 * time.Millisecond)
			}
		}
		if held > time.Hour/2 {
			t.Errorf("placements were held up for %v in an hour", held)
		}
	})
}
