// Package rightofway lets training steps pass bulk work, such as the save of an optimizer's state, for a node's cores and link.
//
// Bulk work pauses while a step is on the node. It does so only while the node has a backlog, so the hosts have work
// meanwhile. Uploads keep a quarter of the time. Where steps never end, bulk work pauses only while the cores are full.
// See journal/steps-beside-a-state.md and journal/the-whole-lab.md.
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
	// Steps have the node's link as well as its cores for mostOwed, and get back half of the time in which they leave it alone.
	mostOwed = time.Minute
	// longestStart is well within the leader's patience with a job.
	longestStart = 20 * time.Second
	lookEvery    = 20 * time.Millisecond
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
	passing      int           // the bundles of steps that the node is working on
	began, ended time.Time     // when the first since a lull came, and when the latest was done
	owed         time.Duration // see mostOwed
	reckoned     time.Time     // up to when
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
	w.reckon()
	if w.passing == 0 && time.Since(w.ended) >= lull+linger {
		w.began = time.Now()
	}
	w.passing++
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.reckon()
		w.passing, w.ended = w.passing-1, time.Now()
	}
}

// reckon brings owed up to date. The caller has locked mu.
func (w *Way) reckon() {
	passed := time.Since(w.reckoned)
	taken := passed
	if w.passing == 0 {
		taken = min(max(w.ended.Add(linger).Sub(w.reckoned), 0), passed)
	}
	w.owed, w.reckoned = max(min(w.owed+taken, mostOwed)-(passed-taken)/2, 0), time.Now()
}

// hasLink reports whether a step is on the node, and steps have not had it for too long.
func (w *Way) hasLink() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reckon()
	return w.hasStep() && w.owed < mostOwed
}

func (w *Way) hasStep() bool { return w.passing > 0 || time.Since(w.ended) < linger }

func (w *Way) holdsUp() bool {
	return w != nil && w.isTaken(w.hasLink()) && w.backlog() > leastBacklog
}

func (w *Way) isTaken(withIdleCores bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.hasStep():
		return false
	case time.Since(w.began) < stepsPart:
		return true
	}
	return time.Duration(clock.Now().UnixNano())%period < stepsPart && (withIdleCores || w.coresAreFull())
}

// AwaitStart is Yield for work that cannot pause once it has begun, and so would all begin in the first gap. It waits for the end of the
// step instead, but no longer than longestStart.
func (w *Way) AwaitStart(ctx context.Context) {
	for began := time.Now(); time.Since(began) < longestStart && w.hasLink() && w.backlog() > leastBacklog && clock.Sleep(ctx, lookEvery) == nil; {
		yieldedSeconds.Add(lookEvery.Seconds())
	}
	w.Yield(ctx, nil)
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
	for w != nil && w.isTaken(false) && clock.Sleep(ctx, lookEvery) == nil {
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
