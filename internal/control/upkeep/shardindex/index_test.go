package shardindex_test

import (
	"context"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
)

func TestLeaderPlacesWhileItsIndexIsBuilt(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 0)
	hash := xet.ChunkHash(nil)
	upload := storage.RecordUpload{Ref: bundle.Ref{Gen: must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: hash})).Gen, Hash: hash, BodyLen: 100, TableLen: 48}}
	for id := range catalog.NodeID(3) {
		upload.Receipts = append(upload.Receipts, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, upload))
	ctx, stop := context.WithCancel(r.Ctx)
	r.Ctx = ctx
	r.Elect()
	defer r.Tenure.Wait()
	defer stop()
	r.Index.NeverFinishBuilding()
	r.Tenure.Began = time.Time{}
	r.Tenure.Go(func() {
		repair.WatchStaged(r.Tenure, r.Picture, r.Dispatcher, func() <-chan struct{} { return nil })
	})
	if jobs := must.Get(r.Dispatcher.Poll(r.Ctx, leaderapi.Poll{Stager: 1, Memory: 1 << 30})); len(jobs) != 1 || jobs[0].Kind != leaderapi.Place {
		t.Fatalf("the jobs are %+v", jobs)
	}
	if st := must.Get(r.Reporter.Describe()); !st.Pending.Census {
		t.Fatal("the status does not say that the census is pending")
	}
}

// A confirmation does not wait for such a command, and the feed has reported it before the index began to follow.
func TestTheIndexHasACommandThatWasBeingWrittenWhenItBegan(t *testing.T) {
	r := upkeeptest.NewRig(t, storage.Shards, 0)
	hash := xet.ChunkHash(nil)
	upload := storage.RecordUpload{Ref: bundle.Ref{Gen: must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: hash})).Gen, Hash: hash, BodyLen: 100, TableLen: 48}}
	for id := range catalog.NodeID(3) {
		upload.Receipts = append(upload.Receipts, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
	}
	for i := range storage.Shards {
		upload.Receipts = append(upload.Receipts, storage.Receipt{Node: upkeeptest.InOrder(i), BootID: 1, Index: uint8(i)})
	}
	write := r.Control.RunUnwritten(catalog.NewRequest(upload))
	soon, cancel := context.WithTimeout(r.Ctx, 200*time.Millisecond)
	defer cancel()
	_ = r.Index.CatchUp(soon) // It may wait for the command.
	must.Do(write())
	must.Do(r.Index.CatchUp(r.Ctx))
	if !r.Index.HasShards(upkeeptest.InOrder(0)) {
		t.Errorf("the index lacks a bundle that has %d shards", r.Counting(upload.Ref.Gen))
	}
}
