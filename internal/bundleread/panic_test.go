package bundleread

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"granary/internal/format/bundle"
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
	g, table := r.patchWithoutBase()
	dst := [][]byte{make([]byte, 1000), make([]byte, g.Ref.BodyLen-1000)}
	err := r.fromCarriers(r.ctx, g, bodyTarget(g.Ref, table, 0, int(g.Ref.BodyLen), dst, func(bundle.Edges) { panic("a bug") }))
	if !errors.Is(err, must.ErrPanicked) || !r.warm.TryAcquire(1, r.memorySize) || !r.cold.TryAcquire(1, r.memorySize) {
		t.Errorf("it ended with %v, or still has memory", err)
	}
}
