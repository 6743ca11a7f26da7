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

// Bytes calls fn with bytes [off, end) of ref's body, in order and some at a time. They have been checked. They are
// valid only during the call, and must not be modified.
func (c *Cache) Bytes(ctx context.Context, ref bundle.Ref, off, end int, fn func([]byte) error) error {
	return c.readerOf(grid{ref: ref}, off, end).stream(ctx, off, end, func(p part) error { return fn(p.data) })
}

// Send is like Bytes, but also gives the Extent that lets bulksend.Send avoid a copy.
func (c *Cache) Send(ctx context.Context, ref bundle.Ref, off, end int, send func([]byte, bulksend.Extent) error) error {
	r := c.readerOf(grid{ref: ref}, off, end)
	r.exposing = true
	return r.stream(ctx, off, end, func(p part) error { return send(p.data, p.extent) })
}

// Read is like Bytes for the frames of chunks [from, to), except that fn only ever gets whole frames.
func (c *Cache) Read(ctx context.Context, ref bundle.Ref, from, to int, fn func(frames []byte) error) error {
	t, err := c.tableWith(ctx, ref, from, to)
	if err != nil {
		return err
	}
	spare := spares.Get()
	defer spares.Put(spare)
	j := joiner{table: t, chunk: from, split: spare[:0]}
	return c.Bytes(ctx, ref, t.Offset(from), t.Offset(to), func(b []byte) error { return j.join(b, fn) })
}

// joiner turns consecutive runs of a body, cut anywhere, into runs of whole frames.
type joiner struct {
	table bundle.Table
	chunk int    // the first chunk whose frame fn has not been given yet
	split []byte // the first bytes of that frame, if the last run ended inside it
}

// join takes the next run, and calls fn with the frames that end in it.
func (j *joiner) join(b []byte, fn func(frames []byte) error) error {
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

// Has reports whether this gateway has cached bytes [off, end) of ref's body as stripes, or is fetching them.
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
	var runs []span // the ranges' pages, joined where they touch or share a block so that they are fetched together
	for off, end := range ranges {
		if len(runs) == 0 && c.hasIn(g, end-1, end) {
			return
		} else if g.frames != nil && c.hasIn(grid{ref: ref}, off, end) {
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
