package hashrelay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/piece"
)

// reads are a worker's reads that are under way, from other nodes or from its own disk.
type reads struct {
	mu  sync.Mutex
	all map[*read]struct{}
}

type read struct {
	job   *job
	heard atomic.Pointer[time.Time] // when it began, or last brought a byte
}

// watch counts what is read under the returned context as a read of the job, until end is called.
func (rs *reads) watch(ctx context.Context, j *job) (_ context.Context, end func()) {
	r := &read{job: j}
	hear := func(int) { r.heard.Store(new(time.Now())) }
	hear(0)
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.all == nil {
		rs.all = map[*read]struct{}{}
	}
	rs.all[r] = struct{}{}
	return piece.WithProgress(ctx, hear), func() {
		rs.mu.Lock()
		defer rs.mu.Unlock()
		delete(rs.all, r)
	}
}

// holdUp reports whether a job waits for reads that have brought no byte for loadPatience. Those are its own, or those
// of its repository that have what it queues for. Any read has memory, shares or claims, which a job needs to load. The read of a
// job that is loaded also has a turn, which a job needs to hash.
func (rs *reads) holdUp(j *job) (stalled bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for r := range rs.all {
		silent := time.Since(*r.heard.Load()) >= loadPatience
		if r.job == j && !silent {
			return false
		}
		stalled = stalled || silent && (r.job == j || r.job.Repo == j.Repo && (!j.loaded.Load() || r.job.loaded.Load()))
	}
	return stalled
}
