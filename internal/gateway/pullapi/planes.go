package pullapi

// This file codes a span as byte planes for the first server that asks, and keeps it for those that follow. Whenever that is not
// possible at once, the span is sent as it is stored.

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/format/bundle"
	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/gateway/bulksend"
	"granary/internal/must"
	"granary/internal/pool"
)

var codedBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_gateway_coded_bytes_total",
	Help: "Stored bytes that the gateway has tried to shorten for granary pull."})

const (
	// triedAgainAfter is how long a span that is not kept is sent as it is stored. So a crowd whose servers are too far apart to
	// share the coding cannot make a gateway repeat it.
	triedAgainAfter = time.Minute
	// rememberedSpans is about 64 GB of them.
	rememberedSpans = 1 << 14
	// trialLen is how much of a span shows that the rest will not shrink either.
	trialLen = 512 << 10
	// spanOverhead covers what keeps a span, so that very short ones are bounded too.
	spanOverhead = 4 << 10
)

var errNoGain = errors.New("the frames do not shrink")

type spanKey struct {
	gen    uint64
	chunks [32]byte
}

// codedSpan is being coded until done is closed. After that, frames is nil if the stored ones are to be sent.
type codedSpan struct {
	done   chan struct{}
	frames []byte
	// These are guarded by spanCoder.mu.
	users, size int
}

// frameReader is cache.Cache.Read.
type frameReader func(ctx context.Context, ref bundle.Ref, from, to int, fn func(frames []byte) error) error

// spanCoder keeps a span for as long as some request is sending it, so its capacity bounds the memory of slow clients too.
type spanCoder struct {
	read frameReader

	mu      sync.Mutex
	free    int
	kept    *simplelru.LRU[spanKey, *codedSpan]
	triedAt *simplelru.LRU[spanKey, time.Time]
}

func newSpanCoder(read frameReader, capacity int) *spanCoder {
	return &spanCoder{read: read, free: capacity, kept: must.Get(simplelru.NewLRU[spanKey, *codedSpan](math.MaxInt, nil)),
		triedAt: must.Get(simplelru.NewLRU[spanKey, time.Time](rememberedSpans, nil))}
}

// CodePlanes gives the Server so many bytes for coded spans. Without any, it sends all frames as they are stored.
func (s *Server) CodePlanes(capacity int) { s.coder = newSpanCoder(s.cache.Read, capacity) }

// frames returns the span's chunks in shorter frames than the stored ones, or nil. Unless it fails, call done when they have been sent.
func (c *spanCoder) frames(ctx context.Context, s span) (frames []byte, done func(), err error) {
	key := spanKey{s.ref.Gen, xet.PlainSum([]byte(s.chunks.String()))}
	coded, isNew := c.join(key, s)
	if coded == nil {
		return nil, func() {}, nil
	}
	if isNew {
		coded.frames, err = c.code(ctx, s)
		c.finish(key, coded, err)
	}
	done = func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		coded.users--
	}
	if err == nil {
		select {
		case <-coded.done:
			return coded.frames, done, nil
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	done()
	return nil, nil, err
}

// join counts the caller as a user of the span, or returns nil. If the span is new, the caller must code it.
func (c *spanCoder) join(key spanKey, s span) (_ *codedSpan, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if coded, ok := c.kept.Get(key); ok {
		coded.users++
		return coded, false
	}
	stored, decoded := s.within(s.table.Offset).Len(), s.within(s.table.DecodedOffset).Len()
	isCompressed, size := stored < decoded-decoded/16, stored+spanOverhead
	at, _ := c.triedAt.Peek(key)
	if isCompressed || decoded > recipe.MaxPartLen || time.Since(at) < triedAgainAfter || !c.take(size) {
		return nil, false
	}
	coded := &codedSpan{done: make(chan struct{}), users: 1, size: size}
	c.kept.Add(key, coded)
	return coded, true
}

// take reserves room, for which it may drop the spans that have been idle longest.
func (c *spanCoder) take(size int) bool {
	for tries := c.kept.Len(); c.free < size && tries > 0; tries-- {
		if key, oldest, _ := c.kept.RemoveOldest(); oldest.users > 0 {
			c.kept.Add(key, oldest)
		} else {
			c.free += oldest.size
		}
	}
	if c.free < size {
		return false
	}
	c.free -= size
	return true
}

func (c *spanCoder) finish(key spanKey, coded *codedSpan, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer close(coded.done)
	if err == nil {
		c.triedAt.Add(key, time.Now())
	}
	c.free += coded.size
	if coded.frames == nil {
		c.kept.Remove(key)
	} else {
		coded.size = len(coded.frames) + spanOverhead
		c.free -= coded.size
	}
}

// code returns nil unless the span loses a quarter, as uncompressed bf16 and text do. A smaller gain would slow a fast link down.
func (c *spanCoder) code(ctx context.Context, s span) ([]byte, error) {
	room, release := pool.Bytes(int64(s.within(s.table.Offset).Len()))
	defer release()
	out, stored := room[:0], 0
	defer func() { codedBytes.Add(float64(stored)) }()
	gains := func() bool { return len(out) <= stored-stored/4 }
	for _, run := range s.chunks {
		if err := c.read(ctx, s.ref, run.From, run.To, func(frames []byte) (err error) {
			bulksend.InTurn(func() { out, err = xet.Shorten(out, frames) })
			stored += len(frames)
			if err == nil && stored >= trialLen && !gains() {
				return errNoGain
			}
			return err
		}); errors.Is(err, errNoGain) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	if !gains() {
		return nil, nil
	}
	return slices.Clone(out), nil
}
