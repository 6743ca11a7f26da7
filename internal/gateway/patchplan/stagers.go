package patchplan

// This file watches the stagers that are storing this gateway's bundles. Each has one watch, however many bundles wait for it.

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/hedge"
	"granary/internal/rpc"
)

const (
	// A stager that is storing a bundle is probed so often, and must answer within silentFor. Its stand-in has to fetch
	// the base, so one that is merely busy is worth waiting for.
	probeEvery, silentFor = 300 * time.Millisecond, 2500 * time.Millisecond
	// Its pushed bundles are offered to other holders once it has left a probe unanswered for quietFor.
	quietFor    = 500 * time.Millisecond
	rosterEvery = 100 * time.Millisecond
)

// storeCall has a stager store a bundle as a patch.
type storeCall func(context.Context, rpc.Peer) (bundle.Ref, error)

// stagerWatch lasts while calls to its stager are under way.
type stagerWatch struct {
	stop       context.CancelFunc
	calls      map[*call]bool // guarded by stagerWatches.mu
	progressed atomic.Pointer[time.Time]
	unanswered atomic.Pointer[time.Time] // when the first probe since its last answer was sent
}

type call struct {
	cancel     context.CancelFunc
	hasStandIn bool
}

type stagerWatches struct {
	mu     sync.Mutex
	byName map[string]*stagerWatch
}

func (w *stagerWatch) noteProgress() { w.progressed.Store(new(time.Now())) }

// stagerSigns are zero unless a call to the stager is under way.
type stagerSigns struct {
	progressed time.Time // when it last stored a bundle for this gateway, or was found to have rebuilt bytes for any
	isSilent   bool
}

func (ws *stagerWatches) signsOf(stager string) (s stagerSigns) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w := ws.byName[stager]; w != nil {
		asked := w.unanswered.Load()
		s = stagerSigns{*cmp.Or(w.progressed.Load(), new(time.Time)), asked != nil && time.Since(*asked) > quietFor}
	}
	return s
}

// callWhileUp gives up on a stager that is frozen, which would never fail by itself. That is when the leader finds it down, or
// sooner if it answers no probe and another can take its place.
func (p *Planner) callWhileUp(ctx context.Context, stager remote.Member, hasStandIn bool, store storeCall) (bundle.Ref, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w, leave := p.joinWatch(stager, &call{cancel, hasStandIn})
	defer leave()
	ref, err := store(ctx, stager.Peer())
	if ref.Gen != 0 {
		w.noteProgress()
	} else if err != nil && ctx.Err() != nil {
		hedge.LateCoder.Count(1)
	}
	return ref, err
}

func (p *Planner) joinWatch(stager remote.Member, c *call) (_ *stagerWatch, leave func()) {
	ws := &p.stagers
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.byName[stager.Name]
	if w == nil {
		ctx, stop := context.WithCancel(context.Background())
		w = &stagerWatch{stop: stop, calls: map[*call]bool{}}
		ws.byName[stager.Name] = w
		go p.watchRoster(ctx, stager, w)
		go p.probe(ctx, stager, w)
	}
	w.calls[c] = true
	return w, func() {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		delete(w.calls, c)
		if len(w.calls) == 0 {
			w.stop()
			delete(ws.byName, stager.Name)
		}
	}
}

// giveUp ends the calls to a stager: all of them, or only those that another can take.
func (ws *stagerWatches) giveUp(w *stagerWatch, all bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for c := range w.calls {
		if all || c.hasStandIn {
			c.cancel()
		}
	}
}

func (p *Planner) watchRoster(ctx context.Context, stager remote.Member, w *stagerWatch) {
	for clock.Sleep(ctx, rosterEvery) == nil {
		if now, _ := p.Cluster.Roster().Member(stager.ID); !now.Up {
			p.stagers.giveUp(w, true)
		}
	}
}

func (p *Planner) probe(ctx context.Context, stager remote.Member, w *stagerWatch) {
	for rebuilt := int64(-1); clock.Sleep(ctx, probeEvery) == nil; {
		probing, end := context.WithTimeout(ctx, silentFor)
		w.unanswered.CompareAndSwap(nil, new(time.Now()))
		health, err := rpc.Probe.Call(probing, p.Cluster.RPC, stager.Peer(), struct{}{})
		switch {
		case err == nil:
			w.unanswered.Store(nil)
			if rebuilt >= 0 && health.Rebuilt != rebuilt {
				w.noteProgress()
			}
			rebuilt = health.Rebuilt
		case probing.Err() != nil:
			p.stagers.giveUp(w, false)
		}
		end()
	}
}
