package cache

// This file holds the second way of cutting a body into pages: one page for each frame.
//
// After many small edits a file uses short runs of a bundle's chunks, with chunks of other
// versions in nearly every stripe. Whole stripes would then cost the hosts twice the file. A
// run of frames costs only the blocks that it touches. Frames have the owner of the stripe
// in which they start, and are cut from that stripe where it is held.

import (
	"context"
	"iter"

	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/gateway/bulksend"
)

// firstFrame is the index of the page that holds chunk 0. Stripes have lower ones.
const firstFrame = 1 << 20

// blockLen is the least that a host sends of a full stripe.
const blockLen = PageLen / erasure.Data

// grid says where a body's pages lie. They are its frames if it has the table, and otherwise its stripes.
type grid struct {
	ref    bundle.Ref
	frames bundle.Table
}

// pageAt returns the page that holds byte off.
func (g grid) pageAt(off int) int {
	if g.frames != nil {
		return firstFrame + g.frames.ChunkAt(off)
	}
	return off / PageLen
}

// pagesOf returns the pages [first, last) that hold bytes [off, end).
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

// Scattered reports whether the hosts send less for these byte ranges of a body if they are read
// as frames. The ranges are in order, and are all that one file uses. A single range is never
// scattered, since the rest of its stripes usually holds other files of the same push.
func Scattered(ranges iter.Seq2[int, int]) bool {
	var count, wanted, stripes, frames, previous int
	for off, end := range ranges {
		stripes += (pagesIn(end) - max(off/PageLen, pagesIn(previous))) * PageLen
		frames += end - off + min(off-previous, blockLen)
		count, wanted, previous = count+1, wanted+end-off, end
	}
	return count > 1 && stripes-frames > wanted/20 // below that, stripes are worth their speed
}

// SendFrames is Send for a range of those that Scattered has approved.
func (c *Cache) SendFrames(ctx context.Context, ref bundle.Ref, off, end int, send func([]byte, bulksend.Extent) error) error {
	if c.Has(ref, off, end) {
		return c.Send(ctx, ref, off, end, send)
	}
	table, err := c.Table(ctx, ref)
	if err != nil {
		return err
	}
	return c.readerOf(grid{ref, table}, off, end).stream(ctx, off, end, func(p part) error { return send(p.data, p.extent) })
}

// ExpectFrames is Expect for SendFrames. It waits for the table.
func (c *Cache) ExpectFrames(ctx context.Context, ref bundle.Ref, ranges iter.Seq2[int, int]) {
	if table, err := c.Table(ctx, ref); err == nil { // otherwise the read gets the error
		c.expect(grid{ref, table}, ranges)
	}
}

// cutFrames loads the fill's next frames from stripes, for as long as this gateway holds those.
// It waits for no other fill.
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
