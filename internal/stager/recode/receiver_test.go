package recode_test

import (
	"bytes"
	"slices"
	"testing"

	"granary/internal/bundleread"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
	"granary/internal/stager/hashrelay"
	"granary/internal/stager/kept"
	"granary/internal/stager/recode"
)

func TestAStepOnAClosingBaseIsStoredAsAPatchAndQueuedAsTheNewBase(t *testing.T) {
	const size = 1 << 20
	hub := ingesttest.New(t)
	to := hub.User("ann")
	base := hub.Push(to, ingesttest.Trained(0, size))
	bundles := bundleread.New(hub.Cluster, shardio.New(hub.Cluster))
	bundles.Shelf = kept.NewShelf(must.Get(piece.Open(t.TempDir(), 0)), func(uint64) bool { return false })
	receiver := recode.NewReceiver(recode.NewCoder(hub.Cluster, bundles), hashrelay.NewWorker(nil, nil, nil, 0), 256<<20)

	push := func(step, wantedBases int) {
		t.Helper()
		data, block := ingesttest.Trained(step, size), pushed.Block{Request: patch.Request{{Len: size, Base: base.SHA256.String()}}}
		block.Coded = patch.Encode(nil, block.Request, ingesttest.Trained(0, size), data)
		var tree xet.Tree
		for chunk := range slices.Chunk(data, 64<<10) {
			tree.Add(xet.ChunkHash(chunk), len(chunk))
			block.Chunks = append(block.Chunks, xet.Chunk{Hash: xet.ChunkHash(chunk), Size: uint32(len(chunk))})
		}
		plan := leaderapi.BundlePlan{Hash: tree.BundleHash(), Plan: patch.Plan{{Len: size, Base: base.Bundles[0].String()}}}
		ref := must.Get(receiver.Receive(t.Context(), recode.Sent{Flow: to.Flow(), BundlePlan: plan, Body: bytes.Join(pushed.Bundle{block}.Pieces(), nil)}))
		if got := receiver.WantedBases(); ref.Gen == 0 || got != wantedBases {
			t.Fatalf("step %d is generation %d, and %d new bases are wanted", step, ref.Gen, got)
		}
	}
	forsake := func(closing bool) {
		ingesttest.Do(hub, storage.MarkForsaken{Bases: []storage.ForsakenBase{{Hash: base.Bundles[0], Chunks: bundle.Chunks(0, base.Refs[0].Chunks()), Closing: closing}}})
	}
	push(1, 0)
	forsake(false)
	push(2, 0)
	forsake(true)
	push(3, 1)
}
