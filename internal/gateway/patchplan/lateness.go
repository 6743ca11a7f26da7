package patchplan

// This file decides when a patch is late, so that its bundle is staged plain beside it. That is costly, and no quicker if
// the whole hub is busy. So the patch is measured against the leader's answers and against other patches.

import (
	"context"
	"errors"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/hedge"
	"granary/internal/upload"
)

const (
	// A patch has a head start, and then the time of so many rounds, each of which is a pause and an answer from the leader.
	// That makes 1.5 s on a calm hub.
	headStart  = 700 * time.Millisecond
	rounds     = 16
	roundPause = 50 * time.Millisecond
	// It also has twice the time of the slowest patch that was stored within recentFor.
	recentFor = 10 * time.Second
)

// pace knows how long the patches of one kind of upload have taken lately.
type pace struct {
	mu      sync.Mutex
	slowest time.Duration
	noted   time.Time
}

func (p *pace) note(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if took > p.slowest || time.Since(p.noted) > recentFor {
		p.slowest, p.noted = took, time.Now()
	}
}

// allows reports whether a patch that began then is still within twice the time of the others.
func (p *pace) allows(began time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return began.Sub(p.noted) < recentFor && time.Since(began) < 2*p.slowest
}

// watch runs store, and calls late if that takes too long. ask makes one round trip.
func (p *pace) watch(ctx context.Context, ask func(context.Context), late func(), store func() bundle.Ref) bundle.Ref {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	go func() {
		for round, pause := 0, headStart; clock.Sleep(ctx, pause) == nil; round, pause = round+1, roundPause {
			if round < rounds {
				ask(ctx)
			} else if !p.allows(began) {
				hedge.LateCoder.Count(1)
				late()
				return
			}
		}
	}()
	ref := store()
	if ref.Gen != 0 {
		p.note(time.Since(began))
	}
	return ref
}

// askLeader makes a round trip through the control nodes, which a plain upload has to make too.
func (p *Planner) askLeader(ctx context.Context) {
	_, _ = remote.Read(ctx, p.Cluster, storage.GetGenerations{}) // only its time matters
}

// coder is a stager as it serves one repository. It may be late for only one, whose base it cannot read.
type coder struct {
	stager catalog.NodeID
	repo   catalog.RepoID
}

// shunIfOvertaken spares a repository's next bundles the wait for a stager that has lost a race, or run out of time.
func (p *Planner) shunIfOvertaken(ctx context.Context, c coder) {
	if cause := context.Cause(ctx); errors.Is(cause, upload.ErrOvertaken) || errors.Is(cause, context.DeadlineExceeded) {
		p.shunned.Add(c, true)
	}
}
