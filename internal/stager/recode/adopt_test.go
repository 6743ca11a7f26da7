package recode_test

import (
	"bytes"
	"slices"
	"testing"

	"granary/internal/bundleread"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/shardio"
	"granary/internal/stager/latest"
)

func TestStepsFormShortChainsAndNeedNoBaseUnlessTheirMemoryIsLost(t *testing.T) {
	const size, steps, lostBefore = 1 << 20, 14, 5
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
	if !slices.Equal(depths[:3], []int{1, 2, 3}) || slices.Max(depths) > 6 {
		t.Errorf("the depths are %v", depths)
	}
	loaded := make([]byte, size)
	if err := s.LoadDecoded(t.Context(), previous, last.Table, loaded); err != nil || !bytes.Equal(loaded, ingesttest.Trained(steps, size)) {
		t.Errorf("the last step is loaded wrong (%v)", err)
	}
}
