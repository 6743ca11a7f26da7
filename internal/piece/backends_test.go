package piece_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/host"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/s3"
	"granary/test/cluster"
)

const capacity = 8 << 20

var allPieces = piece.Range{ToGen: math.MaxUint64}

// site is a place for hosts' folders: a disk, or the same disk behind an S3 server.
type site struct {
	*testing.T
	root string
	s3   *cluster.S3
}

func newSite(t *testing.T, throughS3 bool) site {
	s := site{T: t, root: t.TempDir()}
	must.Do(os.MkdirAll(s.dir("a"), 0o700))
	if throughS3 {
		s.s3 = must.Get(cluster.StartS3(s.root))
		t.Cleanup(s.s3.Close)
	}
	return s
}

func onBothBackends(t *testing.T, test func(site)) {
	t.Run("disk", func(t *testing.T) { test(newSite(t, false)) })
	t.Run("s3", func(t *testing.T) { test(newSite(t, true)) })
}

func (s site) dir(folder string) string { return filepath.Join(s.root, "lab", folder) }

func (s site) open(folder, node string) (host.Store, error) {
	owner := piece.Owner{Cluster: "c", Node: node}
	if s.s3 == nil {
		return piece.OpenFolder(piece.NewFolder(s.dir(folder), owner), capacity)
	}
	return piece.OpenObjects(s.Context(), must.Get(s3.Open(s.s3.Address("lab/"+folder))), owner, capacity)
}

// served is a host, as the leader calls it. Only PUTs come from a stager, which may not replace a piece.
type served struct {
	site
	piece.Client
	stager piece.Client
	store  host.Store
	peer   rpc.Peer
}

func (s site) serve(folder, node string) served {
	return s.serveStore(node, must.Get(s.open(folder, node)))
}

func (s site) serveStore(node string, store host.Store) served {
	mux := http.NewServeMux()
	store.Register(mux)
	secret := rpc.NewSecret()
	server, stager := httptest.NewServer(secret.Identity(node).Guard(mux)), must.Get(secret.Member("stager-0").Client())
	s.Cleanup(server.Close)
	return served{s, piece.Client{RPC: rpc.NewClient(secret, "control-0")}, piece.Client{RPC: stager}, store, rpc.Peer{Name: node, URL: server.URL}}
}

func (h served) send(name piece.Name, declared int, data []byte, end error) error {
	_, err := h.stager.Put(h.Context(), h.peer, piece.Put{Name: name, Len: int64(declared)}, func(w io.Writer) error {
		_, err := w.Write(data)
		return errors.Join(err, end)
	}, nil)
	return err
}

func (h served) put(name piece.Name, data []byte) error { return h.send(name, len(data), data, nil) }

func (h served) get(name piece.Name, off, n int64) ([]byte, error) {
	body, err := h.Get(h.Context(), h.peer, name, off, n)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (h served) list(r piece.Range) (all []piece.Info) {
	for page, err := range piece.Pages(r, func(r piece.Range) (piece.ListPage, error) { return h.List(h.Context(), h.peer, r) }) {
		must.Do(err)
		all = append(all, page.Pieces...)
	}
	return all
}

func (h served) health() rpc.Health { return must.Get(h.Probe(h.Context(), h.peer)) }

func (h served) await(what string, done func(rpc.Health, error) bool) {
	for deadline := time.Now().Add(cluster.Patience); !done(h.Probe(h.Context(), h.peer)); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.Fatal("gave up waiting until", what)
		}
	}
}

func TestAShardIsStoredReadAndDeleted(t *testing.T) {
	onBothBackends(t, func(t site) {
		h, name, data := t.serve("a", "host-0"), piece.Name{Gen: 1}, make([]byte, 3<<20)
		rand.NewChaCha8([32]byte{}).Read(data)
		must.Do(errors.Join(h.put(name, data), h.put(name, data)))
		if err := h.put(name, data[:len(data)-1]); rpc.Status(err) != http.StatusConflict {
			t.Errorf("other bytes under the same name: %v", err)
		}
		if _, err := h.Create(t.Context(), h.peer, piece.Put{Name: piece.Name{Gen: 2}, Len: 5 << 20}, nil); !errors.Is(err, piece.ErrFull) {
			t.Errorf("past the capacity: %v", err)
		}
		for _, r := range [][2]int64{{0, 1}, {5, 2 << 20}, {0, 3 << 20}, {3<<20 - 1, 1}} {
			if got, err := h.get(name, r[0], r[1]); !bytes.Equal(got, data[r[0]:][:r[1]]) {
				t.Errorf("wrong bytes at %v: %v", r, err)
			}
		}
		for _, off := range []int64{3<<20 - 1, 4 << 20} {
			if _, err := h.get(name, off, 2); !errors.Is(err, piece.ErrShort) {
				t.Errorf("at %d: %v", off, err)
			}
		}
		if before, after := h.health(), t.serve("a", "host-0").health(); after.Used != 3<<20 || before.Used != 3<<20 || after.Disk != before.Disk || after.Boot == before.Boot {
			t.Errorf("%+v, and after a restart %+v", before, after)
		}
		must.Do(h.Delete(t.Context(), h.peer, []piece.Name{name, {Gen: 9}}))
		if _, err := h.get(name, 0, 1); !errors.Is(err, piece.ErrNotFound) || h.health().Used != 0 {
			t.Errorf("after deleting: %v, with %d bytes used", err, h.health().Used)
		}
	})
}

func TestAShardThatDidNotEndAsDeclaredIsNotKept(t *testing.T) {
	onBothBackends(t, func(t site) {
		h, data := t.serve("a", "host-0"), make([]byte, 1<<17)
		for i, err := range []error{h.send(piece.Name{Gen: 1}, len(data)+1, data, nil), h.send(piece.Name{Gen: 2}, len(data)-1, data, nil),
			h.send(piece.Name{Gen: 3}, len(data), data, errors.New("the sender gives up"))} {
			if err == nil {
				t.Errorf("PUT %d got a receipt", i)
			}
		}
		h.await("the room is free", func(h rpc.Health, err error) bool { return err == nil && h.Used == 0 })
		if kept := h.list(allPieces); len(kept) > 0 {
			t.Errorf("it kept %v", kept)
		}
	})
}

func TestListingsAndDigestsShowExactlyTheirRange(t *testing.T) {
	onBothBackends(t, func(t site) {
		h, rng := t.serve("a", "host-0"), rand.New(rand.NewPCG(1, 2))
		must.Do(t.serve("a1", "host-1").put(piece.Name{Gen: 5}, []byte("a neighbour's")))
		gens := []uint64{0, 1, 2, 1<<16 - 1, 1 << 16, 1<<16 + 1, 5 << 16, 1 << 40}
		var stored []piece.Info
		for i := range 2 * len(gens) {
			stored = append(stored, piece.Info{Name: piece.Name{Gen: gens[i/2], Index: uint8(i)}, Size: int64(1 + i)})
			must.Do(h.put(stored[i].Name, make([]byte, 1+i)))
		}
		must.Do(os.WriteFile(filepath.Join(t.dir("a"), "pieces-v1", "000000000000", "0000-no-piece"), nil, 0o600))
		for range 20 {
			from := rng.IntN(len(gens))
			r := piece.Range{FromGen: gens[from], ToGen: gens[from+rng.IntN(len(gens)-from)] + rng.Uint64N(2), Limit: rng.IntN(6)}
			want := slices.DeleteFunc(slices.Clone(stored), func(p piece.Info) bool { return p.Name.Gen < r.FromGen || p.Name.Gen >= r.ToGen })
			if got := h.list(r); !slices.Equal(got, want) || must.Get(h.Digests(t.Context(), h.peer, []piece.Range{r})).Sums[0] != piece.DigestOf(want) {
				t.Fatalf("%+v has %v, or its digest is wrong; want %v", r, got, want)
			}
		}
	})
}

func TestAFolderThatIsEmptiedBecomesANewDisk(t *testing.T) {
	onBothBackends(t, func(t site) {
		h := t.serve("a", "host-0")
		must.Do(h.put(piece.Name{Gen: 1}, []byte("lost")))
		before := h.health()
		must.Do(os.RemoveAll(t.dir("a")))
		_ = h.put(piece.Name{Gen: 2}, []byte("this may fail"))
		if after := h.health(); after.Disk == 0 || after.Disk == before.Disk || after.Boot == before.Boot {
			t.Errorf("%+v became %+v", before, after)
		}
	})
}

func TestAnotherHostsFolderIsNotListedOrSwept(t *testing.T) {
	onBothBackends(t, func(t site) {
		h, mine, theirs := t.serve("a", "host-0"), piece.Name{Gen: 1}, piece.Name{Gen: 2}
		must.Do(errors.Join(h.put(mine, []byte("mine")), t.serve("b", "host-1").put(theirs, []byte("theirs"))))
		if _, err := t.open("b", "host-0"); !errors.Is(err, piece.ErrForeign) {
			t.Errorf("opening it: %v", err)
		}
		disk := h.health().Disk
		swap := func() {
			must.Do(errors.Join(os.Rename(t.dir("a"), t.dir("c")), os.Rename(t.dir("b"), t.dir("a")), os.Rename(t.dir("c"), t.dir("b"))))
		}
		swap()
		_, getErr := h.get(mine, 0, 1)
		_, listErr := h.List(t.Context(), h.peer, allPieces)
		for i, err := range []error{getErr, listErr, h.Delete(t.Context(), h.peer, []piece.Name{theirs}), h.put(piece.Name{Gen: 3}, []byte("new"))} {
			if err == nil || errors.Is(err, piece.ErrNotFound) {
				t.Errorf("request %d gave %v", i, err)
			}
		}
		swap()
		must.Get(h.get(mine, 0, 4))
		must.Get(t.serve("b", "host-1").get(theirs, 0, 6))
		if h.health().Disk != disk {
			t.Error("its own folder came back as a new disk")
		}
	})
}

func TestTwoHostsNeverShareOneEmptyPrefix(t *testing.T) {
	s := newSite(t, true)
	for _, folder := range []string{"a", "b", "c", "d", "e"} {
		var opened atomic.Int32
		var both sync.WaitGroup
		for _, node := range []string{"host-0", "host-1"} {
			both.Go(func() {
				if _, err := s.open(folder, node); err == nil {
					opened.Add(1)
				}
			})
		}
		both.Wait()
		if opened.Load() == 2 {
			t.Fatal("both took it")
		}
	}
}

func TestAHostWhoseServiceHasFailedAGETPassesNoProbe(t *testing.T) {
	s := newSite(t, true)
	h, name := s.serve("a", "host-0"), piece.Name{Gen: 1}
	must.Do(h.put(name, []byte("safe")))
	s.s3.Kill()
	if _, err := h.get(name, 0, 4); err == nil {
		t.Fatal("a GET succeeded")
	}
	if _, err := h.Probe(t.Context(), h.peer); err == nil {
		t.Error("the host passes a probe, and would be blamed for the GET")
	}
	must.Do(s.s3.Restart())
	h.health()
}

// losesAnswers is a service whose PUTs of shards take effect and then fail.
type losesAnswers struct{ piece.Objects }

func (l losesAnswers) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	err := l.Objects.Put(ctx, key, size, body)
	if size > 1 {
		return errors.Join(err, io.ErrUnexpectedEOF)
	}
	return err
}

func TestAShardWhoseAnswerWasLostIsCounted(t *testing.T) {
	s := newSite(t, true)
	objects := losesAnswers{must.Get(s3.Open(s.s3.Address("lab/a")))}
	h := s.serveStore("host-0", must.Get(piece.OpenObjects(t.Context(), objects, piece.Owner{Cluster: "c", Node: "host-0"}, capacity)))
	for gen := range uint64(2) {
		if h.put(piece.Name{Gen: gen + 1}, make([]byte, 50_000)) == nil {
			t.Fatal("a PUT with no answer got a receipt")
		}
	}
	must.Do(h.put(piece.Name{Gen: 1}, make([]byte, 50_000)))
	go h.store.WatchDisk(t.Context(), time.Hour)
	want := s.serve("a", "host-0").health().Used
	h.await("both shards are counted once", func(h rpc.Health, _ error) bool { return h.Used == want })
}

func TestAHostRemovesWhatItsInterruptedCheckLeft(t *testing.T) {
	s := newSite(t, true)
	must.Do(s.serve("a", "host-0").put(piece.Name{Gen: 1}, []byte("safe")))
	left := filepath.Join(s.dir("a"), "pieces-v1", "check")
	must.Do(os.WriteFile(left, []byte("x"), 0o600))
	h := s.serve("a", "host-0")
	go h.store.WatchDisk(t.Context(), time.Hour)
	h.await("the object is gone", func(rpc.Health, error) bool {
		_, err := os.Stat(left)
		return os.IsNotExist(err)
	})
}

func TestAFailingServiceIsNeverTakenForALoss(t *testing.T) {
	s := newSite(t, true)
	h, name := s.serve("a", "host-0"), piece.Name{Gen: 1}
	go h.store.WatchDisk(t.Context(), time.Second)
	must.Do(h.put(name, []byte("safe")))
	before, bucket := h.health(), s.dir("")
	for fault, cause := range map[string]func() error{
		"it is down":         func() error { s.s3.Kill(); return nil },
		"it refuses the key": func() error { return s.s3.Restart("--secret", "another") },
		"the bucket is gone": func() error { return os.Rename(bucket, bucket+"-away") },
	} {
		must.Do(cause())
		if _, err := h.get(name, 0, 4); err == nil || errors.Is(err, piece.ErrNotFound) {
			t.Errorf("%s, and a GET gives %v", fault, err)
		}
		if _, err := h.List(t.Context(), h.peer, allPieces); err == nil {
			t.Errorf("%s, and a listing succeeds", fault)
		}
		h.await("the host is down", func(_ rpc.Health, err error) bool { return err != nil })
		_ = os.Rename(bucket+"-away", bucket) // only one fault has moved it
		must.Do(s.s3.Restart())
	}
	must.Do(s.s3.Restart("--readonly"))
	if h.put(piece.Name{Gen: 2}, []byte("refused")) == nil {
		t.Error("a refused write got a receipt")
	}
	h.await("the host is unwritable", func(h rpc.Health, _ error) bool { return h.Unwritable != "" })
	must.Get(h.get(name, 0, 4))
	must.Do(s.s3.Restart())
	h.await("the host is as before", func(h rpc.Health, _ error) bool { return h == before })
}
