package upkeep

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
)

// rig is a leader with none of its loops running, a real catalog, and real stores.
type rig struct {
	*leader
	control *remotetest.Control
	disks   map[catalog.NodeID]*piece.Store
	dirs    map[catalog.NodeID]string
	boots   map[catalog.NodeID]uint64
}

// newRig has stagers 1 to 3, and then the hosts. Only the first few hosts really exist.
func newRig(t testing.TB, hosts, real int) *rig { return newRigAt(t, catalog.Latest, hosts, real) }

func newRigAt(t testing.TB, version catalog.Version, hosts, real int) *rig {
	r := &rig{control: remotetest.NewAt(t, version), disks: map[catalog.NodeID]*piece.Store{}, dirs: map[catalog.NodeID]string{}, boots: map[catalog.NodeID]uint64{}}
	r.leader = newLeader(t.Context(), Config{Cluster: r.control.Client(t, "control-0"), Feed: &r.control.Feed, Settings: Settings{}.withDefaults(),
		View: func(f func(*catalog.View) error) (err error) {
			r.control.View(func(v *catalog.View) { err = f(v) })
			return err
		}})
	r.Backups = backup.NewWriter(backup.Config{Cluster: r.Cluster, View: r.control.Snapshot, GCGrace: DefaultGCGrace})
	var nodes []storage.Node
	for i := range 3 + hosts {
		id, n := catalog.NodeID(i+1), storage.Node{Name: fmt.Sprint("node-", i+1), Role: storage.Host, URL: "http://127.0.0.1:1", BootID: 1}
		if i < 3 {
			n.Role = storage.Stager
		} else if i < 3+real {
			r.dirs[id] = t.TempDir()
			r.disks[id] = must.Get(piece.Open(r.dirs[id], 0))
			n.BootID = must.Get(r.disks[id].Health()).Boot
			n.URL = r.control.Serve(t, n.Name, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
				mux := http.NewServeMux()
				r.disks[id].Register(mux)
				mux.ServeHTTP(w, req)
			})).URL
		}
		nodes, r.boots[id] = append(nodes, n), n.BootID
	}
	must.Get(remote.Do(r.ctx, r.Cluster, storage.AddNodes{Nodes: nodes}))
	must.Do(r.refresh())
	return r
}

// place records a bundle whose shard i is on host(i), and returns the shards on hosts that exist.
func (r *rig) place(host func(i int) catalog.NodeID) (shards []storage.Location) {
	hash := xet.ChunkHash(fmt.Append(nil, rand.Uint64()))
	ref := bundle.Ref{Gen: must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenUpload{Hash: hash})).Gen, Hash: hash, BodyLen: 100, TableLen: 48}
	var receipts []storage.Receipt
	for id := range catalog.NodeID(3) {
		receipts = append(receipts, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
	}
	for i := range storage.Shards {
		at := storage.Location{Node: host(i), Gen: ref.Gen, Attempt: ref.Gen, Index: uint8(i)}
		receipts = append(receipts, storage.Receipt{Node: at.Node, BootID: r.boots[at.Node], Index: at.Index})
		if r.disks[at.Node] != nil {
			r.put(at, pieceLen(ref, at))
			shards = append(shards, at)
		}
	}
	must.Get(remote.Do(r.ctx, r.Cluster, storage.RecordUpload{Ref: ref, Receipts: receipts}))
	return shards
}

func (r *rig) put(at storage.Location, size int64) {
	must.Get(r.disks[at.Node].Put(piece.Put{Name: piece.NameAt(at), Len: size}, bytes.NewReader(make([]byte, size))))
}

func (r *rig) restart(id catalog.NodeID) storage.Node {
	r.disks[id] = must.Get(piece.Open(r.dirs[id], 0))
	must.Get(remote.Do(r.ctx, r.Cluster, storage.NodesBooted{BootIDs: map[catalog.NodeID]uint64{id: must.Get(r.disks[id].Health()).Boot}}))
	must.Do(r.refresh())
	return r.picture.Load().node(id).Node
}

func TestInventoryOverManyWindows(t *testing.T) {
	smallBuckets(t)
	r, rng := newRig(t, 30, 3), rand.New(rand.NewPCG(1, 1))
	good, kept, strays := map[storage.Location]bool{}, 0, 0
	for range 40 {
		for _, at := range r.place(inOrder) {
			switch good[at] = false; rng.IntN(5) {
			case 0:
				must.Do(r.disks[at.Node].Delete(piece.NameAt(at)))
			case 1:
				r.put(at, 3) // truncated, but listed, so not a stray
				kept++
			case 2:
				at.Index++
				r.put(at, 3)
				at.Index--
				strays++
				fallthrough
			default:
				good[at] = true
				kept++
			}
		}
	}
	// The hosts are on trial already, or the inventory would start trials, which use up the numbers that are to lie in the future.
	lapses := storage.OpenTrials{Lost: slices.Collect(maps.Keys(good)), ForgiveEvery: time.Hour}
	must.Get(remote.Do(r.ctx, r.Cluster, lapses))
	// Neither a piece of an open attempt nor one from the catalog's future may be touched.
	open := must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenUpload{})).Gen
	r.put(storage.Location{Node: 4, Gen: open, Attempt: open}, 3)
	r.put(storage.Location{Node: 4, Gen: 1, Attempt: open + 1}, 3)
	kept += 2

	found := must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{r.restart(4), r.restart(5), r.restart(6)}))
	if len(found.failed) > 0 || found.strays != strays {
		t.Fatalf("found %+v, want %d strays", found, strays)
	}
	r.control.View(func(v *catalog.View) {
		for at, want := range good {
			if p, _ := storage.PieceAt(v, at); storage.NodeByID(v, at.Node).Counts(p) != want {
				t.Errorf("whether %+v counts should be %v", at, want)
			}
		}
	})
	for _, disk := range r.disks {
		kept -= len(must.Get(disk.List(piece.Range{ToGen: math.MaxUint64})).Pieces)
	}
	if kept != 0 {
		t.Fatalf("%d more pieces should have been kept", kept)
	}
}

func TestInventoryOfAnotherIncarnationVerifiesNothing(t *testing.T) {
	r := newRig(t, 30, 1)
	r.place(inOrder)
	n := r.restart(4)
	r.disks[4] = must.Get(piece.Open(r.dirs[4], 0))
	found := must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{n}))
	must.Do(r.refresh())
	if !errors.Is(found.failed[4], errRestarted) || r.picture.Load().node(4).Verified {
		t.Fatalf("found %+v", found)
	}
}
