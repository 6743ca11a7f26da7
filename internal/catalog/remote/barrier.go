package remote

import (
	"context"
	"errors"
	"sync"
	"time"

	"granary/internal/catalog"
)

// barrier lets many callers share a confirmation (see the package comment). At most one is under way,
// and a caller always waits for the next one. The one under way may have been answered already, before
// a commit that the caller is entitled to see.
type barrier struct {
	mu      sync.Mutex
	next    *flight
	running bool
}

// barrierGap is the least time from the start of one confirmation to the next.
const barrierGap = time.Millisecond

// Beat is the time between the confirmations of callers that are in no hurry.
const Beat = 50 * time.Millisecond

var firstBeat = time.Now()

type (
	confirmedKey struct{}
	beatKey      struct{}
)

// OnTheBeat makes confirmations under the returned context wait for the next beat. All such callers share one, so they
// cost the leader the same however many they are.
func OnTheBeat(ctx context.Context) context.Context { return context.WithValue(ctx, beatKey{}, true) }

// Confirm makes one confirmation serve all the cached reads of a request: those
// under the returned context see a state at least as new as this call. Use a
// plain Read to see what the request has itself changed since.
func (c *Client) Confirm(ctx context.Context) (context.Context, error) {
	v, err := c.confirm(ctx)
	if err != nil {
		return ctx, err
	}
	return context.WithValue(ctx, confirmedKey{}, v), nil
}

// Versions returns the catalog's versions as of this call or of Confirm, or later.
func (c *Client) Versions(ctx context.Context) (catalog.Versions, error) {
	if v, ok := ctx.Value(confirmedKey{}).(catalog.Versions); ok {
		return v, nil
	}
	return c.confirm(ctx)
}

func (c *Client) confirm(ctx context.Context) (catalog.Versions, error) {
	if ctx.Value(beatKey{}) != nil {
		return c.beats.join(ctx, func() time.Duration { return Beat - time.Since(firstBeat)%Beat }, c.confirm)
	}
	return c.barrier.join(ctx, func() time.Duration { return 0 }, c.askVersions)
}

// join returns the result of the next call of ask. delay says how much longer that call waits for others to join.
func (b *barrier) join(ctx context.Context, delay func() time.Duration, ask func(context.Context) (catalog.Versions, error)) (catalog.Versions, error) {
	for {
		b.mu.Lock()
		if b.next == nil {
			b.next = &flight{done: make(chan struct{})}
		}
		f := b.next
		if !b.running {
			b.running = true
			go b.run(delay, ask)
		}
		b.mu.Unlock()
		if err := f.wait(ctx); err != nil {
			return catalog.Versions{}, err
		}
		if !errors.Is(f.err, ErrUnavailable) {
			return f.value.(catalog.Versions), f.err
		}
	}
}

func (b *barrier) run(delay func() time.Duration, ask func(context.Context) (catalog.Versions, error)) {
	for {
		time.Sleep(delay())
		b.mu.Lock()
		f := b.next
		b.next, b.running = nil, f != nil
		b.mu.Unlock()
		if f == nil {
			return
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), sharedFor)
		f.value, f.err = ask(ctx)
		cancel()
		close(f.done)
		time.Sleep(barrierGap - time.Since(began))
	}
}

// askVersions makes one confirmation, and learns from it which repositories have changed.
func (c *Client) askVersions(ctx context.Context) (catalog.Versions, error) {
	reply, err := c.ask(ctx, catalog.NewRequest(c.changes.question()))
	if err != nil {
		return catalog.Versions{}, err
	}
	listed, err := catalog.Result[[]catalog.RepoChange](reply)
	if err != nil { // even a refusal has the versions, and with no list everything counts as changed
		listed = nil
	}
	c.changes.learn(reply, listed)
	return reply.Versions, nil
}
