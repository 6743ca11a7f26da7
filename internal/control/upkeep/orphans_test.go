package upkeep

import (
	"bytes"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
)

func TestOnlyGoodOrphansAreAdoptedAndNoneIsDeleted(t *testing.T) {
	r := newRig(t, 33, 3)
	body, hash := make([]byte, 100), xet.Hash{1}
	table := bundle.Table(nil).Append(hash, body, body)
	g := storage.RecordUpload{Ref: table.Ref(must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenUpload{Hash: hash})).Gen, hash)}
	for i := range uint8(storage.Shards) {
		g.Receipts = append(g.Receipts, storage.Receipt{Node: 7 + catalog.NodeID(i), BootID: 1, Index: i})
	}
	must.Get(remote.Do(r.ctx, r.Cluster, g))
	must.Get(remote.Do(r.ctx, r.Cluster, storage.LeaveGap{Era: 1}))

	// Lost commands moved three shards. Host 5 has damaged its own, and the old place of host 6's is not known to be empty.
	encoder := must.Get(erasure.NewCoder(g.Ref, g.Key).NewEncoder(append(body, table...), []int{0, 1, 2}, g.Ref.Gen+1))
	var moved, old []storage.Location
	for i := range uint8(3) {
		at := storage.Location{Node: 4 + catalog.NodeID(i), Gen: g.Ref.Gen, Attempt: g.Ref.Gen + 1, Index: i}
		var shard bytes.Buffer
		must.Do(encoder.WriteShard(&shard, int(i)))
		shard.Bytes()[shard.Len()-1] ^= i & 1
		must.Get(r.disks[at.Node].Put(piece.Put{Name: piece.NameAt(at), Len: int64(shard.Len())}, &shard))
		moved, old = append(moved, at), append(old, storage.Location{Node: at.Node + 3, Gen: at.Gen, Attempt: at.Gen, Index: i})
	}
	expect := func(want ...bool) {
		t.Helper()
		must.Get(r.inventory(r.ctx, storage.Host, r.picture.Load().reachable(storage.Host)[:3]))
		must.Do(r.adoptOrphans(r.ctx))
		for i, at := range moved {
			must.Do(must.Get(r.disks[at.Node].Open(piece.NameAt(at))).Close())
			if got := len(must.Get(r.matching([]storage.Location{at}, notMissing))) == 1; got != want[i] {
				t.Errorf("whether %+v is listed should be %v", at, want[i])
			}
		}
	}
	must.Get(r.markMissing(r.ctx, old[:2]))
	expect(true, false, false)
	must.Get(r.markMissing(r.ctx, old[2:]))
	expect(true, false, true)
}
