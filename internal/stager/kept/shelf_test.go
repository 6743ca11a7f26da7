package kept

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// Every bundle here has four pages of body, and the store has room for four and a half bundles.
const (
	bodyLen   = 4 * PageLen
	tableLen  = 100
	capacity  = 18 * PageLen
	uploadLen = bodyLen + tableLen
)

type rig struct {
	*Client
	t       *testing.T
	dir     string
	store   *piece.Store
	shelf   *Shelf
	handler atomic.Pointer[http.ServeMux]
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r, control := &rig{t: t, dir: t.TempDir()}, remotetest.New(t)
	r.restart()
	peer := control.Serve(t, "stager-0", http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) { r.handler.Load().ServeHTTP(w, req) }))
	roster := remote.NewRoster([]remote.Member{{Node: storage.Node{ID: 1, Name: peer.Name, URL: peer.URL, Role: storage.Stager}, Up: true}}, 0)
	r.Client = NewClient(control.Client(t, "gateway-0").RPC, func() *remote.Roster { return roster })
	r.slack = time.Minute
	return r
}

// restart opens the folder anew. The stager keeps the generations below 100.
func (r *rig) restart() {
	r.store = must.Get(piece.Open(r.dir, capacity))
	r.shelf = NewShelf(r.store, func(gen uint64) bool { return gen < 100 })
	r.shelf.policy.large = uploadLen
	mux := http.NewServeMux()
	r.shelf.Register(mux)
	r.handler.Store(mux)
}

func refOf(gen uint64) bundle.Ref { return bundle.Ref{Gen: gen, BodyLen: bodyLen, TableLen: tableLen} }

func stored(gen uint64) []byte {
	b := make([]byte, uploadLen)
	must.Get(rand.NewChaCha8([32]byte{byte(gen)}).Read(b))
	return b
}

func pages(from, to int) Pages { return Pages{}.With(from*PageLen, to*PageLen) }

// stage checks, once the last byte is written, that the folder is within its capacity.
func (r *rig) stage(gen uint64) {
	must.Get(r.store.Put(piece.Put{Name: piece.CopyName(gen, gen), Len: uploadLen}, bytes.NewReader(stored(gen))))
	if size := r.folderSize(); size > capacity {
		r.t.Fatalf("the folder holds %d bytes, over its capacity of %d", size, capacity)
	}
}

func (r *rig) folderSize() (size int64) {
	must.Do(filepath.Walk(r.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			size += onDisk(info)
		}
		return err
	}))
	return size
}

func (r *rig) place(gens ...uint64) {
	for _, gen := range gens {
		r.stage(gen)
		must.Do(r.store.Delete(piece.CopyName(gen, gen)))
	}
}

func (r *rig) want(gens ...uint64) {
	for _, gen := range gens {
		r.Advise(r.t.Context(), []Advice{{Gen: gen, Wanted: AllPages}})
	}
}

func (r *rig) fill(gen uint64, from, to int) {
	r.Fill(r.t.Context(), refOf(gen), stored(gen)[bodyLen:], from*PageLen, stored(gen)[from*PageLen:to*PageLen])
}

func (r *rig) read(gen uint64, off, end int) error {
	return r.Read(r.t.Context(), refOf(gen), off, end-off, func(stream io.Reader) error {
		got, err := io.ReadAll(stream)
		if err == nil && !bytes.Equal(got, stored(gen)[off:end]) {
			r.t.Errorf("bytes %d to %d of generation %d are wrong", off, end, gen)
		}
		return err
	})
}

func (r *rig) expect(gens ...uint64) {
	r.t.Helper()
	if got := slices.Sorted(slices.Values(r.shelf.Generations())); !slices.Equal(got, gens) {
		r.t.Fatalf("the shelf has generations %v, want %v", got, gens)
	}
}

func TestCopiesAreNoPiecesAndSurviveARestart(t *testing.T) {
	r := newRig(t)
	r.place(1, 100)
	r.fill(2, 1, 3)
	for range 2 {
		r.expect(1, 2)
		if h := must.Get(r.store.Health()); h.Used != 0 || h.Capacity != capacity || len(must.Get(r.store.List(piece.Range{ToGen: 1000})).Pieces) > 0 {
			t.Errorf("the store counts or lists kept copies: %+v", h)
		}
		must.Do(errors.Join(r.read(1, 0, uploadLen), r.read(2, PageLen+1, 3*PageLen), r.read(2, bodyLen, uploadLen)))
		if got := r.PagesOf(t.Context(), refOf(2)); got != pages(1, 3) || !errors.Is(r.read(2, PageLen, 3*PageLen+1), ErrMiss) {
			t.Errorf("a copy with holes claims the pages %b", got)
		}
		must.Do(r.store.Delete(piece.CopyName(1, 1))) // as a sweep that comes late would
		r.restart()
	}
	must.Do(r.shelf.Drop())
	r.restart()
	r.expect()
}

func TestARunsPacksStayWhileTheyAreReadAndGiveWayToItsBases(t *testing.T) {
	r := newRig(t)
	for gen := uint64(100); gen < 103; gen++ {
		r.shelf.Retain(gen)
		r.place(gen)
	}
	r.expect(100, 101, 102)
	r.shelf.Renew(100)
	r.fill(1, 0, 4)
	r.fill(2, 0, 4)
	r.expect(1, 2, 100, 102)
	must.Do(r.shelf.Advise([]Advice{{Gen: 1, Wanted: AllPages, Base: true}, {Gen: 2, Wanted: AllPages, Base: true}}))
	r.shelf.Renew(102)
	r.fill(3, 0, 4)
	r.expect(1, 2, 3, 102)
}

func TestFolderWhoseHolesWereFilledIsTrimmedAtTheStart(t *testing.T) {
	r := newRig(t)
	for gen := uint64(1); gen <= 8; gen++ {
		r.fill(gen, 0, 1)
	}
	copied := t.TempDir()
	// os.CopyFS lets the kernel do the copying, which keeps the holes on some file systems.
	must.Do(fs.WalkDir(os.DirFS(r.dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(copied, name), 0o700)
		}
		return os.WriteFile(filepath.Join(copied, name), must.Get(os.ReadFile(filepath.Join(r.dir, name))), 0o600)
	}))
	r.dir = copied
	if r.folderSize() <= capacity {
		t.Fatal("the copy kept the holes, so there is nothing to trim")
	}
	r.restart()
	if r.folderSize() > capacity {
		t.Errorf("the folder holds %d bytes, over its capacity of %d", r.folderSize(), capacity)
	}
}

func TestUploadsTakeSparePagesThenOneOffsThenWantedCopies(t *testing.T) {
	r := newRig(t)
	r.place(1, 2, 3, 4)
	r.want(2, 1)
	r.Advise(t.Context(), []Advice{{Gen: 3, Wanted: pages(3, 5), Spare: pages(0, 3)}})
	must.Do(errors.Join(r.read(2, 0, uploadLen), r.read(4, 0, uploadLen))) // reads change no rank

	r.stage(101)
	r.expect(1, 2, 3, 4)
	if r.PagesOf(t.Context(), refOf(3)) != pages(3, 4) {
		t.Error("the spare pages are still there")
	}
	must.Do(r.read(3, 3*PageLen, uploadLen))
	r.stage(102)
	r.expect(1, 2, 3)
	r.stage(103)
	r.expect(1, 3)
}

func TestFillsDisplaceNoCopyThatPushesBuildOn(t *testing.T) {
	r := newRig(t)
	r.place(1, 2, 3, 4)
	r.want(1, 2, 3)
	r.fill(5, 0, 4)
	r.expect(1, 2, 3, 5)
	r.want(5)
	r.fill(6, 0, 4)
	r.expect(1, 2, 3, 5)

	r.shelf.mu.Lock()
	r.shelf.policy.copies[1].used = time.Now().Add(-2 * staleAfter)
	r.shelf.mu.Unlock()
	r.fill(6, 0, 4)
	r.expect(2, 3, 5, 6)
}

func TestACopyIsWantedBeforeItIsPlaced(t *testing.T) {
	r := newRig(t)
	r.want(1, 4)
	r.place(1, 2, 3, 4, 5)
	r.expect(1, 2, 4, 5)
	must.Do(errors.Join(r.read(1, 0, uploadLen), r.read(4, 0, uploadLen)))
}

func TestASurgeDisplacesItsOwnBundlesBeforeEarlierOnes(t *testing.T) {
	r := newRig(t)
	r.place(1, 2, 3, 4, 5, 6, 7, 8) // in so small a store, one upload is a surge
	r.expect(1, 2, 3, 8)

	p, now := r.shelf.policy, time.Now()
	if e, _ := p.victim(now, true, false); e.gen != 1 {
		t.Errorf("with no surge, generation %d goes first", e.gen)
	}
	if e, _ := p.victim(now.Add(2*staleAfter), true, true); e.gen != 1 {
		t.Errorf("of stale copies, generation %d goes first", e.gen)
	}
}

func TestASurgeTakesTheLatestPackLast(t *testing.T) {
	p, now := newPolicy(), time.Now()
	for gen, size := range []int64{1 << 20, 64 << 20, 1 << 20, 64 << 20, 1 << 20} {
		p.resize(p.add(uint64(gen), now), size)
	}
	for _, want := range []uint64{3, 1, 0, 2, 4} {
		e, _ := p.victim(now, true, true)
		if e.gen != want {
			t.Fatalf("generation %d goes before %d", e.gen, want)
		}
		p.remove(e)
	}
}

func TestAnUploadsHeadroomDisplacesNothing(t *testing.T) {
	r := newRig(t)
	r.place(1, 2, 3)
	const headroom = 8 * PageLen
	put := piece.Put{Name: piece.CopyName(101, 101), Len: uploadLen + headroom, AtMost: true, Headroom: headroom}
	must.Get(r.store.Put(put, bytes.NewReader(stored(101))))
	r.expect(1, 2, 3)
	r.stage(102)
	r.expect(1, 2)
}

func TestACompactedBundleTakesItsOldGenerationsRankAndRoom(t *testing.T) {
	r := newRig(t)
	r.place(1, 2, 3)
	must.Do(r.shelf.Advise([]Advice{{Gen: 1, Wanted: AllPages}, {Gen: 2, Wanted: AllPages}, {Gen: 3, Wanted: AllPages}}))
	r.place(4)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) { // a loaded keeper may be passed over
		r.Replace(t.Context(), refOf(3), refOf(4))
		r.shelf.mu.Lock()
		told := r.shelf.policy.proven.Len() == 4
		r.shelf.mu.Unlock()
		if told || time.Now().After(deadline) {
			break
		}
	}
	r.place(5, 6)
	r.expect(1, 2, 4, 6)
	if got := r.shelf.pagesOf(4, bodyLen); got != pages(0, 4) {
		t.Errorf("the new generation has the pages %b", got)
	}
}

func TestASurgeThatReturnsTakesTheSameCopies(t *testing.T) {
	r := newRig(t)
	r.place(1, 2, 3, 4)
	r.want(1, 2, 3, 4)
	for range 3 {
		r.place(101)
		r.expect(2, 3, 4)
		r.fill(1, 0, 4)
		r.want(1)
	}
}

func TestKeeperThatFailsIsPassedOverUntilItAnswers(t *testing.T) {
	r := newRig(t)
	r.slack = 0
	r.place(1)
	var reads atomic.Int64
	silent := http.NewServeMux()
	silent.HandleFunc("GET /", func(_ http.ResponseWriter, req *http.Request) {
		reads.Add(1)
		<-req.Context().Done()
	})
	silent.HandleFunc("POST /", func(w http.ResponseWriter, _ *http.Request) { rpc.WriteError(w, errors.New("not yet")) })
	working := r.handler.Swap(silent)
	for range 20 {
		if r.read(1, 0, uploadLen) == nil {
			t.Fatal("a silent keeper gave bytes")
		}
	}
	if reads.Load() > 1 {
		t.Errorf("%d reads waited for a silent keeper", reads.Load())
	}
	r.handler.Store(working)
	for deadline := time.Now().Add(time.Minute); r.read(1, 0, uploadLen) != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the keeper was never asked again")
		}
	}
}

func TestOnlyACopyWithNoHolesIsReadWhole(t *testing.T) {
	r := newRig(t)
	r.place(1)
	r.fill(2, 0, 3)
	f := must.Get(r.shelf.OpenWhole(1, uploadLen))
	defer f.Close()
	if got, err := io.ReadAll(io.NewSectionReader(f, 0, uploadLen)); err != nil || !bytes.Equal(got, stored(1)) {
		t.Errorf("a whole copy was read wrong: %v", err)
	}
	for _, gen := range []uint64{2, 3} {
		if _, err := r.shelf.OpenWhole(gen, uploadLen); !errors.Is(err, ErrMiss) {
			t.Errorf("generation %d: got %v, want a miss", gen, err)
		}
	}
}

func TestOneFailedReadDoesNotHideAKeeperThatAnswers(t *testing.T) {
	r := newRig(t)
	r.place(1)
	working, cutting := r.handler.Load(), http.NewServeMux()
	cutting.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) { rpc.WriteError(w, errors.New("cut")) })
	cutting.Handle("POST /", working)
	r.handler.Store(cutting)
	if r.read(1, 0, uploadLen) == nil {
		t.Fatal("a failed read gave bytes")
	}
	if got := r.PagesOf(t.Context(), refOf(1)); got != pages(0, 4) {
		t.Errorf("straight after a failed read, the keeper seems to hold %b", got)
	}
}

func TestACopyThatIsEvictedWhileOpenIsMissingAndNotCorrupt(t *testing.T) {
	r := newRig(t)
	must.Do(r.shelf.Fill(refOf(1), stored(1)[bodyLen:], 0, stored(1)[:bodyLen]))
	c := must.Get(r.shelf.Open(1))
	defer c.Close()
	must.Do(punch(r.shelf.path(1), pages(2, 3)))
	corrupt := errors.New("corrupt")
	if kept, evicted := c.Explain(corrupt, 0, 2*PageLen), c.Explain(corrupt, 0, bodyLen); !errors.Is(kept, corrupt) || !errors.Is(evicted, ErrMiss) {
		t.Errorf("pages that are there: %v; with one that is not: %v", kept, evicted)
	}
}

func TestAFillThatRunsOutOfRoomEndsWithAPage(t *testing.T) {
	r, ref := newRig(t), bundle.Ref{Gen: 1, BodyLen: 2 * capacity, TableLen: tableLen}
	const off = 1001
	r.want(1)
	if err := r.shelf.Fill(ref, make([]byte, tableLen), off, bytes.Repeat([]byte{1}, 2*capacity-off)); !errors.Is(err, piece.ErrFull) {
		t.Fatal("got", err)
	}
	if end := bytes.LastIndexByte(must.Get(os.ReadFile(r.shelf.path(1))), 1) + 1; end == 0 || end%PageLen != 0 {
		t.Errorf("the fill ends at byte %d", end)
	}
}

func TestZerosAreAGapInAKeptCopyButCorruptInAStagedOne(t *testing.T) {
	r, frame := newRig(t), []byte("the only chunk")
	r.place(1)
	r.stage(2)
	for gen, want := range map[uint64]error{1: ErrMiss, 2: bundle.ErrCorrupt} {
		c := must.Get(r.shelf.Open(gen))
		if err := c.Check(bundle.Table(nil).Append(xet.Hash{}, frame, frame), 0, 1, make([]byte, len(frame))); !errors.Is(err, want) {
			t.Errorf("generation %d: got %v, want %v", gen, err, want)
		}
		must.Do(c.Close())
	}
}

func TestLargeUploadsAreRefusedBeforeTheyEvictABase(t *testing.T) {
	r := newRig(t)
	put := func(gen uint64, headroom int64) error {
		_, err := r.store.Put(piece.Put{Name: piece.CopyName(gen, gen), Len: uploadLen + headroom, Headroom: headroom, AtMost: true}, bytes.NewReader(stored(gen)))
		return err
	}
	for gen := uint64(1); gen <= 2; gen++ {
		r.stage(gen)
		r.shelf.Take(piece.CopyName(gen, gen))
		must.Do(r.shelf.Advise([]Advice{{Gen: gen, Wanted: AllPages, Base: gen == 1}}))
	}
	must.Do(errors.Join(put(100, 1), put(101, 1)))
	if err := put(102, 1); !errors.Is(err, piece.ErrFull) {
		t.Errorf("a third large upload gets %v", err)
	}
	must.Do(put(103, 0))
	if left := r.shelf.Generations(); !slices.Equal(left, []uint64{1}) {
		t.Errorf("after a small upload, the copies are %v", left)
	}

	r.shelf.policy.copies[1].used = time.Now().Add(-2 * staleAfter)
	r.shelf.GiveWay()
	if claim := r.shelf.Claim(); claim != 0 {
		t.Errorf("a run that has ended claims %d bytes", claim)
	}
}

func TestABaseKeepsItsClaimThroughARestart(t *testing.T) {
	r := newRig(t)
	for gen := uint64(1); gen <= 2; gen++ {
		r.stage(gen)
		r.shelf.Take(piece.CopyName(gen, gen))
		must.Do(r.shelf.Advise([]Advice{{Gen: gen, Wanted: AllPages, Base: gen == 1}}))
	}
	claim := r.shelf.Claim()
	r.restart()
	if got := r.shelf.Claim(); got != claim || claim < uploadLen {
		t.Errorf("the claim was %d bytes, and is %d after a restart", claim, got)
	}
}
