package recode_test

import (
	"bytes"
	"slices"
	"testing"

	"granary/internal/bundleread"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/shardio"
	"granary/internal/stager/latest"
)

func TestStepsFormShortChainsAndNeedNoBaseUnlessTheirMemoryIsLost(t *testing.T) {
	const size, steps, lostBefore = 1 << 20, 40, 5
	hub := ingesttest.New(t)
	to := hub.User("ann")
	previous, s, kept := hub.Push(to, ingesttest.Trained(0, size)).Bundles[0], addStager(t, hub), latest.New(64<<20)
	defer kept.Drop()
	s.KeepLatestIn(kept)

	var refs []bundle.Ref
	for step := 1; step <= steps; step++ {
		known, release := kept.Borrow([]xet.Hash{previous})
		if step == lostBefore {
			clear(known[previous].Bytes[8<<10:][:4<<10])
		}
		release()
		before := s.FromMemory()
		ref := must.Get(s.Receive(t.Context(), sentAs(to, ingesttest.Trained(step, size), ingesttest.Trained(step-1, size), previous, 0)))
		if fromMemory := s.FromMemory() > before; ref.Gen == 0 || fromMemory != (step > 2 && step != lostBefore) {
			t.Fatalf("step %d is generation %d, and began from memory: %t", step, ref.Gen, fromMemory)
		}
		previous, refs = ref.Hash, append(refs, ref)
	}

	must.Do(hub.Cluster.Refresh(t.Context()))
	bundles := bundleread.New(hub.Cluster, shardio.New(hub.Cluster))
	var depths []int
	var last *pack.Index
	for _, ref := range refs {
		must.Do(bundles.Verify(t.Context(), ref))
		last = must.Get(bundles.Index(t.Context(), ref))
		depths = append(depths, last.Depth())
	}
	if !slices.Equal(depths[:3], []int{1, 2, 3}) || slices.Max(depths) != 8 {
		t.Errorf("the depths are %v", depths)
	}
	// A chain ends at a depth of 5 to 8, just where its last hash says so. These patches are too small to end one sooner.
	endsOneIn := map[int]byte{5: 4, 6: 3, 7: 2, 8: 1}
	for i, next := range depths[1:] {
		n := endsOneIn[depths[i]]
		if ends := n > 0 && refs[i].Hash[0]%n == 0; ends && next > 2 || !ends && next != depths[i]+1 {
			t.Errorf("step %d has a depth of %d, among %v", i+2, next, depths)
		}
	}
	loaded := make([]byte, size)
	if err := s.LoadDecoded(t.Context(), previous, last.Table, loaded); err != nil || !bytes.Equal(loaded, ingesttest.Trained(steps, size)) {
		t.Errorf("the last step is loaded wrong (%v)", err)
	}
}

func TestEndingAChainDoesNotUndoTheWishForANewBase(t *testing.T) {
	const size = 1 << 20
	hub := ingesttest.New(t)
	to := hub.User("ann")
	base, s := hub.Push(to, ingesttest.Trained(0, size)), addStager(t, hub)
	last := base.Refs[0]
	ingesttest.Do(hub, storage.MarkForsaken{Bases: []storage.ForsakenBase{{Hash: last.Hash, Chunks: bundle.Chunks(0, last.Chunks()), Closing: true}}})
	for step := 1; !s.HasLastLink(); step++ {
		last = must.Get(s.Receive(t.Context(), sentAs(to, ingesttest.Trained(step, size), ingesttest.Trained(step-1, size), last.Hash, 0)))
	}
	s.EndChains(t.Context())
	must.Do(s.MakePlain(t.Context(), to.Flow(), last))
	if stored := ingesttest.Get(hub, storage.GetBundles{Hashes: []xet.Hash{last.Hash}})[0]; stored.Carriers != nil {
		t.Error("the next step has only the closing base to lean on")
	}
}
