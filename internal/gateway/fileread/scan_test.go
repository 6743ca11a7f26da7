package fileread

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/cache"
	"granary/internal/kept"
	"granary/internal/must"
)

const (
	chunkLen = 60_000
	chunks   = 700
)

// hosts is an origin in which every generation has the same bytes.
type hosts struct {
	data, body []byte
	table      bundle.Table
	open       chan struct{} // reads wait until it is closed

	mu    sync.Mutex
	asked map[uint64]int // bytes, by generation
}

func (h *hosts) Drop() {}

func (h *hosts) Table(context.Context, bundle.Ref) (bundle.Table, error) { return h.table, nil }

func (h *hosts) Read(_ context.Context, ref bundle.Ref, _ bundle.Table, off int, dst [][]byte, done func(bundle.Edges)) error {
	h.mu.Lock()
	for _, page := range dst {
		h.asked[ref.Gen] += len(page)
	}
	h.mu.Unlock()
	<-h.open
	for _, page := range dst {
		start := must.Get(h.table.EdgeAt(h.body, off))
		off += copy(page, h.body[off:])
		done(bundle.Edges{Start: start, End: must.Get(h.table.EdgeAt(h.body, off))})
	}
	return nil
}

func (h *hosts) askedOf(from, to uint64) (n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for gen := from; gen < to; gen++ {
		n += h.asked[gen]
	}
	return n
}

// layout is generations [from, to), each without every hundredth chunk, as after edits of scattered rows.
func (h *hosts) layout(from, to uint64) (l Layout, data []byte) {
	for gen := from; gen < to; gen++ {
		for c := uint32(0); c < chunks; c += 100 {
			l.Terms = append(l.Terms, files.Term{Bundle: uint32(len(l.Refs)), Start: c, End: c + 99, Size: 99 * chunkLen})
			data = append(data, h.data[c*chunkLen:(c+99)*chunkLen]...)
		}
		l.Refs = append(l.Refs, h.table.Ref(gen, xet.Hash{}))
	}
	return l, data
}

// newScanner has the smallest cache, ample memory, and no stager.
func newScanner(t *testing.T) (*Scanner, *hosts) {
	h := &hosts{data: make([]byte, chunks*chunkLen), open: make(chan struct{}), asked: map[uint64]int{}}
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
	return NewScanner(New(pages, cache.MinSize), kept.NewClient(c.RPC, c.Roster), c.Roster, 1<<30), h
}

func TestColdScanReadsEachByteOnce(t *testing.T) {
	s, h := newScanner(t)
	close(h.open)
	var scans errgroup.Group
	for i := range uint64(4) {
		scans.Go(func() error {
			var got bytes.Buffer
			l, want := h.layout(1+i, 2+i)
			err := s.Scan(t.Context(), catalog.RepoID(i), &got, l, 1234, l.Size()-5)
			if !bytes.Equal(got.Bytes(), want[1234:len(want)-5]) {
				t.Error("the scan gave wrong bytes")
			}
			return err
		})
	}
	must.Do(scans.Wait())
	if asked := h.askedOf(1, 5); asked > 4*len(h.body) {
		t.Errorf("the hosts were asked for %d bytes of %d", asked, 4*len(h.body))
	}
}

func TestColdScanLeavesRoomAtTheHosts(t *testing.T) {
	s, h := newScanner(t)
	var scans errgroup.Group
	start := func(repo catalog.RepoID, from, to uint64) {
		l, _ := h.layout(from, to)
		scans.Go(func() error { return s.Scan(t.Context(), repo, io.Discard, l, 0, l.Size()) })
		for deadline := time.Now().Add(time.Minute); h.askedOf(from, to) < farLen && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(200 * time.Millisecond) // for it to take all that it may
	}
	start(1, 1, 5)
	start(2, 5, 7)
	first, second := h.askedOf(1, 5), h.askedOf(5, 7)
	if allowance := storage.Shards * perHost; first > allowance/2 || second < farLen || first+second > allowance {
		t.Errorf("two pushes await %d and %d bytes, of an allowance of %d", first, second, allowance)
	}
	close(h.open)
	must.Do(scans.Wait())
}
