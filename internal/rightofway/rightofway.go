// Package rightofway lets training steps pass bulk work, such as the save of an optimizer's state, for a node's cores and link.
//
// Bulk work pauses while a step is on the node. It does so only while the node has a backlog, so the hosts have work
// meanwhile. Where steps never end, it pauses only while the cores are full, and even then keeps a quarter of the time.
// See journal/steps-beside-a-state.md.
package rightofway

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/clock"
	"granary/internal/format/xet"
)

var yieldedSeconds = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_bulk_yielded_seconds_total",
	Help: "Time for which large uploads, their SHA-256 checks and their placements have waited for training steps, summed over them."})

const (
	// Steps that follow a lull have the node for stepsPart. From then on they can have that much of each period.
	// The periods follow the cluster's clock, so that a bundle's three copies move together.
	stepsPart = 1500 * time.Millisecond
	period    = 2 * time.Second
	lull      = time.Second
	lookEvery = 20 * time.Millisecond
	// linger covers the gaps between a step's bundles, and its SHA-256 check and commit after the last.
	linger = 200 * time.Millisecond
	// leastBacklog is what a node must hold for bulk to wait. With less the hosts would run dry, or the push is a small one.
	leastBacklog = 3 * xet.MaxBundleLen
)

// Way decides when one node's bulk work waits. It is safe for concurrent use. On a nil Way nothing waits.
type Way struct {
	backlog      func() int64
	coresAreFull func() bool // called with mu locked

	mu           sync.Mutex
	passing      int       // the bundles of steps that the node is working on
	began, ended time.Time // when the first since a lull came, and when the latest was done
}

// New returns a Way for a node that has backlog bytes of uploads.
func New(backlog func() int64) *Way {
	return &Way{backlog: backlog, coresAreFull: (&cores{read: readUsage}).areFull}
}

// Take says that the node is working on a bundle of a step, until done is called.
func (w *Way) Take() (done func()) {
	if w == nil {
		return func() {}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.passing == 0 && time.Since(w.ended) >= lull+linger {
		w.began = time.Now()
	}
	w.passing++
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.passing, w.ended = w.passing-1, time.Now()
	}
}

func (w *Way) holdsUp() bool {
	return w != nil && w.isTaken() && w.backlog() > leastBacklog
}

func (w *Way) isTaken() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.passing == 0 && time.Since(w.ended) >= linger:
		return false
	case time.Since(w.began) < stepsPart:
		return true
	}
	return time.Duration(clock.Now().UnixNano())%period < stepsPart && w.coresAreFull()
}

// Yield returns once bulk work may go on, which is within three seconds, or ctx ends. Until then it keeps calling waiting,
// if that is set.
func (w *Way) Yield(ctx context.Context, waiting func()) {
	for w.holdsUp() && clock.Sleep(ctx, lookEvery) == nil {
		yieldedSeconds.Add(lookEvery.Seconds())
		if waiting != nil {
			waiting()
		}
	}
}

// YieldCores is Yield for work that only computes, which waits whatever the backlog.
func (w *Way) YieldCores(ctx context.Context) {
	for w != nil && w.isTaken() && clock.Sleep(ctx, lookEvery) == nil {
	}
}

// Reader returns a reader of a bulk upload that yields after each Read. It does not yield before, because a stager's first
// Read tells the sender that its room is reserved.
func (w *Way) Reader(ctx context.Context, body io.Reader) io.Reader { return reader{ctx, w, body} }

type reader struct {
	ctx  context.Context
	way  *Way
	body io.Reader
}

func (r reader) Read(p []byte) (int, error) {
	n, err := r.body.Read(p)
	if err == nil {
		r.way.Yield(r.ctx, nil)
	}
	return n, err
}
