package stager

// This file lets training steps pass bulk uploads, such as the save of an optimizer's state, for the stager's cores and link.
//
// While a patch is being coded, the stager reads no large upload and hashes none. The gateways' sockets then fill, so their work
// stops too. Placement goes on, and bulk waits only while the hosts have a backlog, so it ends about when it would have anyway.
// See journal/steps-beside-a-state.md.

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/format/xet"
	"granary/internal/must"
)

var yieldedSeconds = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_bulk_yielded_seconds_total",
	Help: "Time for which large uploads and their SHA-256 checks have waited for training steps, summed over them."})

const (
	// Steps that follow a lull have the stager for stepsPart. From then on they have that much of each yieldPeriod, so bulk
	// keeps a quarter of the time. The periods follow the cluster's clock, so that a bundle's three copies move together.
	stepsPart   = 1500 * time.Millisecond
	yieldPeriod = 2 * time.Second
	lull        = time.Second
	// linger covers the gaps between a step's bundles, and its SHA-256 check and commit after the last.
	linger = 200 * time.Millisecond
	// leastBacklog is what staging must hold for bulk to wait. With less the hosts would run dry, or the push is a small one.
	leastBacklog = 3 * xet.MaxBundleLen
	// mostRuns is how many repositories are remembered, and stepLasts for how long after a patch their checks are a step's.
	mostRuns  = 1024
	stepLasts = time.Minute
)

// rightOfWay decides when bulk work waits.
type rightOfWay struct {
	staged func() int64 // the bytes that are staged, or on their way

	mu           sync.Mutex
	coding       int       // the patches that are being made
	began, ended time.Time // when the first patch since a lull came, and when the latest was done
	runs         *simplelru.LRU[catalog.RepoID, time.Time]
}

func newRightOfWay(staged func() int64) *rightOfWay {
	return &rightOfWay{staged: staged, runs: must.Get(simplelru.NewLRU[catalog.RepoID, time.Time](mostRuns, nil))}
}

// take counts one of a repository's patches as being made, until done is called.
func (r *rightOfWay) take(repo catalog.RepoID) (done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if r.coding == 0 && now.Sub(r.ended) >= lull+linger {
		r.began = now
	}
	r.coding++
	r.runs.Add(repo, now)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.coding, r.ended = r.coding-1, time.Now()
	}
}

// holdsUp reports whether a repository's bulk work must wait now. The repository is zero if it is not known.
func (r *rightOfWay) holdsUp(repo catalog.RepoID) bool {
	r.mu.Lock()
	stepped, _ := r.runs.Peek(repo)
	taken := (r.coding > 0 || time.Since(r.ended) < linger) && time.Since(stepped) > stepLasts &&
		(time.Since(r.began) < stepsPart || time.Duration(clock.Now().UnixNano())%yieldPeriod < stepsPart)
	r.mu.Unlock()
	return taken && r.staged() > leastBacklog
}

// yield returns once a repository's bulk work may go on, or ctx ends. It calls waiting again and again until then.
func (r *rightOfWay) yield(ctx context.Context, repo catalog.RepoID, waiting func()) {
	const lookEvery = 20 * time.Millisecond
	for r.holdsUp(repo) && clock.Sleep(ctx, lookEvery) == nil {
		yieldedSeconds.Add(lookEvery.Seconds())
		waiting()
	}
}
