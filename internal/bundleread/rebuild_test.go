package bundleread

import (
	"bytes"
	"slices"
	"testing"

	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/must"
	"granary/internal/upload"
)

// patchWithoutBase returns the rig's bundle as a patched generation. Its pack is staged, and becomes the rig's bundle.
func (r *rig) patchWithoutBase() (storage.Generation, bundle.Table) {
	member := must.Get(pack.Code(r.Source(r.ctx, r.ref), r.ref.Hash, nil))
	p := must.Get(pack.Assemble([]*pack.Member{member}))
	stored := must.Get(upload.New(r.cluster, 0).Put(r.ctx, upload.Upload{Hash: p.Hash, Len: int64(len(p.Body)), Body: bytes.NewReader(p.Body)}))
	g := storage.Generation{Ref: member.Ref(stored.Gen + 1), CarrierRefs: []bundle.Ref{stored},
		Patch: &storage.Patch{Place: storage.Place(p.Places[0]), Carriers: []storage.Carrier{{Hash: p.Hash}}}}
	r.ref, r.body = stored, p.Body
	return g, member.Table()
}

// rebuildAll reads a whole patched generation, and calls done for each 100 kB.
func (r *rig) rebuildAll(g storage.Generation, table bundle.Table, done func()) error {
	dst := slices.Collect(slices.Chunk(make([]byte, g.Ref.BodyLen), 100_000))
	return r.fromCarriers(r.ctx, g, bodyTarget(g.Ref, table, 0, int(g.Ref.BodyLen), dst, func(bundle.Edges) { done() }))
}

func TestARebuildFromHostsHoldsNoMemoryThatAWarmOneNeeds(t *testing.T) {
	r := newRig(t, storage.Shards)
	g, table := r.patchWithoutBase()
	r.cold.TryAcquire(1, r.memorySize)
	must.Do(r.rebuildAll(g, table, func() {}))
	r.cold.Release(1, r.memorySize)

	r.placeWrongly(0, 0, storage.Shards)
	r.Drop()
	must.Do(r.rebuildAll(g, table, func() {
		if !r.warm.TryAcquire(1, r.memorySize) {
			t.Fatal("a read from the hosts holds the warm reads' memory")
		}
		r.warm.Release(1, r.memorySize)
	}))
}

func TestAStepIsGivenOutBeforeAllOfItsCarrierHasCome(t *testing.T) {
	r := newRig(t, 0)
	g, table := r.patchWithoutBase()
	for _, at := range r.copies() {
		r.flip(at, len(r.body)*9/10) // so the end never comes
	}
	given := 0
	if err := r.rebuildAll(g, table, func() { given++ }); err == nil || given == 0 {
		t.Errorf("it gave out %d buffers, and ended with %v", given, err)
	}
}
