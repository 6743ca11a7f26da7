// Package fileread reads stored files through a gateway's cache.
//
// A file is a list of terms, each of which is a run of chunks in one bundle. A short list is in the file's record
// in the catalog. A long one is stored in bundles, like a file's bytes.
//
// Layout and Cover do the arithmetic on terms, without I/O. Reader fetches term lists, chunk tables and bytes.
package fileread

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/cache"
	"granary/internal/pool"
)

const (
	// blockLen is how many decoded bytes are written at a time. A few blocks fit in a core's cache.
	blockLen    = 512 << 10
	blocksAhead = 2

	// Fetching runs ahead of decoding by at most this many bytes and terms.
	maxReadAhead = 512 << 20
	termsAhead   = 32
)

var blocks pool.Of[[blockLen]byte]

// Reader is one gateway's reader of files.
type Reader struct {
	cache     *cache.Cache
	cacheSize int64
	readers   atomic.Int64 // reads under way
	termLists
}

// New returns a Reader, which caches up to termMemory bytes of term lists. The size of c sets how far it reads ahead.
func New(c *cache.Cache, cacheSize, termMemory int64) *Reader {
	return &Reader{cache: c, cacheSize: cacheSize, termLists: newTermLists(termMemory)}
}

// Drop forgets the term lists, and empties the cache.
func (r *Reader) Drop() {
	r.outlines.Drop()
	r.pieces.Drop()
	r.cache.Drop()
}

// Read writes length bytes of the file, from offset, to w. Every byte has been checked before it is written.
func (r *Reader) Read(ctx context.Context, w io.Writer, f files.Located, offset, length int64) error {
	if offset < 0 || length < 0 || length > f.Size-offset {
		return catalog.Refuse(catalog.Invalid, "bytes [%d, %d) are not within a file of %d", offset, offset+length, f.Size)
	}
	from, to := offset, offset+length
	if from == to {
		return nil
	}
	err := r.EachPart(ctx, f, from, to, func(part Layout, start int64) error {
		begin := from - start
		from = min(to, start+part.Size())
		return r.copyWith(ctx, w, part, begin, from-start, decodeInStep)
	})
	return cmp.Or(err, checkNoneLeft(to-from))
}

// Copy writes bytes [from, to) to w. Fetching, decoding and writing overlap.
func (r *Reader) Copy(ctx context.Context, w io.Writer, l Layout, from, to int64) error {
	return r.copyWith(ctx, w, l, from, to, decodeAhead)
}

type (
	// A framer calls fn with the frames of a layout, whole and in order.
	framer func(ctx context.Context, l Layout, fn func(frames []byte) error) error
	// A decoder decodes the frames that a framer gives, and calls write with the bytes.
	decoder func(ctx context.Context, l Layout, frames framer, write func([]byte) error) error
)

// copyWith writes bytes [from, to) of a layout to w. Only whole chunks can be decoded, so it drops the bytes of the
// first and last chunks that lie outside the range.
func (r *Reader) copyWith(ctx context.Context, w io.Writer, l Layout, from, to int64, decode decoder) error {
	if from == to {
		return nil
	}
	cover, skip := l.Cover(from, to), 0
	terms := slices.Clone(cover.Terms) // the first and last are cut down to the chunks that the range touches
	for i, t := range cover.Terms {
		if cover.overhangs(i) {
			_, table, err := r.Table(ctx, l.Refs[t.Bundle])
			if err != nil {
				return err
			}
			trimmed, before := cover.Trim(i, table)
			terms[i], skip = trimmed, skip+before
		}
	}
	left := to - from
	err := decode(ctx, Layout{l.Refs, terms}, r.frames, func(block []byte) error {
		part := block[min(skip, len(block)):]
		part = part[:min(int64(len(part)), left)]
		skip, left = skip-min(skip, len(block)), left-int64(len(part))
		_, err := w.Write(part)
		return err
	})
	return cmp.Or(err, checkNoneLeft(left))
}

func checkNoneLeft(bytes int64) error {
	if bytes != 0 {
		return fmt.Errorf("a file's terms are %d bytes short: %w", bytes, bundle.ErrCorrupt)
	}
	return nil
}

// decodeInStep decodes and writes by turns, in one goroutine. It uses only half a block, since a slow client can
// tie up that memory for as long as it likes.
func decodeInStep(ctx context.Context, l Layout, frames framer, write func([]byte) error) error {
	only := blocks.Get()
	defer blocks.Put(only)
	return decodeBlocks(ctx, l, frames, only[:0:blockLen/2], func(block []byte) ([]byte, error) { return block[:0], write(block) })
}

// decodeAhead decodes in a goroutine of its own, a few blocks ahead of write.
func decodeAhead(ctx context.Context, l Layout, frames framer, write func([]byte) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	decoded := make(chan []byte, blocksAhead)
	var g errgroup.Group
	g.Go(func() error {
		defer close(decoded)
		next := blocks.Get()
		defer func() { blocks.Put(next) }()
		return decodeBlocks(ctx, l, frames, next[:0], func(block []byte) ([]byte, error) {
			select {
			case decoded <- block:
				next = blocks.Get()
				return next[:0], nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
	})
	for block := range decoded {
		err = write(block)
		blocks.Put((*[blockLen]byte)(block[:blockLen]))
		if err != nil {
			break
		}
	}
	cancel()
	return cmp.Or(err, g.Wait())
}

// decodeBlocks decodes the layout's bytes into block. Whenever the block is full, and at the end, it calls swap,
// which takes the block and returns an empty one.
func decodeBlocks(ctx context.Context, l Layout, frames framer, block []byte, swap func(full []byte) ([]byte, error)) error {
	d := xet.Decoders.Get()
	defer xet.Decoders.Put(d)
	err := frames(ctx, l, func(frames []byte) error {
		for len(frames) > 0 {
			h, err := xet.ParseFrameHeader(frames)
			if err != nil {
				return err
			}
			if len(block)+h.Size > cap(block) {
				if block, err = swap(block); err != nil {
					return err
				}
			}
			if block, err = d.Append(block, frames[:h.Len]); err != nil {
				return err
			}
			frames = frames[h.Len:]
		}
		return nil
	})
	if err == nil {
		_, err = swap(block)
	}
	return err
}

// frames is a framer, and reads through the cache.
func (r *Reader) frames(ctx context.Context, l Layout, fn func(frames []byte) error) error {
	r.readers.Add(1)
	defer r.readers.Add(-1)
	ahead, stop := context.WithCancel(ctx)
	defer stop()
	consumed := r.readAhead(ahead, l)
	for _, t := range l.Terms {
		if err := r.readTerm(ctx, l.Refs[t.Bundle], t, fn); err != nil {
			return err
		}
		consumed()
	}
	return nil
}

// readAhead loads terms into the cache shortly before a reader needs them, until ctx ends. The
// reader calls consumed after each term.
func (r *Reader) readAhead(ctx context.Context, l Layout) (consumed func()) {
	budget := min(r.cacheSize/8/r.readers.Load(), maxReadAhead) + 1
	room, started := semaphore.NewWeighted(budget), make(chan files.Term, termsAhead)
	go func() {
		defer close(started)
		for i, t := range l.Terms {
			if room.Acquire(ctx, min(int64(t.Size), budget)) != nil {
				return
			}
			select {
			case started <- t:
			case <-ctx.Done():
				return
			}
			if i > 0 {
				// If this fails, the reader gets the same error when it reaches the term.
				go func() { _ = r.Prefetch(ctx, Layout{l.Refs, l.Terms[i : i+1]}, 0, int64(t.Size)) }()
			}
		}
	}()
	return func() {
		if t, ok := <-started; ok {
			room.Release(min(int64(t.Size), budget))
		}
	}
}
