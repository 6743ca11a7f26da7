package repair

import (
	"math/rand/v2"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
)

// tableCutAt returns a table whose chunks end at those of the offsets for which isCut is true, and at size.
func tableCutAt(size int, isCut func(offset int) bool) (t bundle.Table) {
	for offset := 1; offset <= size; offset++ {
		if offset == size || isCut(offset) {
			t = t.AppendEntry(bundle.Entry{FrameLen: 1, Len: offset - t.DecodedOffset(t.Chunks())})
		}
	}
	return t
}

func TestAFileGetsItsOffsetInABaseWhoseEarlierChunksAreUnknown(t *testing.T) {
	const size, header, meanChunk = 1 << 20, 1000, 32 << 10
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		first, offset, sharedCuts := 1+rng.IntN(50), 1+rng.IntN(1<<22), map[int]bool{}
		old := tableCutAt(size, func(at int) bool {
			isCut := rng.IntN(meanChunk) == 0
			if isCut && seed%2 == 0 { // With an odd seed every weight has changed.
				sharedCuts[at] = rng.IntN(2) == 0
			}
			return isCut
		})
		base := pack.Base{}
		for i := range old.Chunks() {
			if old.DecodedOffset(i+1) > header {
				base.Chunks.Add(first+i, first+i+1)
			}
		}
		x := &pack.Index{Table: tableCutAt(size, func(at int) bool { return sharedCuts[at] || rng.IntN(2*meanChunk) == 0 }),
			Plan: patch.Plan{{Offset: header, Len: size - header, Base: base.Hash.String(), BaseOffset: int64(offset + header)}}}

		left := remainsIn(nil)
		left.take(first, old.Chunks(), &source{table: old, chunks: bundle.Chunks(0, old.Chunks())}, 0)
		if !left.layOut().Lacks(first, first+1) {
			t.Fatalf("seed %d: a chunk has a place that nothing gives", seed)
		}
		left.alignWith(x, base)
		if got := left.layOut(); got.Lacks(first, first+old.Chunks()) || got.DecodedOffset(first) != offset {
			t.Errorf("seed %d: the file is at %d, and not at %d", seed, got.DecodedOffset(first), offset)
		}
	}
}
