package hedge

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Cutoff keeps a few slow nodes from delaying a question that was put to many. Once enough nodes
// have answered, the others get a grace period, and then their calls are cancelled.
//
// They are not cancelled at once, because their answers may still be of use, and because a
// cancelled call closes its connection, so the next call to that node would need a new handshake.
//
// A Cutoff is safe for concurrent use.
type Cutoff struct {
	grace   func(elapsed time.Duration) time.Duration
	began   time.Time
	cancel  context.CancelFunc
	answers atomic.Int64
	once    sync.Once
}

// WithCutoff returns the context for the calls, and the Cutoff that ends it. grace returns the length of
// the grace period, given the time that it took to get enough answers. The caller must call Stop.
func WithCutoff(ctx context.Context, grace func(elapsed time.Duration) time.Duration) (context.Context, *Cutoff) {
	ctx, cancel := context.WithCancel(ctx)
	return ctx, &Cutoff{grace: grace, began: time.Now(), cancel: cancel}
}

// FixedGrace is a grace period that does not depend on how long the answers took.
func FixedGrace(d time.Duration) func(time.Duration) time.Duration {
	return func(time.Duration) time.Duration { return d }
}

// Enough starts the grace period, unless it has started already.
func (c *Cutoff) Enough() {
	c.once.Do(func() { time.AfterFunc(c.grace(time.Since(c.began)), c.cancel) })
}

// Count counts one answer, and calls Enough if there are now as many as needed.
func (c *Cutoff) Count(needed int) {
	if c.answers.Add(1) >= int64(needed) {
		c.Enough()
	}
}

// Stop cancels any calls that are left.
func (c *Cutoff) Stop() { c.cancel() }
