package faults

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// ReadBack looks up every ref on every gateway, and downloads every saved
// commit. It tries again after retryable errors until ctx ends. What it sees goes
// into the History, for Check to judge.
func (w *Workload) ReadBack(ctx context.Context) (commits int, violations []Violation) {
	var (
		g    errgroup.Group
		mu   sync.Mutex
		done sync.Map
		turn atomic.Int64
	)
	g.SetLimit(8)
	insist := func(promise Promise, call func(context.Context) Event) {
		g.Go(func() error {
			if e := persist(ctx, call); e.Outcome == Unknown || e.Outcome == Unsent {
				mu.Lock()
				defer mu.Unlock()
				violations = append(violations, violated(promise, "no answer in the end: %v", e))
			}
			return nil
		})
	}
	for _, at := range w.History.refs() {
		for i := range w.Endpoints {
			insist(Recovers, func(ctx context.Context) Event { return w.History.head(ctx, w.client(i, at.repo), at, 1) })
		}
	}
	saved := w.History.Saved()
	for _, e := range saved {
		insist(Survives, func(ctx context.Context) Event {
			return w.History.pull(ctx, w.client(int(turn.Add(1))%len(w.Endpoints), e.Repo), e.ref(), e.Commit, false, &done)
		})
	}
	_ = g.Wait() // failures are in violations
	return len(saved), violations
}

// persist repeats a call until it has a final outcome or ctx ends.
func persist(ctx context.Context, call func(context.Context) Event) Event {
	for {
		try, cancel := context.WithTimeout(ctx, time.Minute)
		e := call(try)
		cancel()
		if e.Outcome != Unknown && e.Outcome != Unsent || ctx.Err() != nil {
			return e
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// refs lists every repository, branch and tag that may have been created.
func (h *History) refs() (refs []ref) {
	seen := map[ref]bool{}
	for _, e := range h.Events() {
		if (e.Kind == Create || e.Kind == Point) && !seen[e.ref()] {
			seen[e.ref()], refs = true, append(refs, e.ref())
		}
	}
	return refs
}
