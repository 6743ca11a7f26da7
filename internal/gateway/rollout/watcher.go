package rollout

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/parallel"
)

// Watcher holds followers' requests until their revision changes.
//
// It looks at those revisions when the leader says that something has changed, and at most once in a remote.Beat. The requests
// begin and end on the beat too. So the leader's load does not grow with the followers.
type Watcher struct {
	catalog  Catalog
	stopping context.Context
	// Stop ends every wait, now and from now on, so that the gateway can stop.
	Stop func()
	// joined has an element after a revision has got new waiters, who may have missed the last look.
	joined chan struct{}

	mu      sync.Mutex
	watched map[releasing.GetHead]map[string]*waiters // by the digest of the head that they know
}

// Catalog is how a Watcher reads heads.
type Catalog struct {
	// AwaitChange returns once a head may have changed since its last call returned, or else after a while.
	AwaitChange func(context.Context)
	// Confirm returns a context under which heads share one confirmation.
	Confirm func(context.Context) (context.Context, error)
	Head    func(context.Context, releasing.GetHead) (progress.Head, error)
}

// CatalogOf returns a Watcher's way to a cluster's catalog.
func CatalogOf(cluster *remote.Client) Catalog {
	var names uint64
	return Catalog{
		AwaitChange: func(ctx context.Context) {
			if cluster.Has(catalog.QueriesCanBeAwaited) {
				names, _ = remote.Await(ctx, cluster, catalog.GetNames{}, names) // A failure only leads to a look.
			}
		},
		Confirm: cluster.Confirm,
		Head: func(ctx context.Context, q releasing.GetHead) (progress.Head, error) {
			head, err := remote.Fresh(ctx, cluster, q)
			return HeadOf(q.Repo, head), err
		},
	}
}

type waiters struct {
	count   int
	changed context.Context
	wake    func()
}

// NewWatcher returns a Watcher, which notices changes while Run runs.
func NewWatcher(c Catalog) *Watcher {
	w := &Watcher{catalog: c, joined: make(chan struct{}, 1), watched: map[releasing.GetHead]map[string]*waiters{}}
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
		select {
		case w.joined <- struct{}{}:
		default:
		}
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

// Run checks the watched revisions until ctx ends.
func (w *Watcher) Run(ctx context.Context) error {
	var awaiting sync.WaitGroup
	defer awaiting.Wait()
	changed, isAwaiting := make(chan struct{}, 1), false
	for ctx.Err() == nil {
		if !isAwaiting && len(w.revisions()) > 0 {
			isAwaiting = true
			awaiting.Go(func() {
				w.catalog.AwaitChange(ctx)
				changed <- struct{}{}
			})
		}
		select {
		case <-changed:
			isAwaiting = false
		case <-w.joined:
		case <-ctx.Done():
		}
		next := time.Now().Add(remote.Beat)
		w.check(ctx)
		clock.Sleep(ctx, time.Until(next))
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
