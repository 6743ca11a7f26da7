package remote

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"granary/internal/catalog"
)

// Fresh is Read for a query whose answer changes only with Versions.Names. It
// is just as linearizable, but however many callers there are, the leader sees
// one confirmation at a time and each distinct query once per change
// to the repositories that it reads.
//
// Callers share the result and must not modify it; so too for Stable and Forever.
func Fresh[R any](ctx context.Context, c *Client, q catalog.Query[R]) (out R, err error) {
	v, err := c.Versions(ctx)
	if err != nil {
		return out, err
	}
	return cached(ctx, c, q, func(f *flight) bool { return f.readAt >= c.changes.last(f.scope, v.Names) })
}

// Stable is Fresh for a query whose answer, once it has one, changes only with Versions.Data.
func Stable[R any](ctx context.Context, c *Client, q catalog.Query[R]) (out R, err error) {
	v, err := c.Versions(ctx)
	if err != nil {
		return out, err
	}
	return cached(ctx, c, q, readSince(v.Data, v.LastCommand))
}

// Granted is Fresh for a query about a right to read: a token, a role or a committed file. It keeps using a cached answer until
// some right may have been withdrawn. So if the answer grants the right, the right exists now, but its other details may be out
// of date. An answer that gives too low a role may be out of date too. Commits and uploads withdraw no right, so they do not
// make it ask the leader again.
func Granted[R any](ctx context.Context, c *Client, q catalog.Query[R]) (out R, err error) {
	v, err := c.Versions(ctx)
	if err != nil {
		return out, err
	}
	changed := max(v.Names, v.Data)
	return cached(ctx, c, q, readSince(cmp.Or(v.Withdrawn, changed), changed))
}

// Forever is Read for a query whose answer never changes once it has one, such
// as a commit's tree. A hit costs no call, so check access some other way.
func Forever[R any](ctx context.Context, c *Client, q catalog.Query[R]) (R, error) {
	return cached(ctx, c, q, readSince(0, math.MaxUint64))
}

// readSince returns a test that accepts a cached answer if it was read late enough. Both arguments are command numbers: value
// is the earliest that will do for a successful answer, and refusal the earliest for a refusal.
func readSince(value, refusal uint64) func(*flight) bool {
	return func(f *flight) bool { return f.err == nil && f.readAt >= value || f.err != nil && f.readAt >= refusal }
}

// sharedFor bounds a call that many callers share. It goes on even if the one who started it has left.
const sharedFor = 30 * time.Second

// flight is one call that many callers wait for.
type flight struct {
	done   chan struct{}
	value  any
	err    error
	readAt uint64 // the catalog's LastCommand when the value was read
	scope  catalog.Scope
	read   bool // false if the call failed
	size   int
}

func (f *flight) wait(ctx context.Context) error {
	select {
	case <-f.done:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

// answers caches query results, finished or not, within a budget of encoded bytes.
type answers struct {
	mu    sync.Mutex
	byKey *simplelru.LRU[[32]byte, *flight]
	bytes int
	most  int
	era   uint64
}

const (
	answerBytes = 96 << 20
	// flightSize is the encoded size of an answer that takes as much memory as an entry itself does.
	flightSize = 192
)

func newAnswers() *answers {
	a := &answers{most: answerBytes}
	a.byKey, _ = simplelru.NewLRU(1<<17, func(_ [32]byte, f *flight) { a.bytes -= f.size })
	return a
}

// LimitCache lowers the limit on the encoded size of the answers that are kept. Decoded, they take up to 2.5 times
// as much.
func (c *Client) LimitCache(bytes int) {
	c.answers.mu.Lock()
	defer c.answers.mu.Unlock()
	c.answers.most = min(bytes, answerBytes)
}

// enter forgets every answer when the era changes. The catalog may then have gone back to an earlier command, and
// answers from the commands that it lost would look current.
func (a *answers) enter(era uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if era != a.era {
		a.era = era
		a.byKey.Purge()
	}
}

// cached answers a query from the cache if isCurrent accepts the answer there.
// Otherwise it waits for a call that began after this one did.
func cached[R any](ctx context.Context, c *Client, q catalog.Query[R], isCurrent func(*flight) bool) (out R, _ error) {
	req := catalog.NewRequest(q)
	id := sha256.Sum256(append([]byte(req.Op), req.Args...))
	a := c.answers
	for stale := (*flight)(nil); ; {
		a.mu.Lock()
		f, ok := a.byKey.Get(id)
		mine := !ok || f == stale
		if mine {
			a.byKey.Remove(id)
			f = &flight{done: make(chan struct{})}
			a.byKey.Add(id, f)
			go fetch[R](c, req, id, f)
		}
		a.mu.Unlock()
		if err := f.wait(ctx); err != nil {
			return out, err
		}
		// A flight that this call started, or that replaced one it had rejected, began after this call
		// did. So it is new enough.
		if f.read && (mine || stale != nil || isCurrent(f)) {
			return f.value.(R), f.err
		}
		if !f.read && mine && !errors.Is(f.err, ErrUnavailable) {
			return out, f.err
		}
		stale = f
	}
}

func fetch[R any](c *Client, req catalog.Request, id [32]byte, f *flight) {
	defer close(f.done)
	ctx, cancel := context.WithTimeout(context.Background(), sharedFor)
	defer cancel()
	reply, err := c.query(ctx, req)
	f.err = err
	if err == nil {
		f.value, f.err = catalog.Result[R](reply)
		f.readAt, f.scope, f.read = reply.Versions.LastCommand, reply.Scope, true
	}

	a := c.answers
	a.mu.Lock()
	defer a.mu.Unlock()
	if stored, _ := a.byKey.Peek(id); stored == f {
		f.size = flightSize + len(reply.Value)
		if f.err != nil {
			f.size += len(f.err.Error()) // a refusal may quote a long name from the query
		}
		for a.bytes += f.size; a.bytes > a.most; {
			a.byKey.RemoveOldest()
		}
	}
}
