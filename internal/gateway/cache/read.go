package cache

import (
	"context"
	"fmt"
	"iter"

	"granary/internal/format/bundle"
	"granary/internal/gateway/bulksend"
)

// Table returns ref's chunk table. Callers share it and must not modify it.
func (c *Cache) Table(ctx context.Context, ref bundle.Ref) (bundle.Table, error) {
	p, err := c.newReader(grid{ref: ref}, tableIndex, tableIndex+1).get(ctx, tableIndex)
	if err != nil {
		return nil, err
	}
	defer c.release(p)
	return p.data, nil
}

// Bytes passes fn bytes [off, end) of ref's body: checked and in order, some at
// a time. They are valid only during the call and must not be modified.
func (c *Cache) Bytes(ctx context.Context, ref bundle.Ref, off, end int, fn func([]byte) error) error {
	return c.readerOf(grid{ref: ref}, off, end).stream(ctx, off, end, func(p part) error { return fn(p.data) })
}

// Send is Bytes for a caller that passes the bytes to bulksend.Send.
func (c *Cache) Send(ctx context.Context, ref bundle.Ref, off, end int, send func([]byte, bulksend.Extent) error) error {
	r := c.readerOf(grid{ref: ref}, off, end)
	r.exposing = true
	return r.stream(ctx, off, end, func(p part) error { return send(p.data, p.extent) })
}

// Read is Bytes for the frames of chunks [from, to), and passes only whole frames.
func (c *Cache) Read(ctx context.Context, ref bundle.Ref, from, to int, fn func(frames []byte) error) error {
	t, err := c.tableWith(ctx, ref, from, to)
	if err != nil {
		return err
	}
	spare := spares.Get()
	defer spares.Put(spare)
	j := Joiner{split: spare[:0]}
	j.Seek(t, t.Offset(from))
	return c.Bytes(ctx, ref, t.Offset(from), t.Offset(to), func(b []byte) error { return j.Join(b, fn) })
}

// Joiner turns consecutive runs of a body, cut anywhere, into runs of whole frames.
type Joiner struct {
	table bundle.Table
	chunk int    // the first that has not been passed on
	split []byte // the start of its frame, when that lies across two runs
}

// Seek says where the next run lies: at the start of a frame, or where the last run ended.
func (j *Joiner) Seek(t bundle.Table, off int) { j.table, j.chunk = t, t.ChunkAt(off) }

// Join passes fn the frames that end within b.
func (j *Joiner) Join(b []byte, fn func(frames []byte) error) error {
	t := j.table
	if len(j.split) > 0 {
		whole := t.Offset(j.chunk+1) - t.Offset(j.chunk)
		n := min(whole-len(j.split), len(b))
		j.split, b = append(j.split, b[:n]...), b[n:]
		if len(j.split) < whole {
			return nil
		}
		if err := fn(j.split); err != nil {
			return err
		}
		j.chunk++
	}
	start := t.Offset(j.chunk)
	j.chunk = t.ChunkAt(start + len(b))
	n := t.Offset(j.chunk) - start
	j.split = append(j.split[:0], b[n:]...)
	if n == 0 {
		return nil
	}
	return fn(b[:n])
}

// Load fills dst with the body's bytes from off. However little memory is free, it fetches all
// that is missing in one read for each share, so the caller must bound how much it loads at once.
func (c *Cache) Load(ctx context.Context, ref bundle.Ref, off int, dst []byte) error {
	r := c.readerOf(grid{ref: ref}, off, off+len(dst))
	r.atOnce = true
	return r.stream(ctx, off, off+len(dst), func(p part) error {
		dst = dst[copy(dst, p.data):]
		return nil
	})
}

// Holds reports whether this gateway has bytes [off, end) of the body, or is fetching them.
func (c *Cache) Has(ref bundle.Ref, off, end int) bool { return c.hasIn(grid{ref: ref}, off, end) }

func (c *Cache) hasIn(g grid, off, end int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, last := g.pagesOf(off, end); i < last; i++ {
		if !c.has(keyOf(g.ref, i)) {
			return false
		}
	}
	return true
}

// Prefetch loads chunks [from, to), and returns when they have arrived.
func (c *Cache) Prefetch(ctx context.Context, ref bundle.Ref, from, to int) error {
	t, err := c.tableWith(ctx, ref, from, to)
	if err != nil {
		return err
	}
	return c.readerOf(grid{ref: ref}, t.Offset(from), t.Offset(to)).load(ctx)
}

// Expect starts loading byte ranges of ref, given in order, that are likely to
// be read soon. It returns at once, and uses only memory that readers can spare. If
// the first range is in the cache, it assumes that the rest are too, and does nothing.
func (c *Cache) Expect(ref bundle.Ref, ranges iter.Seq2[int, int]) { c.expect(grid{ref: ref}, ranges) }

func (c *Cache) expect(g grid, ranges iter.Seq2[int, int]) {
	ref := g.ref
	var runs []span // ranges are joined where their pages touch or share a block, to be fetched together
	for off, end := range ranges {
		if len(runs) == 0 && c.hasIn(g, end-1, end) {
			return
		} else if g.frames != nil && c.Has(ref, off, end) {
			continue
		}
		first, end := g.pagesOf(off, end)
		if n := len(runs); n > 0 && (first <= runs[n-1].End || g.sharesBlock(runs[n-1].End, off)) {
			runs[n-1].End = end
		} else {
			runs = append(runs, span{ref, first, end})
		}
	}
	for _, s := range runs {
		r := c.newReader(g, s.First, s.End)
		c.mu.Lock()
		for i := s.First; i < s.End; {
			if spare := int(((c.memory.inUse()-leastInUse)/2 - c.memory.pinned) / PageLen); c.has(keyOf(ref, i)) || spare < 1 {
				i++
			} else {
				i = r.startFill(i, spare)
			}
		}
		c.mu.Unlock()
	}
}

func (c *Cache) tableWith(ctx context.Context, ref bundle.Ref, from, to int) (bundle.Table, error) {
	t, err := c.Table(ctx, ref)
	if err == nil && (from < 0 || from > to || to > t.Chunks()) {
		err = fmt.Errorf("generation %d has no chunks %d to %d", ref.Gen, from, to)
	}
	return t, err
}
