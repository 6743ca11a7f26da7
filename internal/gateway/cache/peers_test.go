package cache

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"granary/internal/bundleread"
	"granary/internal/format/bundle"
	"granary/internal/must"
)

func (r *rig) joinMany(n int, size int64) (nodes []*node) {
	for range n {
		nodes = append(nodes, r.join(size))
	}
	return nodes
}

func stampede(nodes []*node, all ...stored) {
	var readers sync.WaitGroup
	for _, n := range nodes {
		for range 4 {
			readers.Go(func() { n.pull(all...) })
		}
	}
	readers.Wait()
}

func (r *rig) wantSent(want int64) {
	r.Helper()
	if got := r.sent.Load(); got != want {
		r.Fatalf("the origin sent %d bytes, not %d", got, want)
	}
}

func TestOriginSendsOnceForAllGateways(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(4, 256*mib)
	all, total := r.storeMany(8, 3*PageLen+1)
	stampede(nodes, all...)
	r.wantSent(total)
	for _, n := range nodes {
		if !bytes.Equal(must.Get(n.Cache.Table(r.ctx, all[0].ref)), all[0].table) {
			t.Fatal("wrong table")
		}
	}
}

func TestLargeBundleIsSharedOutAndSentOnce(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(3, 256*mib)
	cold, warmed := r.store(5*pagesPerShare*PageLen+1), r.store(3*pagesPerShare*PageLen)
	stampede(nodes, cold)
	for _, n := range nodes {
		if n.Stats().FromOrigin >= int64(len(cold.body)) {
			t.Fatalf("%s owns the whole bundle", n.self.Name)
		}
	}
	must.Do(nodes[0].Warm(r.ctx, warmed.ref, 0, len(warmed.body)))
	r.wantSent(int64(len(cold.body) + len(warmed.body)))
	stampede(nodes, warmed)
	r.wantSent(int64(len(cold.body) + len(warmed.body)))
}

func TestSlowOriginIsNotAStalledOwner(t *testing.T) {
	r := newRig(t)
	r.silence = 6 * time.Second
	nodes := r.joinMany(2, 256*mib)
	s := r.ownedBy(nodes[0], PageLen)
	r.onPage(func(context.Context, int64) error { time.Sleep(r.silence + time.Second); return nil })
	stampede(nodes, s)
	r.wantSent(PageLen)
}

// spoiler passes on the first bytes of a response, and then misbehaves.
type spoiler struct {
	http.ResponseWriter
	good  int
	spoil func(b []byte) []byte
}

func (s *spoiler) Unwrap() http.ResponseWriter { return s.ResponseWriter }

func (s *spoiler) Write(b []byte) (int, error) {
	s.good -= len(b)
	if s.good < 0 && len(b) > recordLen {
		b = s.spoil(bytes.Clone(b))
	}
	return s.ResponseWriter.Write(b)
}

func TestFailingOwnerPassesToTheNext(t *testing.T) {
	for name, spoil := range map[string]func(*http.Request, []byte) []byte{
		"dies":   func(*http.Request, []byte) []byte { panic(http.ErrAbortHandler) },
		"stalls": func(r *http.Request, b []byte) []byte { <-r.Context().Done(); return b },
		"flips":  func(_ *http.Request, b []byte) []byte { b[100] ^= 4; return b },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.silence = 6 * time.Second
			nodes := r.joinMany(4, 256*mib)
			s := r.ownedBy(nodes[0], 6*PageLen)
			nodes[0].pull(s)
			fault := func(w http.ResponseWriter, req *http.Request) http.ResponseWriter {
				return &spoiler{w, 2*PageLen + 1000, func(b []byte) []byte { return spoil(req, b) }}
			}
			nodes[0].fault.Store(&fault)
			r.sent.Store(0)
			stampede(nodes[1:], s)
			if got := r.sent.Load(); got > 6*PageLen {
				t.Fatalf("the origin sent %d bytes, more than one copy", got)
			}
			nodes[0].fault.Store(nil)
			r.await("the owner is trusted again", func() bool {
				above, _ := nodes[1].peers.ranked(shareOf(s.ref, 0))
				return len(above) > 0 && above[0].Name == nodes[0].self.Name
			})
		})
	}
}

func TestDeadOwnerStillInTheRoster(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(4, 256*mib)
	s := r.ownedBy(nodes[0], 4*PageLen)
	nodes[0].halt()
	stampede(nodes[1:], s)
	r.wantSent(4 * PageLen)
}

func TestSurvivorsKeepWhatADeadOwnerHad(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(4, 60*mib) // each has room for about 70 of the 96 pages
	all, total := r.storeMany(96, PageLen)
	for _, n := range nodes {
		n.pullSlowly(all...)
	}
	nodes[0].halt()
	nodes[1].pullSlowly(all...)
	r.wantSent(total)
}

func TestSuccessorAsksThoseWhoBorrowed(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(4, 256*mib)
	all, total := r.storeMany(32, PageLen)
	nodes[1].pull(all...)
	nodes[0].halt()
	nodes[2].pull(all...)
	r.wantSent(total)
}

func TestNewGatewayTakesOverFromThePreviousOwners(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(2, 256*mib)
	all, total := r.storeMany(16, PageLen)
	nodes[0].pull(all...)
	r.join(256 * mib).pull(all...)
	r.wantSent(total)
}

func TestOwnersAreEvenAndStable(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(4, MinSize)
	owners := func() map[uint64]int {
		of := map[uint64]int{}
		for gen := range uint64(5000) {
			for i, n := range nodes {
				if n.peers.owns(share{gen / 7, int(gen % 7)}) {
					of[gen] += i + 1
				}
			}
		}
		return of
	}
	before := owners()
	nodes = append(nodes, r.join(MinSize))
	shares := map[int]int{}
	for gen, owner := range owners() {
		shares[owner]++
		if owner != before[gen] && owner != 5 {
			t.Fatalf("share %d moved from %d to %d", gen, before[gen], owner)
		}
	}
	for owner, share := range shares {
		if share < 900 || share > 1100 {
			t.Fatalf("gateway %d owns %d of 5000", owner, share)
		}
	}
}

func TestWarmLoadsTheOwnerAlone(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(2, 256*mib)
	s := r.ownedBy(nodes[0], 4*PageLen)
	must.Do(nodes[1].Warm(r.ctx, s.ref, 0, len(s.body)))
	if owner, other := nodes[0].Stats(), nodes[1].Stats(); owner.FromOrigin != s.ref.Len() || other.Memory != 0 {
		t.Fatalf("the owner has %+v and the other %+v", owner, other)
	}
}

func TestGoneCrossesGateways(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(2, MinSize)
	s := r.ownedBy(nodes[0], PageLen)
	r.bundles.Clear()
	if err := nodes[1].readRange(r.ctx, s, 0, 1); !errors.Is(err, bundleread.ErrGone) {
		t.Fatalf("got %v", err)
	}
}

func FuzzReadPage(f *testing.F) {
	frame := []byte("page")
	table := bundle.Table(nil).Append([32]byte{}, frame, frame)
	f.Add(append([]byte{12: 4, 23: 0}, frame...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		p := &page{data: make([]byte, len(frame))}
		edges, err := readPage(bytes.NewReader(stream), p.data, func(uint32) {})
		if err == nil && edges.Start == 0 && (pageCheck{table: table}).run(p, edges) == nil && !bytes.Equal(p.data, frame) {
			t.Fatal("a wrong page was accepted")
		}
	})
}
