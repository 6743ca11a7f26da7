package feed

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/sha256lanes"
)

type stager struct {
	*Store
	cluster  *remote.Client
	isFrozen atomic.Bool
	calls    atomic.Int64
}

type rig struct {
	*testing.T
	control *remotetest.Control
	cluster *remote.Client // a gateway's
	stagers map[string]*stager
}

func newRig(t *testing.T, version catalog.Version, stagers int) *rig {
	r := &rig{T: t, control: remotetest.NewAt(t, version), stagers: map[string]*stager{}}
	r.cluster = r.control.Client(t, "gateway-0")
	must.Do(r.cluster.Join(t.Context(), storage.Node{Name: "gateway-0", Role: storage.Gateway, URL: "http://gateway"}))
	r.add(stagers)
	return r
}

func (r *rig) add(stagers int) {
	for range stagers {
		name, mux := fmt.Sprint("stager-", len(r.stagers)), http.NewServeMux()
		s := &stager{Store: NewStore(must.Get(piece.Open(r.TempDir(), 0)))}
		s.Register(mux)
		peer := r.control.Serve(r, name, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			s.calls.Add(1)
			if s.isFrozen.Load() {
				<-r.Context().Done()
			} else {
				mux.ServeHTTP(w, req)
			}
		}))
		s.cluster = r.control.Client(r, name)
		must.Do(s.cluster.Join(r.Context(), storage.Node{Name: name, Role: storage.Stager, URL: peer.URL}))
		r.stagers[name] = s
	}
	must.Do(r.cluster.Refresh(r.Context()))
}

// made returns a bundle's key, and blocks that have so many coded bytes each.
func made(seed byte, blocks, codedLen int) (k Key, b pushed.Bundle) {
	noise := rand.NewChaCha8([32]byte{seed})
	for i := range blocks {
		coded := make([]byte, codedLen)
		noise.Read(coded)
		b = append(b, pushed.Block{Coded: coded, Chunks: []xet.Chunk{{Size: 100_000}, {Size: 50_000}}, Waypoints: []sha256lanes.Waypoint{{seed}},
			Request: patch.Request{{Len: 1000}, {Offset: 1000, Len: 149_000, Kind: patch.BFloat16, Lead: 1, Base: "base", BaseOffset: int64(i) << 33}}})
	}
	return Key{Repo: 1, Bundle: xet.Hash{seed}}, b
}

// holders returns the stagers that have a record, whole or arriving.
func (r *rig) holders(k Key) (names []string) {
	for name, s := range r.stagers {
		s.mu.Lock()
		if s.whole[k] != nil || s.arriving[k] != nil {
			names = append(names, name)
		}
		s.mu.Unlock()
	}
	return names
}

func (r *rig) awaitHolders(k Key, n int) {
	for deadline := time.Now().Add(time.Minute); len(r.holders(k)) != n; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("%v have the record, want %d", r.holders(k), n)
		}
	}
}

func (r *rig) write(k Key, b pushed.Bundle) {
	end := NewWriter(r.cluster, 64<<20).Begin(k, b)
	r.awaitHolders(k, copies)
	end(true)
	for _, name := range r.holders(k) {
		must.Get(r.stagers[name].open(r.Context(), k)).Close()
	}
}

func (r *rig) find(keys ...Key) []*Outline {
	found := make([]*Outline, len(keys))
	NewReader(r.cluster).Find(keys, func(i int, o *Outline) { found[i] = o })
	return found
}

// gives reports whether an outline and its pages are exactly the blocks.
func (r *rig) gives(o *Outline, want pushed.Bundle) bool {
	if o == nil || len(o.Blocks) != len(want) {
		return false
	}
	for i, b := range o.Blocks {
		page, err := NewReader(r.cluster).Page(r.Context(), o, b.Page)
		if err != nil || !bytes.Equal(page[b.InPage].Coded, want[i].Coded) || !slices.Equal(page[b.InPage].Waypoints, want[i].Waypoints) ||
			!slices.Equal(b.Request, want[i].Request) || !reflect.DeepEqual(b.Chunks, []uint32{100_000, 50_000}) || b.CodedLen != len(want[i].Coded) {
			return false
		}
	}
	return true
}

func TestADenseRecordIsReadByPagesAndOnlyInItsRepository(t *testing.T) {
	r := newRig(t, catalog.Latest, 3)
	k, b := made(1, 64, 100_000)
	r.write(k, b)
	found := r.find(k, Key{Repo: 2, Bundle: k.Bundle})
	if !r.gives(found[0], b) || len(found[0].Pages) != 6 || found[1] != nil {
		t.Errorf("found %v", found)
	}
}

func TestAFilesOutlinesTakeOneCallToEachStagerAlsoAfterSomeHaveJoinedOrDied(t *testing.T) {
	r := newRig(t, catalog.Latest, 8)
	var keys []Key
	for seed := range byte(100) {
		k, b := made(seed, 2, 100)
		r.write(k, b)
		keys = append(keys, k)
	}
	r.add(3)
	r.control.SetDown(r.cluster.Roster().WithRole(storage.Stager)[0].ID)
	must.Do(r.cluster.Refresh(t.Context()))
	for _, s := range r.stagers {
		s.calls.Store(0)
	}
	if i := slices.Index(r.find(keys...), nil); i >= 0 {
		t.Errorf("record %d is not found", i)
	}
	for name, s := range r.stagers {
		if s.calls.Load() > 1 {
			t.Errorf("%s got %d calls", name, s.calls.Load())
		}
	}
}

func TestARecordIsServedOnlyOnceItsBundleIsStored(t *testing.T) {
	r := newRig(t, catalog.Latest, 3)
	for seed, isStored := range []bool{false, true} {
		k, b := made(byte(seed), 2, 100)
		end := NewWriter(r.cluster, 1<<20).Begin(k, b)
		r.awaitHolders(k, copies)
		found := make(chan *Outline)
		go func() { found <- r.find(k)[0] }()
		select {
		case o := <-found:
			t.Fatalf("before the verdict, the reader got %v", o)
		case <-time.After(20 * time.Millisecond):
		}
		end(isStored)
		if r.gives(<-found, b) != isStored {
			t.Errorf("a bundle that is stored: %v. Its record is not the same", isStored)
		}
		if !isStored {
			r.awaitHolders(k, 0)
		}
	}
}

func TestTheOtherCopyServesWhenOneIsFrozenOrDamaged(t *testing.T) {
	r := newRig(t, catalog.Latest, 4)
	k, b := made(1, 3, 1000)
	r.write(k, b)
	o := r.find(k)[0]
	first := r.stagers[o.from.Name]
	first.isFrozen.Store(true)
	if !r.gives(o, b) || !r.gives(r.find(k)[0], b) {
		t.Error("a frozen stager hides the record")
	}
	first.isFrozen.Store(false)

	path := first.path(first.whole[k])
	whole := must.Get(os.ReadFile(path))
	for at := 0; at < len(whole); at += 1 + at/4 {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			must.Do(os.WriteFile(path, damaged, 0o600))
			if !r.gives(o, b) || !r.gives(r.find(k)[0], b) {
				t.Fatalf("damage at byte %d of one copy spoils the record", at)
			}
		}
	}
	for _, name := range r.holders(k) {
		s := r.stagers[name]
		must.Do(os.WriteFile(s.path(s.whole[k]), append(whole[:len(whole)-1:len(whole)-1], 1), 0o600))
	}
	if _, err := NewReader(r.cluster).Page(t.Context(), o, 0); err == nil {
		t.Error("a damaged page was read")
	}
}

func TestNoStagerIsCalledBeforeAllHaveTheFeed(t *testing.T) {
	r := newRig(t, catalog.StagersKeepTheFeed-1, 1)
	k, b := made(1, 1, 100)
	NewWriter(r.cluster, 1<<20).Begin(k, b)(true)
	if r.find(k)[0] != nil || r.stagers["stager-0"].calls.Load() != 0 {
		t.Error("the feed is in use")
	}
}

func TestRecordsOutlastARestartAndGiveWayToStaging(t *testing.T) {
	const capacity, recordLen = 16 << 20, 1<<20 - 1
	dir := t.TempDir()
	put := func(s *Store, id byte, n int64) error {
		return s.put(Key{Repo: 1, Bundle: xet.Hash{id}}, n, time.Now(), bytes.NewReader(make([]byte, n)), func() uint64 { return 7 })
	}
	expect := func(s *Store, ids ...byte) {
		t.Helper()
		for _, id := range ids {
			if e := s.whole[Key{Repo: 1, Bundle: xet.Hash{id}}]; e == nil || e.seen != 7 {
				t.Errorf("record %d is %v", id, e)
			}
		}
		if left := must.Get(filepath.Glob(dir + "/feed/*")); len(left) != len(ids) || s.Size() != int64(len(ids))<<20 {
			t.Errorf("the folder has %v, which count as %d bytes", left, s.Size())
		}
	}
	s := NewStore(must.Get(piece.Open(dir, capacity)))
	for id := range byte(6) {
		must.Do(put(s, id, recordLen))
		written := time.Now().Add(time.Duration(int(id)-10) * time.Minute)
		must.Do(os.Chtimes(s.path(s.byAge.Back().Value.(*entry)), written, written))
	}
	if put(s, 9, capacity/2) == nil {
		t.Error("a record has taken half of staging")
	}
	expect(s, 2, 3, 4, 5)

	must.Do(os.WriteFile(dir+"/feed/arriving-1", []byte("cut short"), 0o600))
	pieces := must.Get(piece.Open(dir, capacity))
	s = NewStore(pieces)
	expect(s, 2, 3, 4, 5)
	const staged = 10 << 20
	must.Get(pieces.Put(piece.Put{Name: piece.CopyName(1, 1), Len: staged}, io.LimitReader(rand.NewChaCha8([32]byte{}), staged)))
	expect(s, 5)
}

func TestALostCopyIsRestoredOnceWithItsAge(t *testing.T) {
	r := newRig(t, catalog.Latest, 4)
	k, b := made(1, 3, 1000)
	r.write(k, b)
	names := r.holders(k)
	must.Do(r.stagers[names[0]].Drop())
	left := r.stagers[names[1]]
	left.whole[k].written = time.Now().Add(-time.Minute)
	for range 2 {
		must.Do(left.cluster.Refresh(t.Context()))
		left.restore(t.Context(), left.cluster)
	}
	must.Do(left.Drop())
	if names = r.holders(k); len(names) != 1 || !r.gives(r.find(k)[0], b) || time.Since(r.stagers[names[0]].whole[k].written) < time.Minute {
		t.Errorf("%v have the record, or it is wrong or too young", names)
	}
}
