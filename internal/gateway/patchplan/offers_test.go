package patchplan

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/hedge"
	"granary/internal/parallel"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
	"granary/internal/stager/recode"
)

// A step of 140 GB, on a simulated clock. Each bundle takes a lookup, three spans and a wait for its pack.
const (
	modelBundles, modelStagers, modelGateways, modelCores = 2100, 20, 6, 8
	modelReading, modelFaultAt                            = 2500 * time.Millisecond, 1500 * time.Millisecond
	modelLookup, modelSpan, modelPack                     = 30 * time.Millisecond, 80 * time.Millisecond, 300 * time.Millisecond
)

type modelStager struct {
	slowdown      float64
	pauses, dies  bool // at modelFaultAt
	isNew         bool
	places, cores *fair.Pool
	offered       atomic.Int64
	progressed    atomic.Pointer[time.Time]
}

type modelStep struct {
	stagers        map[string]*modelStager
	began          time.Time
	coded, fetched atomic.Int64
}

// work takes d, unless the stager has stopped by then.
func (m *modelStep) work(ctx context.Context, s *modelStager, d time.Duration) error {
	if err := clock.Sleep(ctx, d); err != nil || time.Since(m.began) < modelFaultAt {
		return err
	} else if s.dies {
		return errors.New("dead")
	} else if s.pauses {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (m *modelStep) serve(ctx context.Context, o *offer, isHeld bool, say func(rpc.Note)) (none recode.Stored, _ error) {
	s := m.stagers[o.to.Name]
	if err := m.work(ctx, s, time.Millisecond); err != nil || o.ifHeld && !isHeld {
		return recode.Stored{NotHeld: true}, err
	}
	ctx, withdraw := context.WithCancel(ctx)
	defer withdraw()
	go func() {
		select {
		case isGiven := <-o.verdict:
			if !isGiven {
				withdraw()
			}
		case <-ctx.Done():
		}
	}()
	sayQueued := sync.OnceFunc(func() { say(recode.Queued) })
	for !o.ifBelow.Allows(s.offered.Add(1), modelCores) {
		s.offered.Add(-1)
		sayQueued()
		if err := clock.Sleep(ctx, 15*time.Millisecond); err != nil {
			return none, err
		}
	}
	coded := sync.OnceFunc(func() { s.offered.Add(-1) })
	defer coded()
	if !s.places.TryAcquire(0, 1) {
		sayQueued()
		if err := s.places.Acquire(ctx, 0, 1); err != nil {
			return none, err
		}
	}
	leave := sync.OnceFunc(func() { s.places.Release(0, 1) })
	defer leave()
	if err := m.work(ctx, s, 0); err != nil {
		return none, err
	}
	say(rpc.Wanted)
	if err := m.work(ctx, s, modelLookup); err != nil {
		return none, err
	}
	m.coded.Add(1)
	if !isHeld {
		m.fetched.Add(1)
	}
	var begun atomic.Int64
	if err := parallel.For(ctx, 3, 3, func(ctx context.Context, _ int) error {
		if err := s.cores.Acquire(ctx, 0, 1); err != nil {
			return err
		}
		defer s.cores.Release(0, 1)
		if begun.Add(1) == 3 {
			leave()
		}
		err := m.work(ctx, s, time.Duration(s.slowdown*float64(modelSpan)))
		if err == nil {
			s.progressed.Store(new(time.Now()))
		}
		return err
	}); err != nil {
		return none, err
	}
	coded()
	say(recode.Coded)
	return recode.Stored{Ref: bundle.Ref{Gen: 1}}, m.work(ctx, s, modelPack)
}

// modelOfStep runs a step in which each base is on so many holders, and returns when its last bundle was stored.
func modelOfStep(t *testing.T, holders, added int, spoil func(i int, s *modelStager)) (m *modelStep, took time.Duration) {
	m = &modelStep{stagers: map[string]*modelStager{}}
	synctest.Test(t, func(t *testing.T) {
		var roster remote.Roster
		for i := range modelStagers + added {
			member := remote.Member{Up: true}
			member.ID, member.Name, member.Role = 100+catalog.NodeID(i), fmt.Sprint("stager-", i), storage.Stager
			s := &modelStager{slowdown: 1, isNew: i >= modelStagers, places: fair.NewPool(2 * modelCores), cores: fair.NewPool(2 * modelCores)}
			s.progressed.Store(new(time.Time))
			spoil(i, s)
			roster.Members, m.stagers[member.Name] = append(roster.Members, member), s
		}
		signsOf := func(name string) stagerSigns {
			s := m.stagers[name]
			return stagerSigns{*s.progressed.Load(), s.pauses && time.Since(m.began) > modelFaultAt+probeEvery+quietFor}
		}
		var gateways [modelGateways]*experience
		for i := range gateways {
			gateways[i] = newExperience()
		}
		m.began = time.Now()
		var bundles sync.WaitGroup
		random := rand.New(rand.NewPCG(1, 2))
		for i := range modelBundles {
			arrives, stagers, held := time.Duration(random.Int64N(int64(modelReading))), kept.Successors(&roster, uint64(i+1)), map[string]bool{}
			for _, s := range stagers {
				held[s.Name] = !m.stagers[s.Name].isNew && countTrue(held) < holders
			}
			bundles.Go(func() {
				time.Sleep(arrives)
				ctx, over := context.WithCancel(t.Context())
				defer over()
				events := make(chan news, 64)
				p := &placing{experience: gateways[i%modelGateways], leaderDelay: func() time.Duration { return time.Millisecond }, signsOf: signsOf, untried: stagers[:stagersTried]}
				p.start = func(o *offer) {
					go func() {
						stored, err := m.serve(ctx, o, held[o.to.Name], func(note rpc.Note) { events <- news{of: o, note: note} })
						events <- news{of: o, stored: stored, err: err}
					}()
				}
				if err := hedge.Run(ctx, p, events, judgeEvery); err != nil {
					t.Error(err)
				}
			})
		}
		bundles.Wait()
		took = time.Since(m.began)
	})
	return m, took
}

func countTrue(all map[string]bool) (n int) {
	for _, is := range all {
		if is {
			n++
		}
	}
	return n
}

func TestNoOneStagerHoldsUpAStepAndEquallyBusyOnesRepeatNothing(t *testing.T) {
	_, calm := modelOfStep(t, 2, 0, func(int, *modelStager) {})
	for _, c := range []struct {
		name           string
		holders, added int
		spoil          func(i int, s *modelStager)
		most           float64 // over calm
		mostRepeated   int64
		mostFetched    int64
	}{
		{"calm", 2, 0, func(int, *modelStager) {}, 1.05, 0, 0},
		{"all are slow", 2, 0, func(_ int, s *modelStager) { s.slowdown = 2 }, 2, 0, 0},
		{"tenants take up to 45%", 2, 0, func(i int, s *modelStager) { s.slowdown = 1 / (1 - 0.45/float64(1+i)) }, 1.2, 10, 0},
		{"one is slow", 2, 0, func(i int, s *modelStager) { s.slowdown += 2 * is(i == 0) }, 1.3, 50, 0},
		{"one pauses", 2, 0, func(i int, s *modelStager) { s.pauses = i == 0 }, 1.3, 50, 0},
		{"one dies", 2, 0, func(i int, s *modelStager) { s.dies = i == 0 }, 1.3, 50, 0},
		{"three are added", 2, 3, func(int, *modelStager) {}, 1.1, 0, 0},
		{"no room for extra copies", 1, 0, func(int, *modelStager) {}, 1.3, 0, 0},
		{"no room, and one is slow", 1, 0, func(i int, s *modelStager) { s.slowdown += 2 * is(i == 0) }, 3.5, 0, 0},
		{"no room, and one pauses", 1, 0, func(i int, s *modelStager) { s.pauses = i == 0 }, 1.5, 50, 100},
	} {
		m, took := modelOfStep(t, c.holders, c.added, c.spoil)
		repeated := m.coded.Load() - modelBundles
		t.Logf("%s: %v, with %d bundles coded twice and %d bases fetched", c.name, took.Round(10*time.Millisecond), repeated, m.fetched.Load())
		if float64(took) > c.most*float64(calm) || repeated > c.mostRepeated || m.fetched.Load() > c.mostFetched {
			t.Errorf("%s: too much, where a calm step takes %v", c.name, calm)
		}
	}
}

func is(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func TestABundleThatWaitsAtTwoWorkingStagersIsSentAgainAndNotStagedPlain(t *testing.T) {
	for name, c := range map[string]struct {
		queued, working int
		want            error
	}{
		"both holders are behind": {2, 2, ErrBacklog},
		"one may just be slow":    {1, 1, context.DeadlineExceeded},
		"neither gets on":         {2, 0, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			events := make(chan news, 64)
			p := &placing{experience: newExperience(), leaderDelay: func() time.Duration { return time.Millisecond }, untried: make([]remote.Member, c.queued)}
			for i := range p.untried {
				p.untried[i].Name = fmt.Sprint(i)
			}
			p.signsOf = func(name string) (s stagerSigns) {
				if name < fmt.Sprint(c.working) {
					s.progressed = time.Now()
				}
				return s
			}
			p.start = func(o *offer) { events <- news{of: o, note: recode.Queued} }
			ctx, cancel := context.WithTimeout(t.Context(), forwardWithin)
			defer cancel()
			if err := hedge.Run(ctx, p, events, judgeEvery); !errors.Is(err, c.want) {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}
