package recovery_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
)

func TestOnlyGoodOrphansAreAdoptedAndNoneIsDeleted(t *testing.T) {
	r := upkeeptest.NewRig(t, 33, 3)
	body, hash := make([]byte, 100), xet.Hash{1}
	table := bundle.Table(nil).Append(hash, body, body)
	g := storage.RecordUpload{Ref: table.Ref(must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: hash})).Gen, hash)}
	for i := range uint8(storage.Shards) {
		g.Receipts = append(g.Receipts, storage.Receipt{Node: 7 + catalog.NodeID(i), BootID: 1, Index: i})
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, g))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1}))

	// Lost commands moved three shards. Host 5 has damaged its own, and the old place of host 6's is not known to be empty.
	encoder := must.Get(erasure.NewCoder(g.Ref, g.Key).NewEncoder(erasure.Checked(append(body, table...)), []int{0, 1, 2}, g.Ref.Gen+1))
	var moved, old []storage.Location
	for i := range uint8(3) {
		at := storage.Location{Node: 4 + catalog.NodeID(i), Gen: g.Ref.Gen, Attempt: g.Ref.Gen + 1, Index: i}
		var shard bytes.Buffer
		must.Do(encoder.WriteShard(&shard, int(i)))
		shard.Bytes()[shard.Len()-1] ^= i & 1
		must.Get(r.Stores[at.Node].Put(piece.Put{Name: piece.NameAt(at), Len: int64(shard.Len())}, &shard))
		moved, old = append(moved, at), append(old, storage.Location{Node: at.Node + 3, Gen: at.Gen, Attempt: at.Gen, Index: i})
	}
	isListed := func(at storage.Location) (sound bool) {
		r.Control.View(func(v *catalog.View) {
			p, listed := storage.PieceAt(v, at)
			sound = listed && !p.Missing
		})
		return sound
	}
	expect := func(want ...bool) {
		t.Helper()
		must.Get(r.Inventory.Take(r.Ctx, storage.Host, r.Picture().Reachable(storage.Host)[:3]))
		must.Do(r.Orphans.Adopt(r.Ctx))
		for i, at := range moved {
			must.Do(must.Get(r.Stores[at.Node].Open(piece.NameAt(at))).Close())
			if got := isListed(at); got != want[i] {
				t.Errorf("whether %+v is listed should be %v", at, want[i])
			}
		}
	}
	must.Do(r.Marker.RecordFindings(r.Ctx, leaderapi.Result{Bad: old[:2]}, nil))
	expect(true, false, false)
	must.Do(r.Marker.RecordFindings(r.Ctx, leaderapi.Result{Bad: old[2:]}, nil))
	expect(true, false, true)
}

// A drain waits for its host to be searched, and a host whose disk is read-only is the very one to drain.
func TestAHostIsSearchedThoughItsStraysCannotBeDeleted(t *testing.T) {
	r := upkeeptest.NewRig(t, 1, 1)
	const host = 4
	gen := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: xet.Hash{1}})).Gen
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{{Attempt: gen, Gen: gen}}}))
	r.Put(storage.Location{Node: host, Gen: gen, Attempt: gen}, 100)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1}))
	var refusals atomic.Int64
	r.Intercept(t, host, func(w http.ResponseWriter, req *http.Request) bool {
		deletes := strings.Contains(req.URL.Path, "delete")
		if deletes {
			refusals.Add(1)
			w.WriteHeader(http.StatusInternalServerError)
		}
		return deletes
	})
	for range 2 { // the second call records what the first has found
		must.Do(r.Orphans.Search(r.Inventory, storage.Host))
	}
	r.Control.View(func(v *catalog.View) {
		if !storage.IsSearched(v, host) || refusals.Load() == 0 {
			t.Errorf("searched is %v, after %d refused deletions", storage.IsSearched(v, host), refusals.Load())
		}
	})
}
