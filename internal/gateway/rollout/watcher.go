package rollout

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog/repos/releasing"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/parallel"
)

// beat is how often a gateway that holds followers' requests asks the leader whether anything has changed.
const beat = 50 * time.Millisecond

// Watcher holds followers' requests until their revision changes.
//
// Those requests begin, end and are checked on the beat. They therefore share their confirmations (see package remote), and the
// leader gets a few calls from a gateway for each beat, however many followers there are.
type Watcher struct {
	catalog  Catalog
	stopping context.Context
	// Stop ends every wait, now and from now on, so that the gateway can stop.
	Stop func()

	mu      sync.Mutex
	watched map[releasing.GetHead]map[string]*waiters // by the digest of the head that they know
}

// Catalog is how a Watcher reads heads. Those under one confirmed context share its confirmation.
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

var firstBeat = time.Now()

// AwaitBeat returns at the next beat.
func AwaitBeat(ctx context.Context) error { return clock.Sleep(ctx, untilBeat()) }

func untilBeat() time.Duration { return beat - time.Since(firstBeat)%beat }

// Await returns once the revision's head may no longer have the known digest, or after progress.Hold. The caller must then look
// it up again, and check access again.
func (w *Watcher) Await(ctx context.Context, rev releasing.GetHead, known string) {
	changed, leave := w.join(rev, known)
	defer leave()
	select {
	case <-changed:
	case <-time.After(progress.Hold - beat + untilBeat()):
	case <-w.stopping.Done():
	case <-ctx.Done():
	}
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
	for AwaitBeat(ctx) == nil {
		w.mu.Lock()
		revs := slices.Collect(maps.Keys(w.watched))
		w.mu.Unlock()
		if len(revs) > 0 {
			w.check(ctx, revs)
		}
	}
	return nil
}

func (w *Watcher) check(ctx context.Context, revs []releasing.GetHead) {
	const atOnce = 16
	ctx, cancel := context.WithTimeout(ctx, progress.Hold)
	defer cancel()
	ctx, err := w.catalog.Confirm(ctx)
	if err != nil {
		return
	}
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
