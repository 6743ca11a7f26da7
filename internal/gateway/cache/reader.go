package cache

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"granary/internal/bundleread"
	"granary/internal/format/bundle"
	"granary/internal/gateway/bulksend"
	"granary/internal/pool"
)

// spareLen is the size of a scratch buffer. It has room for any frame. It is also how much a reader copies at a
// time when it may not keep a page pinned.
const spareLen = PageLen / 4

var spares pool.Of[[spareLen]byte]

// reader goes through the pages [first, end) of one bundle in order, and starts fills for the pages ahead of it.
type reader struct {
	*Cache
	grid
	first, end int
	ahead      int  // the first page that readAhead has not looked for
	exposing   bool // it gives each part an extent for sendfile, where that pays
	cachedOnly bool // it reads only cached pages, and neither starts a fill nor waits for one
}

func (c *Cache) newReader(g grid, first, end int) *reader {
	c.reads.Add(1)
	return &reader{Cache: c, grid: g, first: first, end: end, ahead: first}
}

// readerOf returns a reader of the pages that contain bytes [off, end).
func (c *Cache) readerOf(g grid, off, end int) *reader {
	first, last := g.pagesOf(off, end)
	return c.newReader(g, first, last)
}

func (r *reader) claimTo(page int) claim {
	return r.peers.claimTo(r.share(page))
}

// load fetches every page that is neither in memory nor on disk.
func (r *reader) load(ctx context.Context) error {
	for i := r.first; i < r.end; i++ {
		r.mu.Lock()
		k := keyOf(r.ref, i)
		saved := r.onDisk(k) && r.memory.pages[k] == nil
		if saved {
			r.readAhead(i)
		}
		r.mu.Unlock()
		if saved {
			continue
		}
		p, err := r.get(ctx, i)
		if err != nil {
			return err
		}
		r.release(p)
	}
	return nil
}

// part is some bytes of one page.
type part struct {
	data   []byte
	extent bulksend.Extent
	edges  bundle.Edges // the edges of the whole page
}

// visit calls fn with bytes [from, to) of page i, in one or more parts.
func (r *reader) visit(ctx context.Context, i, from, to int, fn func(part) error) error {
	for from < to {
		p, err := r.get(ctx, i)
		if err != nil {
			return err
		}
		n, err := r.give(p, from, to, fn)
		if err != nil {
			return err
		}
		from += n
	}
	return nil
}

// give calls fn with bytes [from, to) of p, and unpins p. If slow readers have pinned all that they may, it gives
// fn a copy instead, of at most spareLen bytes. It returns how many bytes it gave.
func (r *reader) give(p *page, from, to int, fn func(part) error) (n int, err error) {
	out := part{data: p.data[from:to], edges: p.edges}
	r.mu.Lock()
	lent := r.memory.lend(p)
	if lent && r.exposing {
		out.extent = r.memory.expose(p)
		out.extent.Off += int64(from)
	}
	r.mu.Unlock()
	if lent {
		defer func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.memory.takeBack(p)
			r.memory.unpin(p)
		}()
		return to - from, fn(out)
	}
	spare := spares.Get()
	defer spares.Put(spare)
	out.data = spare[:copy(spare[:], out.data)]
	r.release(p)
	r.count(copied, len(out.data))
	return len(out.data), fn(out)
}

// get returns page i, loaded, checked and pinned. The caller must release it.
func (r *reader) get(ctx context.Context, i int) (*page, error) {
	k, claim := keyOf(r.ref, i), r.claimTo(i)
	for doubted := false; ; {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		r.mu.Lock()
		if r.cachedOnly && !r.isCached(k) {
			r.mu.Unlock()
			return nil, errNotCached
		}
		if !r.has(k) {
			r.ahead = r.startFill(i, max(r.window(), 1))
		}
		p := r.memory.pages[k]
		if p == nil {
			f, _ := r.policy.find(k)
			p = r.memory.create(r.grid, i, claim)
			r.startLoad(r.ref, p, f)
		} else {
			r.memory.pin(p)
			r.memory.dropUnreadPin(p)
		}
		p.claim = claim
		r.readAhead(i)
		loaded, trusted := !p.checked.IsZero(), time.Since(p.checked) < trustedFor
		if loaded {
			r.note(p)
		}
		r.mu.Unlock()

		var err error
		if !loaded {
			err = p.await(ctx)
		} else if !trusted {
			err = r.recheck(ctx, p)
		}
		if err == nil {
			return p, nil
		}
		r.release(p)
		// A fill that began just before a pushed bundle was recorded reports that the bundle is gone, so look once
		// more.
		if errors.Is(err, bundleread.ErrGone) && !doubted {
			doubted = true
		} else if !errors.Is(err, errRetry) {
			return nil, err
		}
	}
}

// await returns once the page's load has ended.
func (p *page) await(ctx context.Context) error {
	select {
	case <-p.ready:
		return p.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// window is how many pages one fill may load, which is half of those that may still be pinned. The caller must have
// locked mu.
func (r *reader) window() int {
	return int((r.memory.inUse() - r.memory.pinned) / 2 / PageLen)
}

// readAhead starts fills for the missing pages that lie within a window after page i. The caller must have locked mu.
func (r *reader) readAhead(i int) {
	const leastWorthwhile = 4
	for r.ahead = max(r.ahead, i+1); r.ahead < r.end; {
		window := r.window()
		if r.ahead-i > window || window < leastWorthwhile {
			return
		}
		if r.has(keyOf(r.ref, r.ahead)) {
			r.ahead++
		} else {
			r.ahead = r.startFill(r.ahead, window)
		}
	}
}

// startFill starts to fetch consecutive missing pages, from page i on and up to the length of n stripes. It returns
// the index after the last of them. A fill stops at the end of a share, unless both shares come from the origin.
// The caller must have locked mu.
func (r *reader) startFill(i, n int) int {
	first, claim := r.share(i), r.claimTo(i)
	f := &fill{Cache: r.Cache, ref: r.ref, share: first, view: r.peers.current(), from: r.peers.lenders(first), arrived: new(atomic.Int64)}
	for room := n * PageLen; room > 0 && i < r.end && !r.has(keyOf(r.ref, i)); i++ {
		if s := r.share(i); s != first && (len(f.from) > 0 || !r.peers.owns(s)) {
			break
		}
		p := r.memory.create(r.grid, i, claim)
		p.filling, p.unread, p.arrived = true, true, f.arrived
		r.memory.pin(p)
		f.pages, room = append(f.pages, p), room-p.len
	}
	go f.run()
	return i
}

func (r *reader) stream(ctx context.Context, off, end int, fn func(part) error) error {
	if off < 0 || off > end || end > int(r.ref.BodyLen) {
		return fmt.Errorf("generation %d has no bytes %d to %d", r.ref.Gen, off, end)
	}
	return r.walk(ctx, off, end, func(p part) error {
		err := fn(p)
		if err == nil {
			r.count(served, len(p.data))
		}
		return err
	})
}

// walk calls fn with bytes [off, end) of the body, page by page.
func (r *reader) walk(ctx context.Context, off, end int, fn func(part) error) error {
	for i := r.pageAt(off); off < end; i++ {
		start, next := r.start(i), min(r.start(i+1), end)
		if err := r.visit(ctx, i, off-start, next-start, fn); err != nil {
			return err
		}
		off = next
	}
	return nil
}
