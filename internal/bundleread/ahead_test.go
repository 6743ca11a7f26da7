package bundleread

import (
	"bytes"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/must"
)

func TestExpectedChunksAreLoadedSideBySideWithinTheirRoom(t *testing.T) {
	r := newRig(t, 0)
	table := must.Get(r.Table(r.ctx, r.ref))
	var chunks bundle.ChunkSet
	for i := 0; i+2 <= table.Chunks(); i += 3 {
		chunks.Add(i, i+2)
	}
	for room, leastRuns := range map[int]int{1: 1, 400_000: 5} {
		src, mostRuns := r.Source(r.ctx, r.ref), 0
		src.ReadAhead(int64(room))
		src.ExpectFrames([]pack.Base{{Hash: r.ref.Hash, Chunks: chunks}})
		for from, to := range chunks.Runs() {
			for i := from; i < to; i++ {
				frame, loaded := must.Get(src.Frames(r.ref.Hash, i, i+1)), 0
				for _, run := range src.loaded {
					loaded += run.len()
				}
				if !bytes.Equal(frame, r.body[table.Offset(i):table.Offset(i+1)]) || loaded > max(room, len(frame)) {
					t.Errorf("chunk %d is wrong, or %d bytes are loaded where %d may be", i, loaded, room)
				}
				mostRuns = max(mostRuns, len(src.loaded))
			}
		}
		src.Close()
		if mostRuns < leastRuns {
			t.Errorf("with room for %d bytes, at most %d runs came together", room, mostRuns)
		}
	}
}
