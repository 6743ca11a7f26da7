package upkeep

import (
	"errors"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
)

var _ = []resting{storage.OpenUpload{}, storage.RecordUpload{}, committing.MakeCommit{}, discussions.Merge{}, lifecycle.BeginDuplicate{}, lifecycle.ContinueDuplicate{}}

func TestUploadAfterAGapRestsOnlyOnPiecesThatAreThere(t *testing.T) {
	for version := catalog.Floor; version <= catalog.Latest; version++ {
		r := newRigAt(t, version, 30, 30)
		onHosts := func(i int) catalog.NodeID { return catalog.NodeID(4 + i) }
		intact, deleted := r.place(onHosts), r.place(onHosts)
		must.Get(remote.Do(r.ctx, r.Cluster, storage.LeaveGap{Era: 1}))
		must.Do(r.disks[deleted[7].Node].Delete(piece.NameAt(deleted[7])))
		open := func(shards []storage.Location) storage.OpenUpload {
			var hash xet.Hash
			must.Do(r.read(func(v *catalog.View) { g, _ := storage.GenerationByID(v, shards[0].Gen); hash = g.Ref.Hash }))
			return storage.OpenUpload{Hash: hash}
		}
		for want, cmd := range map[bool]storage.OpenUpload{true: open(intact), false: open(deleted)} {
			must.Do(r.confirmPieces(r.ctx, cmd))
			if got := must.Get(remote.Do(r.ctx, r.Cluster, cmd)).Stored; got != want {
				t.Errorf("at version %d, Stored is %v for a bundle for which it should be %v", version, got, want)
			}
		}

		must.Get(r.inventory(r.ctx, storage.Host, r.picture.Load().reachable(storage.Host)))
		cmd := open(intact)
		must.Do(r.read(func(v *catalog.View) {
			if left := r.doubtfulPieces(v, cmd); len(left) > 0 {
				t.Errorf("at version %d, %d hosts are still asked after their inventory", version, len(left))
			}
		}))
	}
}

func TestUploadAfterAGapWaitsUntilEnoughHostsAnswer(t *testing.T) {
	for answering, want := range map[int]error{9: errUnconfirmed, 10: nil} {
		r := newRigAt(t, catalog.Latest, 30, 30)
		shards := r.place(func(i int) catalog.NodeID { return catalog.NodeID(4 + i) })
		must.Get(remote.Do(r.ctx, r.Cluster, storage.LeaveGap{Era: 1}))
		p := *r.picture.Load()
		p.nodes = slices.Clone(p.nodes)
		for _, at := range shards[answering:] {
			p.node(at.Node).up = false
		}
		r.picture.Store(&p)
		var cmd storage.OpenUpload
		must.Do(r.read(func(v *catalog.View) { g, _ := storage.GenerationByID(v, shards[0].Gen); cmd.Hash = g.Ref.Hash }))
		if err := r.confirmPieces(r.ctx, cmd); !errors.Is(err, want) {
			t.Errorf("with %d hosts answering: %v", answering, err)
		}
	}
}
