package filestore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

const (
	// blockLen is how many decoded bytes pass to the writer at a time. A few fit in a core's cache.
	blockLen    = 512 << 10
	blocksAhead = 2

	// Fetching runs ahead of decoding by at most this many bytes and terms.
	maxReadAhead = 512 << 20
	termsAhead   = 32
)

var (
	blocks pool.Of[[blockLen]byte]
)

// Read writes length bytes of the file, from offset, to w. Every byte has been checked before it is written.
func (s *Store) Read(ctx context.Context, w io.Writer, f catalog.Located, offset, length int64) error {
	if offset < 0 || length < 0 || length > f.Size-offset {
		return invalid("bytes [%d, %d) are not within a file of %d", offset, offset+length, f.Size)
	}
	l, err := s.layout(ctx, f)
	if err != nil {
		return err
	}
	return s.copyWith(ctx, w, l, offset, offset+length, s.decodeInStep)
}

// copyRange writes bytes [from, to) to w. Fetching, decoding and writing overlap.
func (s *Store) copyRange(ctx context.Context, w io.Writer, l layout, from, to int64) error {
	return s.copyWith(ctx, w, l, from, to, s.decodeAhead)
}

func (s *Store) copyWith(ctx context.Context, w io.Writer, l layout, from, to int64, decode func(context.Context, layout, func([]byte) error) error) error {
	if from == to {
		return nil
	}
	l, skip, err := s.trim(ctx, l, from, to)
	if err != nil {
		return err
	}
	left := to - from
	err = decode(ctx, l, func(block []byte) error {
		part := block[min(skip, len(block)):]
		part = part[:min(int64(len(part)), left)]
		skip, left = skip-min(skip, len(block)), left-int64(len(part))
		_, err := w.Write(part)
		return err
	})
	if err == nil && left != 0 {
		err = fmt.Errorf("a file's terms are %d bytes short: %w", left, bundle.ErrCorrupt)
	}
	return err
}

// decodeInStep uses half of one block, since a slow client holds it for as long as it likes.
func (s *Store) decodeInStep(ctx context.Context, l layout, write func([]byte) error) error {
	only := blocks.Get()
	defer blocks.Put(only)
	return s.decode(ctx, l, only[:0:blockLen/2], func(block []byte) ([]byte, error) { return block[:0], write(block) })
}

// decodeAhead decodes in a goroutine of its own, a few blocks ahead of write.
func (s *Store) decodeAhead(ctx context.Context, l layout, write func([]byte) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	decoded := make(chan []byte, blocksAhead)
	var g errgroup.Group
	g.Go(func() error {
		defer close(decoded)
		next := blocks.Get()
		defer func() { blocks.Put(next) }()
		return s.decode(ctx, l, next[:0], func(block []byte) ([]byte, error) {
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

// trim keeps the chunks that overlap bytes [from, to), and says how much of the first lies before them.
func (s *Store) trim(ctx context.Context, l layout, from, to int64) (_ layout, skip int, _ error) {
	l, start := l.within(from, to)
	l.Terms = slices.Clone(l.Terms)
	if extra := int(start + l.size() - to); extra > 0 {
		t := &l.Terms[len(l.Terms)-1]
		table, err := s.Cache.Table(ctx, l.Refs[t.Bundle])
		if err != nil {
			return l, 0, err
		}
		t.End = chunkAt(table, table.DecodedOffset(int(t.End))-extra-1) + 1
		t.Size = uint32(table.DecodedOffset(int(t.End)) - table.DecodedOffset(int(t.Start)))
	}
	if from > start {
		t := &l.Terms[0]
		table, err := s.Cache.Table(ctx, l.Refs[t.Bundle])
		if err != nil {
			return l, 0, err
		}
		first := table.DecodedOffset(int(t.Start)) + int(from-start)
		t.Start = chunkAt(table, first)
		t.Size = uint32(table.DecodedOffset(int(t.End)) - table.DecodedOffset(int(t.Start)))
		skip = first - table.DecodedOffset(int(t.Start))
	}
	return l, skip, nil
}

// chunkAt finds the chunk that holds a decoded offset.
func chunkAt(table bundle.Table, offset int) uint32 {
	return uint32(sort.Search(table.Chunks(), func(i int) bool { return table.DecodedOffset(i+1) > offset }))
}

// decode fills block with the layout's bytes, and swaps it for an empty one whenever it is full.
func (s *Store) decode(ctx context.Context, l layout, block []byte, swap func(full []byte) ([]byte, error)) error {
	s.readers.Add(1)
	defer s.readers.Add(-1)
	ahead := s.readAhead(ctx, l)
	defer ahead.stop()
	d := xet.Decoders.Get()
	defer xet.Decoders.Put(d)
	for _, t := range l.Terms {
		err := s.Cache.Read(ctx, l.Refs[t.Bundle], int(t.Start), int(t.End), func(frames []byte) error {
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
		if err != nil {
			return err
		}
		ahead.consumed()
	}
	_, err := swap(block)
	return err
}

// lookahead loads terms into the cache shortly before a reader needs them.
type lookahead struct {
	budget int64
	room   *semaphore.Weighted
	cancel context.CancelFunc
	passed chan catalog.Term
}

func (s *Store) readAhead(ctx context.Context, l layout) *lookahead {
	a := &lookahead{budget: min(s.CacheSize/8/s.readers.Load(), maxReadAhead) + 1, passed: make(chan catalog.Term, termsAhead)}
	a.room = semaphore.NewWeighted(a.budget)
	ctx, a.cancel = context.WithCancel(ctx)
	go func() {
		defer close(a.passed)
		for i, t := range l.Terms {
			if a.room.Acquire(ctx, min(int64(t.Size), a.budget)) != nil {
				return
			}
			select {
			case a.passed <- t:
			case <-ctx.Done():
				return
			}
			if i > 0 {
				// The reader meets any error itself.
				go func() { _ = s.Cache.Prefetch(ctx, l.Refs[t.Bundle], int(t.Start), int(t.End)) }()
			}
		}
	}()
	return a
}

func (a *lookahead) consumed() {
	if t, ok := <-a.passed; ok {
		a.room.Release(min(int64(t.Size), a.budget))
	}
}

func (a *lookahead) stop() { a.cancel() }
