package patchplan

// This file decides when the patch of a bundle that came whole is late, so that the bundle is staged plain beside it. That is costly, and no quicker if
// the whole hub is busy. So the patch is measured against the leader's answers and against other patches.

import (
	"context"
	"errors"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/hedge"
	"granary/internal/upload"
)

const (
	// A patch may be at a standstill for patience, and for so many of the leader's round trips.
	patience, roundTrips = 1500 * time.Millisecond, 16
	// The time does not count in which the leader takes longer than leaderIsAway, since a plain bundle needs it too.
	leaderIsAway = 250 * time.Millisecond
	// It also has twice the time of the slowest patch that was stored within recentFor.
	recentFor = 10 * time.Second
	lookEvery = 100 * time.Millisecond
)

// pace knows how long such patches have taken lately.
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

// allows reports whether a patch that has waited since then is still within twice the time of the others.
func (p *pace) allows(began time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return began.Sub(p.noted) < recentFor && time.Since(began) < 2*p.slowest
}

// watch runs store, and calls late if that takes too long.
func (p *pace) watch(leaderDelay func() time.Duration, late func(), store func() bundle.Ref) bundle.Ref {
	var mu sync.Mutex
	var look *time.Timer
	began, ended := time.Now(), false
	since := began
	mu.Lock()
	look = time.AfterFunc(patience, func() {
		mu.Lock()
		defer mu.Unlock()
		delay := leaderDelay()
		if delay > leaderIsAway {
			since = time.Now()
		}
		switch {
		case ended:
		case time.Since(since) < patience+roundTrips*delay || p.allows(since):
			look.Reset(lookEvery)
		default:
			hedge.LateCoder.Count(1)
			late()
		}
	})
	mu.Unlock()
	ref := store()
	mu.Lock()
	defer mu.Unlock()
	ended = true
	look.Stop()
	if ref.Gen != 0 {
		p.note(time.Since(began))
	}
	return ref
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
