package upkeep

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// The rig's hosts know nothing of stamps, like those of the first release.

func atEachVersion(t *testing.T, test func(*testing.T, *rig)) {
	for version := catalog.V1; version <= catalog.Latest; version++ {
		t.Run(fmt.Sprint("V", version), func(t *testing.T) { test(t, newRigAt(t, version, 32, 32)) })
	}
}

// seal places a bundle of real shards, and returns its generation. Hosts that have lost earlier ones take part.
func (r *rig) seal() storage.Generation {
	r.advanceTrials(storage.TrialOver)
	data := []byte(strings.Repeat(rand.Text(), 100))
	return r.sealOn(r.picture.Load().roster, bundle.Ref{Hash: xet.ChunkHash(data), BodyLen: uint32(len(data))}, data)
}

func (r *rig) sealOn(roster *remote.Roster, ref bundle.Ref, data []byte) (g storage.Generation) {
	g.Ref = ref
	g.Ref.Gen = must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenUpload{Hash: g.Ref.Hash})).Gen
	rand.Read(g.Key[:])
	var indexes []int
	for i := range storage.Shards {
		indexes = append(indexes, i)
	}
	hosts := shardio.NewWithRoster(r.Cluster.RPC, func() *remote.Roster { return roster })
	placed := must.Get(hosts.Place(r.ctx, g, g.Ref.Gen, data, indexes))
	must.Get(remote.Do(r.ctx, r.Cluster, storage.RecordUpload{Ref: g.Ref, Key: g.Key, Receipts: placed.Receipts}))
	r.control.View(func(v *catalog.View) { g, _ = storage.GenerationByID(v, g.Ref.Gen) })
	return g
}

func (r *rig) held(ids ...catalog.NodeID) (n int) {
	for _, id := range ids {
		n += len(must.Get(r.disks[id].List(piece.Range{ToGen: math.MaxUint64})).Pieces)
	}
	return n
}

func (r *rig) counting(gen uint64) (shards int) {
	r.control.View(func(v *catalog.View) { g, _ := storage.GenerationByID(v, gen); shards = storage.HealthOf(v, g).Shards })
	return shards
}

// takeStock is what the leader does once the hosts have restarted. It returns the warnings.
func (r *rig) takeStock(ids ...catalog.NodeID) string {
	var nodes []storage.Node
	for _, id := range ids {
		nodes = append(nodes, r.restart(id))
	}
	must.Get(r.inventory(r.ctx, storage.Host, nodes))
	must.Do(r.refresh())
	return strings.Join(r.live.folderWarnings(), " ")
}

func holdersOf(g storage.Generation) (ids []catalog.NodeID) {
	for _, shard := range g.Shards {
		ids = append(ids, shard.Node)
	}
	return ids
}

func TestSwappedFoldersWithoutStampsAreLeftAlone(t *testing.T) {
	atEachVersion(t, func(t *testing.T, r *rig) {
		g := r.seal()
		hosts := holdersOf(g)
		swap := func() {
			for pair := range slices.Chunk(hosts, 2) {
				r.dirs[pair[0]], r.dirs[pair[1]] = r.dirs[pair[1]], r.dirs[pair[0]]
			}
		}
		before := r.held(hosts...)
		swap()
		// The leader hears of one host before the other of its pair.
		r.disks[hosts[1]] = must.Get(piece.Open(r.dirs[hosts[1]], 0))
		for _, heard := range [][]catalog.NodeID{hosts[:1], hosts} {
			if said := r.takeStock(heard...); r.held(hosts...) != before || !strings.Contains(said, "its pieces are listed on node-") {
				t.Fatalf("%d of %d pieces are left, and the operator is told %q", r.held(hosts...), before, said)
			}
		}
		if p := r.picture.Load(); r.counting(g.Ref.Gen) != 0 || p.hosts != 2 {
			t.Fatalf("%d shards count, and %d hosts take more", r.counting(g.Ref.Gen), p.hosts)
		}
		swap()
		if said := r.takeStock(hosts...); r.counting(g.Ref.Gen) != storage.Shards || said != "" {
			t.Fatalf("after swapping back %d shards count, with %q", r.counting(g.Ref.Gen), said)
		}
	})
}

func TestAnotherClustersFolderIsNeverSwept(t *testing.T) {
	atEachVersion(t, func(t *testing.T, r *rig) {
		// Its twin has given the same numbers to a bundle of the same size.
		twin := newRig(t, 32, 32)
		ours, theirs := r.seal(), twin.seal()
		for i, host := range holdersOf(ours)[:2] { // first with the very name that is listed there, then with another host's
			r.dirs[host] = twin.dirs[theirs.Shards[2*i].Node]
			r.disks[host] = must.Get(piece.Open(r.dirs[host], 0))
			before := r.held(host)
			r.takeStock(host)
			must.Get(r.gc(r.ctx, struct{}{}))
			if r.held(host) != before || i > 0 && r.picture.Load().node(host).state() != leaderapi.WrongFolder {
				t.Fatalf("case %d: %d of %d pieces are left, on a host that is %s", i, r.held(host), before, r.picture.Load().node(host).state())
			}
		}
	})
}

func TestPiecesOfUnknownOriginOutliveLaterWrites(t *testing.T) {
	r := newRig(t, 30, 30)
	gone := must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenUpload{})).Gen
	must.Get(remote.Do(r.ctx, r.Cluster, storage.CloseAttempts{IDs: []uint64{gone}}))
	r.put(storage.Location{Node: 4, Gen: gone, Attempt: gone}, 9)
	if said := r.takeStock(4); r.picture.Load().node(4).state() != leaderapi.Up || !strings.Contains(said, "node-4 (1)") {
		t.Fatalf("the host is %s, with %q", r.picture.Load().node(4).state(), said)
	}
	for range 2 * convincing {
		r.seal()
	}
	later := must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenUpload{})).Gen
	must.Get(remote.Do(r.ctx, r.Cluster, storage.CloseAttempts{IDs: []uint64{later}}))
	r.put(storage.Location{Node: 4, Gen: later, Attempt: later}, 9)
	r.takeStock(4)
	if r.held(4) != 2*convincing+1 {
		t.Fatalf("it holds %d pieces, want its shards and the unknown one", r.held(4))
	}
}

func TestHostThatIsAddedWithPiecesIsNotTakenForEmpty(t *testing.T) {
	atEachVersion(t, func(t *testing.T, r *rig) {
		r.seal()
		known := r.picture.Load().node(4).Node
		r.put(storage.Location{Node: 4, Gen: 1, Attempt: 1, Index: 31}, 9)
		r.put(storage.Location{Node: 4, Gen: 1, Attempt: 1, Index: 32}, 9)
		before := r.held(4)
		must.Get(remote.Do(r.ctx, r.Cluster, storage.RemoveNode{Name: known.Name}))
		id := must.Get(remote.Do(r.ctx, r.Cluster, storage.AddNodes{Nodes: []storage.Node{{Name: known.Name, Role: storage.Host, URL: known.URL}}}))[0].ID
		for range 3 {
			must.Get(r.gc(r.ctx, struct{}{}))
		}
		if r.held(4) != before || r.picture.Load().node(id).state() != leaderapi.WrongFolder {
			t.Fatalf("%d of %d pieces are left, on a host that is %s", r.held(4), before, r.picture.Load().node(id).state())
		}
	})
}

func TestUnlistedShardGoesOnlyWhileItsBundleCanDoWithoutIt(t *testing.T) {
	atEachVersion(t, func(t *testing.T, r *rig) {
		g := r.seal()
		hosts := holdersOf(g)
		sweep := func() int {
			return must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{r.picture.Load().node(hosts[0]).Node})).strays
		}
		listed := storage.Location{Node: hosts[1], Gen: g.Ref.Gen, Attempt: g.Ref.Gen, Index: 1}
		shard := must.Get(os.ReadFile(must.Get(r.disks[listed.Node].Open(piece.NameAt(listed))).Name()))
		write := func(host catalog.NodeID) {
			must.Get(r.disks[host].Put(piece.Put{Name: piece.NameAt(listed), Len: int64(len(shard))}, bytes.NewReader(shard)))
		}
		sweep() // of any spare that the placement left
		write(hosts[0])
		must.Do(r.disks[listed.Node].Delete(piece.NameAt(listed)))
		if sweep() != 0 || len(r.live.folderWarnings()) == 0 {
			t.Fatal("a shard that was moved to another host was swept, or kept in silence")
		}
		write(listed.Node)
		must.Get(remote.Do(r.ctx, r.Cluster, storage.NodesLost{IDs: hosts[9:]}))
		must.Do(r.refresh())
		if sweep() != 0 {
			t.Fatal("a shard of a lost bundle was swept")
		}
		r.takeStock(hosts[9:]...)
		if sweep() != 1 || len(r.live.folderWarnings()) != 0 {
			t.Fatal("a spare was kept for a bundle that is whole")
		}
	})
}

func TestSpellingsThatWereStoredAreOneDomain(t *testing.T) {
	atEachVersion(t, func(t *testing.T, r *rig) {
		hosts := r.picture.Load().reachable(storage.Host)
		for i := range hosts {
			hosts[i].Domain = []string{"provider-a", "Provider-A ", "PROVIDER-A", " provider-a"}[i%4]
		}
		must.Get(remote.Do(r.ctx, r.Cluster, storage.AddNodes{Nodes: hosts}))
		must.Do(r.refresh())
		must.Get(r.recount(r.ctx))
		r.seal()
		must.Do(r.respellDomains())
		must.Do(r.refresh())
		must.Get(r.recount(r.ctx))
		st, want := must.Get(r.describe()), map[catalog.Version]int{catalog.V1: 4, catalog.V2: 1, catalog.V3: 1}[r.Cluster.Version()]
		if !slices.Equal(st.VitalDomains, []string{"provider-a"}) || len(r.picture.Load().targets) != want {
			t.Fatalf("the vital domains are %q, of %v", st.VitalDomains, r.picture.Load().targets)
		}
	})
}

// A stager tells the catalog of its stamp when it joins, and may be listed before any probe has reached it.
func TestStampedFolderIsSweptBeforeItsFirstProbe(t *testing.T) {
	const id = 4
	r := newRig(t, 30, 1)
	attempt := must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenUpload{})).Gen
	must.Get(remote.Do(r.ctx, r.Cluster, storage.CloseAttempts{IDs: []uint64{attempt}}))
	r.put(storage.Location{Node: id, Gen: attempt, Attempt: attempt}, 10)
	boot := r.restart(id).BootID
	must.Get(remote.Do(r.ctx, r.Cluster, storage.NodesBooted{BootIDs: map[catalog.NodeID]uint64{id: boot}, Disks: map[catalog.NodeID]uint64{id: 7}}))
	must.Do(r.refresh())
	if found := must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{r.picture.Load().node(id).Node})); found.strays != 1 {
		t.Errorf("the inventory found %+v", found)
	}
}
