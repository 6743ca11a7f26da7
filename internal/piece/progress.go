package piece

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

type progressKey struct{}

// WithProgress returns a context under which every Get calls watch with the number of bytes that have just arrived. So does
// the placing of a shard, with those that its host has taken.
// Any watchers that ctx had already are still called too. It lets whoever limits the time of a read tell a slow
// read from one that has stopped, long before any of its bytes can be checked. Several goroutines may call watch at
// once, and it must not block.
func WithProgress(ctx context.Context, watch func(n int)) context.Context {
	return context.WithValue(ctx, progressKey{}, func(n int) {
		watch(n)
		ReportProgress(ctx, n)
	})
}

// UntilSilent returns a context that ends when no Get under it has brought a byte for the given time. Its cause is then
// context.DeadlineExceeded.
func UntilSilent(ctx context.Context, limit time.Duration) (_ context.Context, stop func()) {
	return untilUnder(ctx, 1, limit)
}

// trickle is the rate, in bytes a second, below which transfers count as stopped. A full shard would take over four hours.
const trickle = 400

// UntilStalled returns a context that ends when the transfers under it have together moved no more than a trickle for the given
// time. Its cause is then context.DeadlineExceeded. That says nothing of any one host, whose link may be shared with many other transfers.
func UntilStalled(ctx context.Context, limit time.Duration) (_ context.Context, stop func()) {
	return untilUnder(ctx, int64(trickle*limit.Seconds()), limit)
}

// ErrTooSlow means that a transfer was given up although bytes were still coming.
var ErrTooSlow = errors.New("the host sends too slowly")

// paceOver is the least time over which UntilSlowerThan measures a rate.
const paceOver = 5 * time.Second

// UntilSlowerThan returns a context that ends with ErrTooSlow when bytes keep coming at under the given number a second. The rate
// is measured when bytes arrive, and must be too low twice in a row. So neither one pause nor a silence ends the context.
func UntilSlowerThan(ctx context.Context, rate float64) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var mu sync.Mutex
	since, moved, wasSlow := time.Now(), 0, false
	watch := func(n int) {
		mu.Lock()
		defer mu.Unlock()
		moved += n
		if took := time.Since(since); took >= paceOver {
			isSlow := float64(moved) < rate*took.Seconds()
			if isSlow && wasSlow {
				cancel(ErrTooSlow)
			}
			since, moved, wasSlow = time.Now(), 0, isSlow
		}
	}
	return WithProgress(ctx, watch), func() { cancel(nil) }
}

func untilUnder(ctx context.Context, bytes int64, limit time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	var moved atomic.Int64 // since the timer was last set
	watch := func(n int) {
		if moved.Add(int64(n)) >= bytes {
			moved.Store(0)
			timer.Reset(limit)
		}
	}
	return WithProgress(ctx, watch), func() {
		timer.Stop()
		cancel(nil)
	}
}

// ReportProgress tells the watchers of ctx that n more bytes have arrived.
func ReportProgress(ctx context.Context, n int) {
	if watch, ok := ctx.Value(progressKey{}).(func(int)); ok && n > 0 {
		watch(n)
	}
}

// watchedBody reports what is read from it.
type watchedBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	ReportProgress(b.ctx, n)
	return n, err
}
