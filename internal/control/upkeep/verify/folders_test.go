package verify_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/control/upkeep/verify"
	"granary/internal/must"
	"granary/internal/piece"
)

// The rig's hosts have folders without stamps, like those that the first release wrote.

func TestSwappedFoldersWithoutStampsAreLeftAlone(t *testing.T) {
	upkeeptest.AtEachVersion(t, func(t *testing.T, r *upkeeptest.Rig) {
		g := r.Seal()
		hosts := upkeeptest.HostsOf(g)
		swap := func() {
			for pair := range slices.Chunk(hosts, 2) {
				r.Dirs[pair[0]], r.Dirs[pair[1]] = r.Dirs[pair[1]], r.Dirs[pair[0]]
			}
		}
		before := r.PiecesOn(hosts...)
		swap()
		// The leader hears of one host before the other of its pair.
		r.Stores[hosts[1]] = must.Get(piece.Open(r.Dirs[hosts[1]], 0))
		for _, heard := range [][]catalog.NodeID{hosts[:1], hosts} {
			if said := r.TakeStock(heard...); r.PiecesOn(hosts...) != before || !strings.Contains(said, "its pieces are listed on node-") {
				t.Fatalf("%d of %d pieces are left, and the operator is told %q", r.PiecesOn(hosts...), before, said)
			}
		}
		if p := r.Picture(); r.Counting(g.Ref.Gen) != 0 || p.TargetHosts != 2 {
			t.Fatalf("%d shards count, and %d hosts take more", r.Counting(g.Ref.Gen), p.TargetHosts)
		}
		swap()
		if said := r.TakeStock(hosts...); r.Counting(g.Ref.Gen) != storage.Shards || said != "" {
			t.Fatalf("after swapping back %d shards count, with %q", r.Counting(g.Ref.Gen), said)
		}
	})
}

func TestAnotherClustersFolderIsNeverSwept(t *testing.T) {
	upkeeptest.AtEachVersion(t, func(t *testing.T, r *upkeeptest.Rig) {
		// Its twin has given the same numbers to a bundle of the same size.
		twin := upkeeptest.NewRig(t, 32, 32)
		ours, theirs := r.Seal(), twin.Seal()
		for i, host := range upkeeptest.HostsOf(ours)[:2] { // first with the very name that is listed there, then with another host's
			r.Dirs[host] = twin.Dirs[theirs.Shards[2*i].Node]
			r.Stores[host] = must.Get(piece.Open(r.Dirs[host], 0))
			before := r.PiecesOn(host)
			r.TakeStock(host)
			must.Get(r.Cleaner.Pass(r.Ctx, struct{}{}))
			if r.PiecesOn(host) != before || i > 0 && r.Picture().Node(host).State() != leaderapi.WrongFolder {
				t.Fatalf("case %d: %d of %d pieces are left, on a host that is %s", i, r.PiecesOn(host), before, r.Picture().Node(host).State())
			}
		}
	})
}

func TestPiecesOfUnknownOriginOutliveLaterWrites(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 30)
	gone := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{})).Gen
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.CloseAttempts{IDs: []uint64{gone}}))
	r.Put(storage.Location{Node: 4, Gen: gone, Attempt: gone}, 9)
	if said := r.TakeStock(4); r.Picture().Node(4).State() != leaderapi.Up || !strings.Contains(said, "node-4 (1)") {
		t.Fatalf("the host is %s, with %q", r.Picture().Node(4).State(), said)
	}
	for range 2 * verify.Convincing {
		r.Seal()
	}
	later := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{})).Gen
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.CloseAttempts{IDs: []uint64{later}}))
	r.Put(storage.Location{Node: 4, Gen: later, Attempt: later}, 9)
	r.TakeStock(4)
	if r.PiecesOn(4) != 2*verify.Convincing+1 {
		t.Fatalf("it holds %d pieces, want its shards and the unknown one", r.PiecesOn(4))
	}
}

func TestHostThatIsAddedWithPiecesIsNotTakenForEmpty(t *testing.T) {
	upkeeptest.AtEachVersion(t, func(t *testing.T, r *upkeeptest.Rig) {
		r.Seal()
		known := r.Picture().Node(4).Node
		r.Put(storage.Location{Node: 4, Gen: 1, Attempt: 1, Index: 31}, 9)
		r.Put(storage.Location{Node: 4, Gen: 1, Attempt: 1, Index: 32}, 9)
		before := r.PiecesOn(4)
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.RemoveNode{Name: known.Name}))
		id := must.Get(remote.Do(r.Ctx, r.Cluster, storage.AddNodes{Nodes: []storage.Node{{Name: known.Name, Role: storage.Host, URL: known.URL}}}))[0].ID
		for range 3 {
			must.Get(r.Cleaner.Pass(r.Ctx, struct{}{}))
		}
		if r.PiecesOn(4) != before || r.Picture().Node(id).State() != leaderapi.WrongFolder {
			t.Fatalf("%d of %d pieces are left, on a host that is %s", r.PiecesOn(4), before, r.Picture().Node(id).State())
		}
	})
}

func TestUnlistedShardGoesOnlyWhileItsBundleCanDoWithoutIt(t *testing.T) {
	upkeeptest.AtEachVersion(t, func(t *testing.T, r *upkeeptest.Rig) {
		g := r.Seal()
		hosts := upkeeptest.HostsOf(g)
		sweep := func() int {
			return must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{r.Picture().Node(hosts[0]).Node})).Strays
		}
		listed := storage.Location{Node: hosts[1], Gen: g.Ref.Gen, Attempt: g.Ref.Gen, Index: 1}
		shard := must.Get(os.ReadFile(must.Get(r.Stores[listed.Node].Open(piece.NameAt(listed))).Name()))
		write := func(host catalog.NodeID) {
			must.Get(r.Stores[host].Put(piece.Put{Name: piece.NameAt(listed), Len: int64(len(shard))}, bytes.NewReader(shard)))
		}
		sweep() // of any spare that the placement left
		write(hosts[0])
		must.Do(r.Stores[listed.Node].Delete(piece.NameAt(listed)))
		if sweep() != 0 || len(r.Inventory.Strays().Warnings()) == 0 {
			t.Fatal("a shard that was moved to another host was swept, or kept in silence")
		}
		write(listed.Node)
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.NodesLost{IDs: hosts[9:]}))
		must.Do(r.Health.Refresh())
		if sweep() != 0 {
			t.Fatal("a shard of a lost bundle was swept")
		}
		r.TakeStock(hosts[9:]...)
		if sweep() != 1 || len(r.Inventory.Strays().Warnings()) != 0 {
			t.Fatal("a spare was kept for a bundle that is whole")
		}
	})
}

// A stager tells the catalog of its stamp when it joins, and may be listed before any probe has reached it.
func TestStampedFolderIsSweptBeforeItsFirstProbe(t *testing.T) {
	const id = 4
	r := upkeeptest.NewRig(t, 30, 1)
	attempt := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{})).Gen
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.CloseAttempts{IDs: []uint64{attempt}}))
	r.Put(storage.Location{Node: id, Gen: attempt, Attempt: attempt}, 10)
	boot := r.Restart(id).BootID
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.NodesBooted{BootIDs: map[catalog.NodeID]uint64{id: boot}, Disks: map[catalog.NodeID]uint64{id: 7}}))
	must.Do(r.Health.Refresh())
	if found := must.Get(r.Inventory.Take(r.Ctx, storage.Host, []storage.Node{r.Picture().Node(id).Node})); found.Strays != 1 {
		t.Errorf("the inventory found %+v", found)
	}
}
