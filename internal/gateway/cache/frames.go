package cache

// This file has the second way of cutting a body into pages, with one page for each frame.
//
// After many small edits, a file uses only short runs of a bundle's chunks, and nearly every stripe also has chunks
// of other versions. Reading whole stripes would then make the hosts send twice the file's size. Reading frames
// costs only the blocks that they touch. A frame has the same owner as the stripe in which it starts. If that
// stripe happens to be cached, the frame is copied from it.

import (
	"context"
	"iter"

	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/gateway/bulksend"
)

// firstFrame is the index of the page for chunk 0's frame. The pages for stripes have lower indexes.
const firstFrame = 1 << 20

// blockLen is one host's part of a full stripe, and the least that a host can be asked for.
const blockLen = PageLen / erasure.Data

// grid maps between a body's pages and its bytes. If frames is set to the chunk table, the pages are the frames.
// Otherwise they are the stripes.
type grid struct {
	ref    bundle.Ref
	frames bundle.Table
}

// pageAt returns the page that contains byte off.
func (g grid) pageAt(off int) int {
	if g.frames != nil {
		return firstFrame + g.frames.ChunkAt(off)
	}
	return off / PageLen
}

// pagesOf returns the pages [first, last) that contain bytes [off, end).
func (g grid) pagesOf(off, end int) (first, last int) {
	if off >= end {
		return 0, 0
	}
	return g.pageAt(off), g.pageAt(end-1) + 1
}

// start returns where page i starts in the body.
func (g grid) start(i int) int {
	if i >= firstFrame {
		return g.frames.Offset(i - firstFrame)
	}
	return i * PageLen
}

func (g grid) len(i int) int {
	if i == tableIndex {
		return int(g.ref.TableLen)
	}
	return min(g.start(i+1), int(g.ref.BodyLen)) - g.start(i)
}

// sharesBlock reports whether the end of page i-1 and byte off are in one block.
func (g grid) sharesBlock(i, off int) bool { return (g.start(i)-1)/blockLen == off/blockLen }

func (g grid) share(i int) share { return shareOf(g.ref, g.start(i)/PageLen) }

// Scattered reports whether these byte ranges of a body should be read as frames, because the hosts would then send
// less. The ranges must be in order, and must be all that one file uses of the body. A single range is never
// scattered, since the rest of its first and last stripes usually belongs to other files of the same push.
func Scattered(ranges iter.Seq2[int, int]) bool {
	var count, wanted, stripes, frames, previous int
	for off, end := range ranges {
		stripes += (pagesIn(end) - max(off/PageLen, pagesIn(previous))) * PageLen
		frames += end - off + min(off-previous, blockLen)
		count, wanted, previous = count+1, wanted+end-off, end
	}
	return count > 1 && stripes-frames > wanted/20 // stripes are faster, so frames must save more than 5%
}

// SendFrames is like Send, but caches frames instead of stripes. Use it for ranges that Scattered is true of.
func (c *Cache) SendFrames(ctx context.Context, ref bundle.Ref, off, end int, send func([]byte, bulksend.Extent) error) error {
	if c.hasIn(grid{ref: ref}, off, end) {
		return c.Send(ctx, ref, off, end, send)
	}
	table, err := c.Table(ctx, ref)
	if err != nil {
		return err
	}
	return c.readerOf(grid{ref, table}, off, end).stream(ctx, off, end, func(p part) error { return send(p.data, p.extent) })
}

// ExpectFrames is like Expect, for ranges that SendFrames will read. Unlike Expect, it waits for the chunk table.
func (c *Cache) ExpectFrames(ctx context.Context, ref bundle.Ref, ranges iter.Seq2[int, int]) {
	if table, err := c.Table(ctx, ref); err == nil { // the read that follows will report any error
		c.expect(grid{ref, table}, ranges)
	}
}

// cutFrames loads the fill's next frames by copying them from stripes that this gateway has cached. It stops at the
// first frame whose stripe is not there, and never waits for another fill.
func (f *fill) cutFrames(ctx context.Context, done func(bundle.Edges)) {
	for len(f.pages) > 0 && f.pages[0].index >= firstFrame {
		p := f.pages[0]
		off, rest := f.check.start(p.index), p.data
		r := f.newReader(grid{ref: f.ref}, 0, 0)
		r.cachedOnly = true
		err := r.walk(ctx, off, off+p.len, func(in part) error {
			rest = rest[copy(rest, in.data):]
			return nil
		})
		if err != nil || f.check.run(p, bundle.Edges{}) != nil {
			return
		}
		done(bundle.Edges{})
	}
}
