package fileread

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/cache"
	"granary/internal/must"
)

const (
	chunkLen = 60_000
	chunks   = 10
)

// hosts is an origin in which every generation has the same bytes.
type hosts struct {
	data, body []byte
	table      bundle.Table
}

func (h *hosts) Drop() {}

func (h *hosts) Table(context.Context, bundle.Ref) (bundle.Table, error) { return h.table, nil }

func (h *hosts) Read(_ context.Context, _ bundle.Ref, _ bundle.Table, off int, dst [][]byte, done func(bundle.Edges)) error {
	for _, page := range dst {
		start := must.Get(h.table.EdgeAt(h.body, off))
		off += copy(page, h.body[off:])
		done(bundle.Edges{Start: start, End: must.Get(h.table.EdgeAt(h.body, off))})
	}
	return nil
}

func newReader(t *testing.T) (*Reader, *hosts) {
	h := &hosts{data: make([]byte, chunks*chunkLen)}
	must.Get(rand.NewChaCha8([32]byte{}).Read(h.data))
	var enc xet.Encoder
	for i := range chunks {
		chunk, start := h.data[i*chunkLen:][:chunkLen], len(h.body)
		h.body = enc.Append(h.body, chunk, xet.Uncompressed)
		h.table = h.table.Append(xet.ChunkHash(chunk), h.body[start:], chunk)
	}
	c := remotetest.New(t).Client(t, "gateway-0")
	must.Do(c.Join(t.Context(), storage.Node{Name: "gateway-0", Role: storage.Gateway, URL: "http://gateway", BootID: 1}))
	pages := must.Get(cache.New(cache.Config{Dir: t.TempDir(), Size: cache.MinSize, Cluster: c, Origin: h}))
	stopped := make(chan error)
	go func() { stopped <- pages.Run(t.Context()) }()
	t.Cleanup(func() { must.Do(<-stopped) })
	return New(pages, cache.MinSize), h
}

// repeating returns a file whose terms are each two chunks of one bundle, and a function that gives its byte at an offset.
func (h *hosts) repeating(terms int) (f files.Located, at func(offset int64) byte) {
	f.Refs = []bundle.Ref{h.table.Ref(1, xet.Hash{})}
	for i := range terms {
		first := uint32(i % 7)
		f.Terms = append(f.Terms, files.Term{Start: first, End: first + 2, Size: 2 * chunkLen})
	}
	f.Size = int64(terms) * 2 * chunkLen
	return f, func(offset int64) byte { return h.data[offset/(2*chunkLen)%7*chunkLen+offset%(2*chunkLen)] }
}

type writerFunc func([]byte) error

func (f writerFunc) Write(p []byte) (int, error) { return len(p), f(p) }

func TestRangeIsRightAcrossThePartsOfALongListOfTerms(t *testing.T) {
	r, h := newReader(t)
	f, at := h.repeating(10)
	for _, termsAtOnce := range []int{1, 3, 9, 10} {
		var got bytes.Buffer
		from, to := int64(chunkLen+5), f.Size-chunkLen-5
		must.Do(r.copyWith(t.Context(), &got, Layout{f.Refs, f.Terms}, from, to, termsAtOnce, decodeInStep))
		want := make([]byte, to-from)
		for i := range want {
			want[i] = at(from + int64(i))
		}
		if !bytes.Equal(got.Bytes(), want) {
			t.Errorf("with %d terms at once, the bytes are wrong", termsAtOnce)
		}
	}
}

func TestASlowReaderKeepsNoCopyOfALongListOfTerms(t *testing.T) {
	r, h := newReader(t)
	f, _ := h.repeating(4 << 20) // 64 MiB of terms
	inUse := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := inUse()
	err := r.Read(t.Context(), writerFunc(func([]byte) error {
		if grown := inUse() - before; grown > 32<<20 {
			t.Errorf("the reader keeps %d MiB", grown>>20)
		}
		return context.Canceled
	}), f, 1, f.Size-2)
	runtime.KeepAlive(f)
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}
