package piece

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"granary/internal/clock"
)

const (
	// While any user's read is under way, background reads pause for the first usersPart of each priorityPeriod.
	priorityPeriod = time.Second
	usersPart      = 750 * time.Millisecond
	// A read of at most shortRead bytes never waits. A placement reads back the last block of each shard while a push
	// may be waiting for it, and that block is this short unless the bundle has over about 3,000 chunks.
	shortRead = 16 << 10
	// A background read is sent in steps that each take about stepTime, so that it can pause promptly on a link of
	// any speed.
	stepTime  = 20 * time.Millisecond
	leastStep = 256
)

// priority makes the background reads of a store's shards give way to users' reads. A read is a user's if it comes
// from a gateway, or was made under ForUser. Otherwise stagers and control nodes read in the background, for repair,
// audits, compaction, backups and kept copies.
//
// Only the host sees everyone who shares its link, so the priority is enforced here. It is not strict, and
// background reads keep a quarter of the time. Otherwise a steady stream of pulls, or one frozen gateway, could
// stop repair for good.
type priority struct {
	mu    sync.Mutex
	users int
	since time.Time // when the first period began
}

const forUserHeader = "Granary-For-User"

type forUserKey struct{}

// ForUser returns a context whose reads count as a user's, because one is waiting for them.
func ForUser(ctx context.Context) context.Context { return context.WithValue(ctx, forUserKey{}, true) }

// enter counts a user's read until the returned function is called.
func (p *priority) enter() (leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.users++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.users--
	}
}

// reserved reports whether this moment is for users alone.
func (p *priority) reserved() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.since.IsZero() {
		p.since = time.Now()
	}
	return p.users > 0 && time.Since(p.since)%priorityPeriod < usersPart
}

// isShort reports whether a GET asks for at most shortRead bytes.
func isShort(r *http.Request) bool {
	first, last, ok := rangeOf(r)
	return ok && last-first < shortRead
}

// yielding reads a shard for background work, and pauses whenever the moment is reserved for users.
type yielding struct {
	io.ReadSeeker
	ctx      context.Context
	priority *priority

	step   int       // the length of the last Read
	readAt time.Time // when the last Read returned; the time since then was spent on sending its bytes
}

func (y *yielding) Read(p []byte) (int, error) {
	step := 2 * y.step
	if time.Since(y.readAt) > stepTime {
		step = y.step / 2
	}
	for y.priority.reserved() {
		if err := clock.Sleep(y.ctx, stepTime); err != nil {
			return 0, err
		}
	}
	n, err := y.ReadSeeker.Read(p[:min(len(p), max(step, leastStep))])
	y.step, y.readAt = n, time.Now()
	return n, err
}
