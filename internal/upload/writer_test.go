package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
)

type stager struct {
	*piece.Store
	node  storage.Node
	fault atomic.Pointer[func(*http.Request)]
}

func (s *stager) set(fault func(*http.Request)) { s.fault.Store(&fault) }

type rig struct {
	*testing.T
	*Writer
	control *remotetest.Control
	all     []*stager
}

func newRig(t *testing.T, capacity int64) *rig { return newRigOf(t, capacity, 5) }

func newRigOf(t *testing.T, capacity int64, stagers int) *rig {
	r := &rig{T: t, control: remotetest.New(t)}
	c := r.control.Client(t, "gateway-0")
	for i := range stagers {
		s, mux := &stager{Store: must.Get(piece.Open(t.TempDir(), capacity))}, http.NewServeMux()
		s.Register(mux)
		s.Fetch = piece.Client{RPC: r.control.Client(t, fmt.Sprint("stager-", i)).RPC}.FetcherFor(c.Roster)
		s.set(func(*http.Request) {})
		peer := r.control.Serve(t, fmt.Sprint("stager-", i), http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			(*s.fault.Load())(req)
			mux.ServeHTTP(w, req)
		}))
		node := storage.Node{Name: peer.Name, URL: peer.URL, Role: storage.Stager, BootID: must.Get(s.Health()).Boot}
		s.node = must.Get(remote.Do(t.Context(), c, storage.AddNodes{Nodes: []storage.Node{node}}))[0]
		r.all = append(r.all, s)
	}
	must.Do(c.Join(t.Context(), storage.Node{Name: "gateway-0", Role: storage.Gateway, URL: "http://gateway", BootID: 1}))
	r.Writer = New(c, 0)
	return r
}

func randomBundle(seed uint64, chunks int) (body []byte, hash xet.Hash) {
	var tree xet.Tree
	var enc xet.Encoder
	rng := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	for range chunks {
		chunk := make([]byte, 50_000)
		_, _ = rng.Read(chunk[:25_000])
		tree.Add(xet.ChunkHash(chunk), len(chunk))
		body = enc.Append(body, chunk, xet.LZ4)
	}
	return body, tree.BundleHash()
}

func (r *rig) put(flow Flow, body []byte, hash xet.Hash) (bundle.Ref, error) {
	return r.Put(r.Context(), Upload{Flow: flow, Hash: hash, Len: int64(len(body)), Body: bytes.NewReader(body)})
}

// copies reads each copy that the catalog counts, and checks it against body.
func (r *rig) copies(ref bundle.Ref, body []byte) (stagers []*stager) {
	r.Helper()
	r.control.View(func(v *catalog.View) {
		g, _ := storage.GenerationByID(v, ref.Gen)
		for _, p := range g.Copies {
			s := r.all[p.Node-1]
			f := must.Get(s.Open(piece.Name{Gen: ref.Gen, Attempt: p.Attempt, Index: piece.Copy}))
			stored := must.Get(io.ReadAll(f))
			f.Close()
			if _, err := bundle.ParseTable(ref, stored[ref.BodyLen:]); err != nil || !bytes.Equal(stored[:ref.BodyLen], body) {
				r.Errorf("the copy on %s differs: %v", s.node.Name, err)
			}
			if storage.NodeByID(v, p.Node).Counts(p) {
				stagers = append(stagers, s)
			}
		}
	})
	if len(stagers) < storage.Copies {
		r.Errorf("%d copies count", len(stagers))
	}
	return stagers
}

func (r *rig) used() (sum int64) {
	for _, s := range r.all {
		sum += must.Get(s.Health()).Used
	}
	return sum
}

func (r *rig) until(what string, ok func() bool) {
	r.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("still waiting until ", what)
		}
	}
}

func TestFirstGenerationWinsAndFooterIsDropped(t *testing.T) {
	r := newRig(t, 0)
	body, hash := randomBundle(1, 100)
	first := must.Get(r.put(Flow{}, append(slices.Clone(body), "XETBLOB and the rest of a footer"...), hash))
	r.copies(first, body)
	if again := must.Get(r.put(Flow{}, body, hash)); again != first {
		t.Errorf("the second upload made %+v", again)
	}
}

func TestBadBundleLeavesNothing(t *testing.T) {
	r := newRig(t, 0)
	body, hash := randomBundle(1, 100)
	flipped := slices.Clone(body)
	flipped[len(body)/2] ^= 1
	for name, bad := range map[string][]byte{"empty": nil, "short": body[:5], "cut": body[:len(body)-1], "flipped": flipped,
		"trailing": append(slices.Clone(body), 1, 2, 3), "only a footer": []byte("XETBLOB.")} {
		if _, err := r.put(Flow{}, bad, hash); !errors.Is(err, xet.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if _, err := r.Put(t.Context(), Upload{Hash: hash, Len: int64(len(body)), Body: bytes.NewReader(body[:2<<20])}); err == nil {
		t.Error("an upload that broke off succeeded")
	}
	r.until("the room is free", func() bool { return r.used() == 0 })
	if meta := must.Get(remote.Read(t.Context(), r.cluster, catalog.GetMeta{})); meta.Bundles != 0 || r.memory.lent != 0 {
		t.Errorf("%d bundles recorded, %d bytes of memory held", meta.Bundles, r.memory.lent)
	}
}

// stuck is a request body that stops part-way for as long as the test lasts.
type stuck struct {
	io.ReadCloser
	ctx  context.Context
	read int
}

func (s *stuck) Read(p []byte) (int, error) {
	if s.read > 100_000 {
		<-s.ctx.Done()
		return 0, s.ctx.Err()
	}
	n, err := s.ReadCloser.Read(p)
	s.read += n
	return n, err
}

func TestTwoBadStagersAreRoutedRound(t *testing.T) {
	for _, name := range []string{"dead", "silent", "stuck part-way"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 0)
			fault := map[string]func(*http.Request){
				"dead":           func(*http.Request) { panic(http.ErrAbortHandler) },
				"silent":         func(*http.Request) { <-t.Context().Done() },
				"stuck part-way": func(req *http.Request) { req.Body = &stuck{ReadCloser: req.Body, ctx: t.Context()} },
			}[name]
			r.all[1].set(fault)
			r.all[3].set(fault)
			for seed := range uint64(4) {
				clear(r.stagers.shunned)
				for seed%2 == 1 && r.stagers.budget.Spend() { // no early spare is left
				}
				body, hash := randomBundle(seed, 60)
				r.copies(must.Get(r.put(Flow{}, body, hash)), body)
			}
		})
	}
}

func TestRestageReplacesLostCopies(t *testing.T) {
	r := newRig(t, 0)
	body, hash := randomBundle(1, 10)
	tables := make(chan bundle.Table, 1)
	ref := must.Get(r.Put(t.Context(), Upload{Hash: hash, Len: int64(len(body)), Body: bytes.NewReader(body),
		Checked: func(_ context.Context, b Verified) { tables <- b.Table }}))
	table := <-tables
	must.Get(remote.Do(t.Context(), r.cluster, storage.NodesLost{IDs: []catalog.NodeID{r.copies(ref, body)[0].node.ID}}))
	must.Do(r.cluster.Refresh(t.Context()))

	if err := r.Restage(t.Context(), Flow{}, ref, table, func(b []byte) error { clear(b); return nil }); !errors.Is(err, bundle.ErrCorrupt) {
		t.Errorf("restaging wrong bytes gave %v", err)
	}
	must.Do(r.Restage(t.Context(), Flow{}, ref, table, func(b []byte) error { copy(b, body); return nil }))
	r.copies(ref, body)
}

func TestFullStagingHoldsUploadsAndLetsSmallOnesPass(t *testing.T) {
	const capacity = 3 << 20
	r := newRig(t, capacity)
	refs := make(chan bundle.Ref, 20)
	var wg sync.WaitGroup
	for seed := range uint64(cap(refs)) {
		wg.Go(func() {
			body, hash := randomBundle(seed, 60)
			ref := must.Get(r.put(Flow{1, 1}, body, hash))
			r.copies(ref, body)
			refs <- ref
		})
	}
	r.until("the big upload is held", func() bool { return len(refs) > 0 && r.line.stalled(Flow{1, 1}) })
	body, hash := randomBundle(99, 1)
	r.copies(must.Get(r.put(Flow{1, 2}, body, hash)), body)
	if len(refs) != 1 {
		t.Errorf("%d big bundles fit where one should", len(refs))
	}

	for range cap(refs) {
		ref := <-refs
		for _, s := range r.all {
			if used := must.Get(s.Health()).Used; used > capacity {
				t.Errorf("%s holds %d bytes", s.node.Name, used)
			}
			must.Do(s.Delete(piece.Name{Gen: ref.Gen, Attempt: ref.Gen, Index: piece.Copy}))
		}
	}
	wg.Wait()
}

func TestLineSharesRoomByUser(t *testing.T) {
	l := new(line)
	for range 30 {
		for repo := range catalog.RepoID(3) {
			l.join(Flow{1, repo}, 100)
		}
	}
	for range 30 {
		l.join(Flow{2, 9}, 100)
	}
	late := 0
	for _, ticket := range l.tickets[:40] {
		if ticket.lane.User == 2 {
			late++
		}
	}
	if late < 18 || late > 22 {
		t.Fatalf("the user who came late, with one repository against three, has %d of the first 40 turns", late)
	}
}

func TestABufferIsNotReusedWhileItIsRead(t *testing.T) {
	r, reading, done := newRig(t, 1<<30), make(chan []byte, 1), make(chan struct{})
	defer close(done)
	body, hash := randomBundle(1, 2)
	must.Get(r.Put(t.Context(), Upload{Hash: hash, Len: int64(len(body)), Body: bytes.NewReader(body),
		Checked: func(_ context.Context, b Verified) {
			reading <- b.Body
			<-done
		}}))
	held := <-reading
	for seed := range uint64(3) {
		other, hash := randomBundle(2+seed, 2)
		must.Get(r.put(Flow{}, other, hash))
		if !bytes.Equal(held, body) {
			t.Fatal("a later upload changed the bytes under their reader")
		}
	}
}

func TestOneFlowLeavesMemoryForOthers(t *testing.T) {
	m := newMemory(9 * 32 << 20)
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	var lent [][]byte
	for buf, err := m.acquire(gone, Flow{}, 32<<20); err == nil; buf, err = m.acquire(gone, Flow{}, 32<<20) {
		lent = append(lent, buf)
	}
	if len(lent) != 6 {
		t.Fatalf("one flow got %d of 9 buffers", len(lent))
	}
	m.release(Flow{User: 2}, must.Get(m.acquire(gone, Flow{User: 2}, largestBuffer)))
	for _, buf := range lent {
		m.release(Flow{}, buf)
	}
	for range 2 {
		must.Get(m.acquire(gone, Flow{}, largestBuffer))
	}
	if m.mapped > m.budget {
		t.Fatalf("%d bytes are mapped", m.mapped)
	}
}

func TestDroppedBodyHasMemoryKeptForItsResend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &Writer{memory: newMemory(1 << 20)}
		other := must.Get(w.memory.acquire(t.Context(), Flow{User: 2}, 1<<20))
		time.AfterFunc(15*time.Minute, func() { w.memory.release(Flow{User: 2}, other) })
		body := bytes.NewReader(make([]byte, 1<<20))
		u := Upload{Len: body.Size(), Body: body, Received: func() {}}
		ctx, waited, cancel := withPatience(t.Context(), MaxWait)
		defer cancel()
		for _, claimed := range []bool{true, false} {
			if _, err := w.admit(ctx, u, waited); !errors.Is(err, ErrResend) || body.Len() != 0 {
				t.Fatalf("got %v with %d bytes unread", err, body.Len())
			}
			if claimed {
				buf := must.Get(w.admit(ctx, u, waited))
				time.AfterFunc(time.Minute, func() { w.memory.release(Flow{}, buf) })
				must.Get(body.Seek(0, io.SeekStart))
			}
		}
		must.Get(w.memory.acquire(t.Context(), Flow{User: 2}, 1<<20)) // an unclaimed buffer comes back
	})
}

func FuzzReceive(f *testing.F) {
	body, hash := randomBundle(1, 2)
	f.Add(body)
	f.Add([]byte("XETBLOB."))
	f.Fuzz(func(t *testing.T, in []byte) {
		src := newIncoming(make([]byte, len(in)))
		if err := src.receive(bytes.NewReader(in), hash); err == nil {
			must.Do(src.table.Check(0, 2, src.body()))
		} else if !errors.Is(err, xet.ErrMalformed) {
			t.Fatal(err)
		}
	})
}
