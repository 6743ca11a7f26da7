package recovery_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/control/recovery"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
)

var _ = []recovery.Resting{storage.OpenUpload{}, storage.RecordUpload{}, committing.MakeCommit{}, discussions.Merge{}, lifecycle.BeginDuplicate{}, lifecycle.ContinueDuplicate{}}

func TestUploadAfterAGapRestsOnlyOnPiecesThatAreThere(t *testing.T) {
	for version := catalog.Floor; version <= catalog.Latest; version++ {
		r := upkeeptest.NewRigAt(t, version, 30, 30)
		onHosts := func(i int) catalog.NodeID { return catalog.NodeID(4 + i) }
		intact, deleted := r.Place(onHosts), r.Place(onHosts)
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1}))
		must.Do(r.Stores[deleted[7].Node].Delete(piece.NameAt(deleted[7])))
		open := func(shards []storage.Location) storage.OpenUpload {
			var hash xet.Hash
			must.Do(r.Tenure.Read(func(v *catalog.View) { g, _ := storage.GenerationByID(v, shards[0].Gen); hash = g.Ref.Hash }))
			return storage.OpenUpload{Hash: hash}
		}
		for want, cmd := range map[bool]storage.OpenUpload{true: open(intact), false: open(deleted)} {
			must.Do(r.Confirmer.Confirm(r.Ctx, cmd))
			if got := must.Get(remote.Do(r.Ctx, r.Cluster, cmd)).Stored; got != want {
				t.Errorf("at version %d, Stored is %v for a bundle for which it should be %v", version, got, want)
			}
		}

		must.Get(r.Inventory.Take(r.Ctx, storage.Host, r.Picture().Reachable(storage.Host)))
		cmd := open(intact)
		must.Do(r.Tenure.Read(func(v *catalog.View) {
			if left := r.Confirmer.DoubtfulPieces(v, cmd); len(left) > 0 {
				t.Errorf("at version %d, %d hosts are still asked after their inventory", version, len(left))
			}
		}))
	}
}

func TestUploadAfterAGapWaitsUntilEnoughHostsAnswer(t *testing.T) {
	for answering, want := range map[int]error{9: recovery.ErrUnconfirmed, 10: nil} {
		r := upkeeptest.NewRigAt(t, catalog.Latest, 30, 30)
		shards := r.Place(func(i int) catalog.NodeID { return catalog.NodeID(4 + i) })
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1}))
		p := *r.Picture()
		p.Nodes = slices.Clone(p.Nodes)
		for _, at := range shards[answering:] {
			p.Node(at.Node).Up = false
		}
		confirmer := recovery.NewConfirmer(r.Tenure, func() *fleet.Picture { return &p }, r.Disks, r.Marker, r.Inventory)
		var cmd storage.OpenUpload
		must.Do(r.Tenure.Read(func(v *catalog.View) { g, _ := storage.GenerationByID(v, shards[0].Gen); cmd.Hash = g.Ref.Hash }))
		if err := confirmer.Confirm(r.Ctx, cmd); !errors.Is(err, want) {
			t.Errorf("with %d hosts answering: %v", answering, err)
		}
	}
}

func TestAfterAGapTheCarriersOfAPatchAreConfirmed(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 30)
	place := func(chunk ...byte) bundle.Ref {
		hash, frame := xet.ChunkHash(chunk), new(xet.Encoder).Append(nil, chunk, xet.Uncompressed)
		table := bundle.Table(nil).Append(hash, frame, chunk)
		return r.SealOn(r.Picture().Roster, table.Ref(0, hash), append(frame, table...)).Ref
	}
	member, base := place(1), place(2)
	pack := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{})).Gen
	var swap storage.RecordPack
	must.Do(r.Tenure.Read(func(v *catalog.View) { swap = catalogtest.Pack(v, pack, 1, []xet.Hash{member.Hash, base.Hash}) }))
	must.Get(remote.Do(r.Ctx, r.Cluster, swap))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1}))

	wantAsked := func(cmd recovery.Resting, want map[uint64]int) {
		got := map[uint64]int{}
		must.Do(r.Tenure.Read(func(v *catalog.View) {
			for _, pieces := range r.Confirmer.DoubtfulPieces(v, cmd) {
				for _, p := range pieces {
					got[p.Name.Gen]++
				}
			}
		}))
		if !maps.Equal(got, want) {
			t.Errorf("%T asks for this many pieces of each generation: %v, want %v", cmd, got, want)
		}
	}
	wantAsked(swap, map[uint64]int{base.Gen: storage.Shards})
	wantAsked(storage.OpenUpload{Hash: member.Hash}, map[uint64]int{base.Gen: storage.Shards, pack: storage.Copies})
}
