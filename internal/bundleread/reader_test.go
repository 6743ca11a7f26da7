package bundleread

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/dev/sim"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
	"granary/internal/stager/kept"
	"granary/internal/upload"
)

type holder struct {
	*sim.Node
	store *piece.Store
	shelf *kept.Shelf
	dir   string
}

// rig is one staged bundle, with real stagers, hosts and catalog.
type rig struct {
	*Reader
	t        *testing.T
	ctx      context.Context
	holders  map[catalog.NodeID]holder
	suspects sync.Map
	ref      bundle.Ref
	body     []byte
}

func newRig(t *testing.T, hosts int) *rig {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	r, control := &rig{t: t, ctx: ctx, holders: map[catalog.NodeID]holder{}}, remotetest.New(t)
	leaderapi.SuspectMethod.Handle(control.Mux, func(_ context.Context, bad []storage.Location) (struct{}, error) {
		for _, at := range bad {
			r.suspects.Store(at, true)
		}
		return struct{}{}, nil
	})
	c := control.Client(t, "gateway-0")
	for i := range storage.Copies + hosts {
		node := storage.Node{Role: storage.Host}
		if i < storage.Copies {
			node.Role = storage.Stager
		}
		node.Name = fmt.Sprint(node.Role, "-", i)
		h, mux := holder{Node: sim.New(node.Name, sim.Faults{}, nil), dir: t.TempDir()}, http.NewServeMux()
		h.store = must.Get(piece.Open(h.dir, 0))
		h.store.Register(mux)
		if node.Role == storage.Stager {
			h.shelf = kept.NewShelf(h.store, func(uint64) bool { return false })
			h.shelf.Register(mux)
		}
		node.URL, node.BootID = control.Serve(t, node.Name, h.Wrap(mux)).URL, must.Get(h.store.Health()).Boot
		t.Cleanup(h.Reset)
		r.holders[must.Get(remote.Do(ctx, c, storage.AddNodes{Nodes: []storage.Node{node}}))[0].ID] = h
	}
	must.Do(c.Join(ctx, storage.Node{Name: "gateway-0", Role: storage.Gateway, URL: "http://gateway", BootID: 1}))
	r.Reader = New(c, shardio.New(c))

	var tree xet.Tree
	var enc xet.Encoder
	source := rand.NewChaCha8([32]byte{})
	for i := range 40 {
		chunk := make([]byte, 9000+3000*i)
		must.Get(source.Read(chunk))
		tree.Add(xet.ChunkHash(chunk), len(chunk))
		r.body = enc.Append(r.body, chunk, xet.LZ4)
	}
	r.ref = must.Get(upload.New(c, 0).Put(ctx, upload.Upload{Hash: tree.BundleHash(), Len: int64(len(r.body)), Body: bytes.NewReader(r.body)}))
	return r
}

func (r *rig) generation() storage.Generation {
	return must.Get(remote.Read(r.ctx, r.cluster, storage.GetGenerations{Gens: []uint64{r.ref.Gen}}))[0]
}

func (r *rig) copies() (all []storage.Location) {
	g := r.generation()
	for at := range g.Pieces() {
		all = append(all, at)
	}
	return all
}

func nameOf(at storage.Location) piece.Name {
	return piece.Name{Gen: at.Gen, Attempt: at.Attempt, Index: at.Index}
}

// flip changes one bit of a piece on its holder's disk.
func (r *rig) flip(at storage.Location, off int) {
	must.Do(filepath.WalkDir(r.holders[at.Node].dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.Name() != nameOf(at).String() {
			return err
		}
		b := must.Get(os.ReadFile(path))
		b[off] ^= 1
		return os.WriteFile(path, b, 0o600)
	}))
}

// read reads a range into uneven buffers, and checks each prefix as it is declared final.
func (r *rig) read(off, n int) error {
	table, err := r.Table(r.ctx, r.ref)
	if err != nil {
		return err
	}
	dst, final := slices.Collect(slices.Chunk(make([]byte, n), 100_003)), 0
	err = r.Read(r.ctx, r.ref, table, off, dst, func(edges bundle.Edges) {
		b, at := dst[final/100_003], off+final
		if !bytes.HasPrefix(r.body[at:], b) || table.CheckRun(at, b, edges) != nil {
			r.t.Errorf("the %d bytes at %d, or their edges, are wrong", len(b), at)
		}
		final += len(b)
	})
	if err == nil && final != n {
		r.t.Errorf("%d bytes of %d were declared final", final, n)
	}
	return err
}

func (r *rig) readRanges() {
	rng := rand.New(rand.NewPCG(1, 1))
	must.Do(r.read(0, len(r.body)))
	for range 10 {
		off := rng.IntN(len(r.body))
		must.Do(r.read(off, rng.IntN(len(r.body)-off)>>rng.IntN(20)))
	}
}

func TestReadFollowsTheBundleFromStagingToHosts(t *testing.T) {
	r := newRig(t, storage.Shards)
	r.readRanges()
	stored := make([]byte, r.ref.Len())
	must.Do(r.Stored(r.ctx, r.ref, stored))

	staged := r.generation()
	opened := must.Get(remote.Do(r.ctx, r.cluster, storage.OpenAttempts{Owner: 1, Gens: []uint64{r.ref.Gen}}))[0]
	placed := must.Get(r.fleet.Place(r.ctx, staged, opened.Attempt, stored, nil))
	outcome := storage.Outcome{Attempt: opened.Attempt, Gen: r.ref.Gen, Receipts: placed.Receipts}
	for _, at := range must.Get(remote.Do(r.ctx, r.cluster, storage.RecordPieces{Outcomes: []storage.Outcome{outcome}}))[0].Condemned {
		must.Do(r.holders[at.Node].store.Delete(nameOf(at)))
	}
	if g := r.generation(); len(g.Copies) > 0 {
		t.Fatal("the bundle is still staged")
	}
	r.records.Add(r.ref.Gen, staged)
	r.tables.Purge()
	r.readRanges()
	if table := must.Get(r.Table(r.ctx, r.ref)); !bytes.Equal(table, stored[r.ref.BodyLen:]) {
		t.Fatal("the table from the hosts differs")
	}

	must.Do(r.holders[staged.Copies[0].Node].Set(sim.Change{Stall: new(1.0)}))
	r.records.Add(r.ref.Gen, staged)
	began := time.Now()
	must.Do(r.read(0, len(r.body)))
	if time.Since(began) >= stallAlone {
		t.Error("the read waited for a silent stager whose copy had been freed")
	}
}

func TestOneGoodCopyIsEnough(t *testing.T) {
	r := newRig(t, 0)
	copies := r.copies()
	r.holders[copies[0].Node].Set(sim.Change{Stall: new(1.0)})
	r.flip(copies[1], len(r.body)/2)
	r.flip(copies[1], len(r.body)+50)
	must.Get(remote.Do(r.ctx, r.cluster, storage.MarkPieces{Missing: copies[2:]}))
	r.readRanges()
	for _, told := r.suspects.Load(copies[1]); !told && r.ctx.Err() == nil; _, told = r.suspects.Load(copies[1]) {
		time.Sleep(time.Millisecond)
	}
	if _, told := r.suspects.Load(copies[2]); told || r.ctx.Err() != nil {
		t.Fatal("the leader was not told of exactly the corrupt copy")
	}
}

func TestUnreadableIsNotGone(t *testing.T) {
	r := newRig(t, 0)
	for _, at := range r.copies() {
		r.flip(at, len(r.body)-1)
	}
	if err := r.read(0, len(r.body)); !errors.Is(err, ErrUnreadable) {
		t.Fatalf("three corrupt copies gave %v", err)
	}
	must.Do(r.read(0, 1000))
	r.ref.Gen += 100
	if err := r.read(0, 1000); !errors.Is(err, ErrGone) {
		t.Fatalf("an unknown generation gave %v", err)
	}
}

func TestSlowCopiesHaveNotStalled(t *testing.T) {
	c := &race{target: &target{}, stall: stallAlone, moved: time.Now().Add(-time.Hour)}
	c.arriving.Store(true)
	if err := c.Judge(); err != nil {
		t.Errorf("while bytes arrive: %v", err)
	}
	c.moved = time.Now().Add(-time.Hour)
	if c.Judge() == nil {
		t.Error("an hour of silence passed")
	}
}
