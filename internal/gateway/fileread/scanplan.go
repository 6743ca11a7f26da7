package fileread

import (
	"context"
	"fmt"
	"slices"

	"granary/internal/format/bundle"
	"granary/internal/gateway/cache"
	"granary/internal/kept"
)

const (
	// A request ends at a multiple of farLen in its bundle if it goes to other gateways or the hosts, and of
	// nearLen otherwise. A read from the hosts also fetches the rest of the frames at both of its ends, so it has
	// to be long to be efficient. A read from a keeper should fit in a core's cache.
	farLen  = cache.ShareLen
	nearLen = 4 * cache.PageLen

	partsPerBatch = 256
)

// source is where a scan expects to find some bytes.
type source int

const (
	inCache source = iota
	atKeeper
	elsewhere
)

// stretch is bytes [off, end) of a bundle's body.
type stretch struct {
	ref      bundle.Ref
	table    bundle.Table
	off, end int
	source   source
}

// pages widens the stretch to whole pages.
func (s stretch) pages() (off, end int) {
	return s.off - s.off%cache.PageLen, min((s.end+cache.PageLen-1)/cache.PageLen*cache.PageLen, int(s.ref.BodyLen))
}

// frames widens the stretch to whole frames.
func (s stretch) frames() (off, end int) {
	return s.table.Offset(s.table.ChunkAt(s.off)), s.table.Offset(s.table.ChunkAt(s.end-1) + 1)
}

// part is a stretch of the file, in the order in which it is hashed.
type part struct {
	stretch
	fetch *fetch // the request that brings its bytes, or nil if they are in the cache
}

// fetch is one request, for one part or for several that lie close together.
type fetch struct {
	stretch
	ready chan struct{} // closed once data and err are final
	data  []byte
	err   error
}

// batch is consecutive parts, whose memory is reserved and released together.
type batch struct {
	parts    []part
	fetches  []*fetch
	consumed chan struct{}
}

func newBatch() *batch { return &batch{consumed: make(chan struct{})} }

func (b *batch) far() bool {
	return slices.ContainsFunc(b.fetches, func(f *fetch) bool { return f.source == elsewhere })
}

// memory is how much the batch must reserve. Bytes that are loaded through the cache count twice, because the cache
// has a copy of them meanwhile.
func (b *batch) memory() (n int64) {
	for _, f := range b.fetches {
		off, end := f.pages()
		n += int64(end - off)
		if f.source == elsewhere {
			n += int64(end - off)
		}
	}
	return n
}

// add appends a part to the batch. If it can, it extends an earlier fetch instead of making a new one, so that a
// page which an edit has split between two terms is read only once.
func (b *batch) add(s stretch) {
	p, wanted := part{stretch: s}, s
	wanted.off, wanted.end = s.pages()
	if s.source == atKeeper {
		wanted.off, wanted.end = s.frames()
	}
	for _, f := range b.fetches {
		if _, end := f.pages(); f.ref == s.ref && f.source == s.source && f.off <= wanted.off && wanted.off <= end {
			f.end, p.fetch = max(f.end, wanted.end), f
			break
		}
	}
	if p.fetch == nil && s.source != inCache {
		p.fetch = &fetch{stretch: wanted, ready: make(chan struct{})}
		b.fetches = append(b.fetches, p.fetch)
	}
	b.parts = append(b.parts, p)
}

// plan cuts the layout into batches, and calls start with each.
func (c *scan) plan(ctx context.Context, l Layout, start func(*batch) error) error {
	b, locate := newBatch(), c.locator(ctx)
	for _, t := range l.Terms {
		ref := l.Refs[t.Bundle]
		table, err := c.files.cache.Table(ctx, ref)
		if err != nil {
			return err
		}
		if t.Start > t.End || int(t.End) > table.Chunks() {
			return fmt.Errorf("generation %d has no chunks %d to %d", ref.Gen, t.Start, t.End)
		}
		for off, end := table.Offset(int(t.Start)), table.Offset(int(t.End)); off < end; {
			s := stretch{ref: ref, table: table, off: off, end: min(end, (off/farLen+1)*farLen)}
			length, most := farLen, 3*farLen
			s.source = locate(s)
			if s.source != elsewhere {
				length, s.end = nearLen, min(end, (off/nearLen+1)*nearLen)
			}
			b.add(s)
			if !b.far() {
				most = 2 * nearLen
			}
			off = s.end
			if off%length == 0 || b.memory() >= int64(most) || len(b.parts) == partsPerBatch {
				if err := start(b); err != nil {
					return err
				}
				b = newBatch()
			}
		}
	}
	return start(b)
}

// locator returns a function that says where to read a stretch. The function remembers which pages each
// generation's keeper has, and asks again only after some keeper's answer has proved wrong.
func (c *scan) locator(ctx context.Context) func(stretch) source {
	keptPages, doubts := map[uint64]kept.Pages{}, int64(0)
	return func(s stretch) source {
		if c.files.cache.Has(s.ref, s.off, s.end) {
			return inCache
		}
		if now := c.doubts.Load(); now != doubts {
			doubts = now
			clear(keptPages)
		}
		pages, asked := keptPages[s.ref.Gen]
		if !asked {
			pages = c.copies.PagesOf(ctx, s.ref)
			keptPages[s.ref.Gen] = pages
		}
		if (kept.Pages{}).With(s.frames()).Minus(pages).Count() == 0 {
			return atKeeper
		}
		return elsewhere
	}
}
