package bundleread

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/gateway/upload"
	"granary/internal/must"
)

func TestAPanicWhileOneCopyIsReadLeavesTheRestToAnother(t *testing.T) {
	r := newRig(t, 0)
	got, calls := make([]byte, len(r.body)), 0
	dst := slices.Collect(slices.Chunk(got, 100_003))
	err := r.Read(r.ctx, r.ref, must.Get(r.Table(r.ctx, r.ref)), 0, dst, func(bundle.Edges) {
		calls++
		if calls == 1 {
			panic("a bug")
		}
	})
	if err != nil || calls != len(dst) || !bytes.Equal(got, r.body) {
		t.Errorf("%d of %d buffers were declared final (%v)", calls, len(dst), err)
	}
}

func TestAPanicInARebuildFailsItAndGivesItsMemoryBack(t *testing.T) {
	r := newRig(t, 0)
	member := must.Get(pack.Code(r.Source(r.ctx, r.ref), r.ref.Hash, nil))
	p := must.Get(pack.Assemble([]*pack.Member{member}))
	stored := must.Get(upload.New(r.cluster, 0).Put(r.ctx, upload.Upload{Hash: p.Hash, Len: int64(len(p.Body)), Body: bytes.NewReader(p.Body)}))
	g := storage.Generation{Ref: member.Ref(stored.Gen + 1), CarrierRefs: []bundle.Ref{stored},
		Patch: &storage.Patch{Place: storage.Place(p.Places[0]), Carriers: []storage.Carrier{{Hash: p.Hash}}}}
	dst := [][]byte{make([]byte, 1000), make([]byte, g.Ref.BodyLen-1000)}
	err := r.fromCarriers(r.ctx, g, bodyTarget(g.Ref, member.Table(), 0, int(g.Ref.BodyLen), dst, func(bundle.Edges) { panic("a bug") }))
	if !errors.Is(err, must.ErrPanicked) || !r.memory.TryAcquire(1, r.memorySize) {
		t.Errorf("it ended with %v, or still has memory", err)
	}
}
