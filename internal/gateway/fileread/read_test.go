package fileread

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"granary/internal/bundleread"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/cache"
	"granary/internal/must"
	"granary/internal/parallel"
)

const (
	chunkLen   = 60_000
	chunks     = 10
	termMemory = 1 << 20
)

// stored is the bytes of a bundle.
type stored struct {
	body  []byte
	table bundle.Table
}

// hosts is an origin. Its first bundle has the bytes of all files, and the others have lists of terms.
type hosts struct {
	data    []byte
	bundles sync.Map // by generation
	gens    uint64
	delay   time.Duration // of each read
}

func (h *hosts) Drop() {}

func (h *hosts) bundle(ref bundle.Ref) stored {
	b, _ := h.bundles.Load(ref.Gen)
	return b.(stored)
}

func (h *hosts) Table(_ context.Context, ref bundle.Ref) (bundle.Table, error) {
	return h.bundle(ref).table, nil
}

func (h *hosts) Read(_ context.Context, ref bundle.Ref, table bundle.Table, off int, dst [][]byte, done func(bundle.Edges)) error {
	time.Sleep(h.delay)
	body := h.bundle(ref).body
	for _, page := range dst {
		start := must.Get(table.EdgeAt(body, off))
		off += copy(page, body[off:])
		done(bundle.Edges{Start: start, End: must.Get(table.EdgeAt(body, off))})
	}
	return nil
}

func (*hosts) ReadFromStagers(context.Context, bundle.Ref, bundle.Table, int, [][]byte, func(bundle.Edges)) error {
	return bundleread.ErrOnlyOnHosts
}

// store makes a bundle, and returns a term for all of it.
func (h *hosts) store(data []byte) (bundle.Ref, files.Term) {
	var b stored
	var enc xet.Encoder
	for chunk := range slices.Chunk(data, chunkLen) {
		start := len(b.body)
		b.body = enc.Append(b.body, chunk, xet.LZ4)
		b.table = b.table.Append(xet.ChunkHash(chunk), b.body[start:], chunk)
	}
	h.gens++
	h.bundles.Store(h.gens, b)
	return b.table.Ref(h.gens, xet.Hash{}), files.Term{End: uint32(b.table.Chunks()), Size: uint32(len(data))}
}

func newReader(t *testing.T) (*Reader, *hosts) {
	h := &hosts{data: make([]byte, chunks*chunkLen)}
	must.Get(rand.NewChaCha8([32]byte{}).Read(h.data))
	c := remotetest.New(t).Client(t, "gateway-0")
	must.Do(c.Join(t.Context(), storage.Node{Name: "gateway-0", Role: storage.Gateway, URL: "http://gateway", BootID: 1}))
	pages := must.Get(cache.New(cache.Config{Dir: t.TempDir(), Size: cache.MinSize, Cluster: c, Origin: h}))
	stopped := make(chan error)
	go func() { stopped <- pages.Run(t.Context()) }()
	t.Cleanup(func() { must.Do(<-stopped) })
	return New(pages, cache.MinSize, termMemory), h
}

// repeating returns a file whose terms are each two chunks of one bundle and are stored in another, and those terms.
func (h *hosts) repeating(n int) (f files.Located, terms []files.Term) {
	for i := range n {
		first := uint32(i % 7)
		terms = append(terms, files.Term{Start: first, End: first + 2, Size: 2 * chunkLen})
	}
	content, _ := h.store(h.data)
	list, whole := h.store(files.EncodeTerms(terms))
	whole.Bundle = 1
	f.Refs, f.Terms, f.Indirect, f.Size = []bundle.Ref{content, list}, []files.Term{whole}, true, int64(n)*2*chunkLen
	f.Bundles = []xet.Hash{{}, {byte(list.Gen)}}
	return f, terms
}

// at returns a byte of a file that repeating has made.
func (h *hosts) at(offset int64) byte {
	return h.data[offset/(2*chunkLen)%7*chunkLen+offset%(2*chunkLen)]
}

type writerFunc func([]byte) error

func (f writerFunc) Write(p []byte) (int, error) { return len(p), f(p) }

func TestRangeIsRightAcrossThePartsOfALongListOfTerms(t *testing.T) {
	r, h := newReader(t)
	f, terms := h.repeating(12_000)
	marks := must.Get(r.outline(t.Context(), f))
	if len(marks) < 4 {
		t.Fatalf("the list has only %d marks", len(marks))
	}
	var edges []int64
	for _, m := range marks {
		for _, by := range []int64{-3*chunkLen - 5, -1, 0, 1, chunkLen + 5} {
			if edge := m.offset + by; edge >= 0 && edge <= f.Size {
				edges = append(edges, edge)
			}
		}
	}
	for i, from := range edges {
		for _, to := range edges[i+1:] {
			got, want := must.Get(r.Cover(t.Context(), f, from, to)), Layout{f.Refs, terms}.Cover(from, to)
			if !slices.Equal(got.Terms, want.Terms) || got.before != want.before || got.after != want.after {
				t.Errorf("bytes [%d, %d) have the wrong terms", from, to)
			}
			if to-from > 1<<20 {
				continue
			}
			var read bytes.Buffer
			must.Do(r.Read(t.Context(), &read, f, from, to-from))
			right := make([]byte, to-from)
			for i := range right {
				right[i] = h.at(from + int64(i))
			}
			if !bytes.Equal(read.Bytes(), right) {
				t.Errorf("bytes [%d, %d) are wrong", from, to)
			}
		}
	}
}

func heap() (inUse, everAllocated int64) {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc), int64(stats.TotalAlloc)
}

func TestSlowReadersKeepNoLongListsOfTerms(t *testing.T) {
	const readers, terms = 4, 200_000 // 12 MiB of terms in all
	r, h := newReader(t)
	var all []files.Located
	for range readers {
		f, _ := h.repeating(terms)
		all = append(all, f)
	}
	before, _ := heap()
	var stalled, ended sync.WaitGroup
	resume := make(chan struct{})
	for _, f := range all {
		stalled.Add(1)
		ended.Go(func() {
			err := r.Read(t.Context(), writerFunc(func([]byte) error { stalled.Done(); <-resume; return io.ErrClosedPipe }), f, 1, f.Size-2)
			if !errors.Is(err, io.ErrClosedPipe) {
				panic(err)
			}
		})
	}
	stalled.Wait()
	if now, _ := heap(); now-before > termMemory+readers*2*blockLen+2<<20 {
		t.Errorf("the readers and the cache keep %d MiB", (now-before)>>20)
	}
	close(resume)
	ended.Wait()
}

func TestACrowdDecodesAListOfTermsOnce(t *testing.T) {
	r, h := newReader(t)
	f, _ := h.repeating(40_000)
	h.delay = 100 * time.Millisecond // so that the whole crowd arrives while the list is cold
	allocatedBy := func(readers int) int64 {
		r.Drop()
		_, before := heap()
		must.Do(parallel.For(t.Context(), readers, readers, func(ctx context.Context, _ int) error {
			_, err := r.CountTerms(ctx, f, 0, 8)
			return err
		}))
		_, after := heap()
		return after - before
	}
	if one, crowd := allocatedBy(1), allocatedBy(100); crowd > 3*one {
		t.Errorf("one reader allocates %d bytes, and a hundred %d", one, crowd)
	}
}
