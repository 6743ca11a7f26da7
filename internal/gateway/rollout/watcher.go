package rollout

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/parallel"
)

// Watcher holds followers' requests until their revision changes.
//
// Those requests begin, end and are checked on the beat (see remote.OnTheBeat). So the leader gets one call from a gateway for
// each beat, however many followers there are.
type Watcher struct {
	catalog  Catalog
	stopping context.Context
	// Stop ends every wait, now and from now on, so that the gateway can stop.
	Stop func()

	mu      sync.Mutex
	watched map[releasing.GetHead]map[string]*waiters // by the digest of the head that they know
}

// Catalog is how a Watcher reads heads. Confirm waits for the next beat, and the heads under its context share that confirmation.
type Catalog struct {
	Confirm func(context.Context) (context.Context, error)
	Head    func(context.Context, releasing.GetHead) (progress.Head, error)
}

type waiters struct {
	count   int
	changed context.Context
	wake    func()
}

// NewWatcher returns a Watcher, which notices changes while Run runs.
func NewWatcher(c Catalog) *Watcher {
	w := &Watcher{catalog: c, watched: map[releasing.GetHead]map[string]*waiters{}}
	w.stopping, w.Stop = context.WithCancel(context.Background())
	return w
}

// Await returns once the revision's head may no longer have the known digest, or after progress.Hold. The caller must then look
// it up again, and check access again.
func (w *Watcher) Await(ctx context.Context, rev releasing.GetHead, known string) (isNews bool) {
	changed, leave := w.join(rev, known)
	defer leave()
	select {
	case <-changed:
		return true
	case <-time.After(progress.Hold - remote.Beat):
	case <-w.stopping.Done():
	case <-ctx.Done():
	}
	return false
}

func (w *Watcher) join(rev releasing.GetHead, known string) (changed <-chan struct{}, leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.watched[rev] == nil {
		w.watched[rev] = map[string]*waiters{}
	}
	group := w.watched[rev][known]
	if group == nil || group.changed.Err() != nil {
		group = &waiters{}
		group.changed, group.wake = context.WithCancel(context.Background())
		w.watched[rev][known] = group
	}
	group.count++
	return group.changed.Done(), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		group.count--
		if group.count == 0 && w.watched[rev][known] == group {
			delete(w.watched[rev], known)
		}
		if len(w.watched[rev]) == 0 {
			delete(w.watched, rev)
		}
	}
}

// Run checks the watched revisions at each beat, until ctx ends.
func (w *Watcher) Run(ctx context.Context) error {
	for clock.Sleep(ctx, remote.Beat/5) == nil { // The check itself waits for the beat.
		if len(w.revisions()) > 0 {
			w.check(ctx)
		}
	}
	return nil
}

func (w *Watcher) revisions() []releasing.GetHead {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Keys(w.watched))
}

func (w *Watcher) check(ctx context.Context) {
	const atOnce = 16
	ctx, cancel := context.WithTimeout(ctx, progress.Hold)
	defer cancel()
	ctx, err := w.catalog.Confirm(ctx)
	if err != nil {
		return
	}
	revs := w.revisions()
	_ = parallel.For(ctx, len(revs), atOnce, func(ctx context.Context, i int) error {
		head, _ := w.catalog.Head(ctx, revs[i]) // After a refusal everyone wakes, and gets it for themselves.
		digest := head.Digest()
		w.mu.Lock()
		defer w.mu.Unlock()
		for known, group := range w.watched[revs[i]] {
			if known != digest {
				group.wake()
			}
		}
		return nil
	})
}
