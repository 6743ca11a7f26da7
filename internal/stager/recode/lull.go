package recode

// This file tells when a stager is between steps, which is the time for work that no trainer waits for.

import (
	"context"
	"sync"
	"time"

	"granary/internal/clock"
)

const (
	// calmFor is the time without a patch that ends a step.
	calmFor = time.Second
	// lullAwaited is the longest that AwaitLull waits.
	lullAwaited = 5 * time.Second
)

// activity follows the patches that a stager receives. The zero value is ready.
type activity struct {
	mu           sync.Mutex
	receiving    int
	began, ended time.Time // when the first came after a calm, and when the latest was answered
}

// receive says that a patch is being received, until end is called.
func (a *activity) receive() (end func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.receiving == 0 && time.Since(a.ended) >= calmFor {
		a.began = time.Now()
	}
	a.receiving++
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.receiving, a.ended = a.receiving-1, time.Now()
	}
}

// times returns how long the latest step has lasted, and for how long no patch has been here.
func (a *activity) times() (busy, idle time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.receiving > 0 {
		return time.Since(a.began), 0
	}
	return a.ended.Sub(a.began), time.Since(a.ended)
}

// isBetween reports whether a step has ended, and the next has not begun.
func (a *activity) isBetween() bool {
	_, idle := a.times()
	return idle >= calmFor
}

// awaitLull waits for the end of a step, and for half as long as that took. Other stagers finish their part meanwhile, and servers fetch it.
func (a *activity) awaitLull(ctx context.Context) {
	for began := time.Now(); time.Since(began) < lullAwaited; {
		if busy, idle := a.times(); idle > min(busy/2, 2*calmFor) || clock.Sleep(ctx, calmFor/20) != nil {
			return
		}
	}
}

// AwaitLull returns once no step needs this stager's link, or after a few seconds.
func (r *Receiver) AwaitLull(ctx context.Context) { r.steps.awaitLull(ctx) }
