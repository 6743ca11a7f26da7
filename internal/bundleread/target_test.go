package bundleread

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"granary/internal/format/xet"
)

// randomRun is a whole bundle of random chunks.
func randomRun(chunks, chunkLen int) run {
	all, random := run{to: chunks}, rand.NewChaCha8([32]byte{})
	for range chunks {
		chunk, start := make([]byte, chunkLen), len(all.frames)
		random.Read(chunk)
		all.frames = xet.AppendUncompressed(all.frames, chunk)
		all.table = all.table.Append(xet.ChunkHash(chunk), all.frames[start:], chunk)
	}
	return all
}

// A read that cannot use a shared block rebuilds all of it, frame by frame, however little of it the read wants.
func TestATargetTakesItsRangeFromFramesThatGoBeyondIt(t *testing.T) {
	all := randomRun(8, 100)
	for off := 0; off < len(all.frames); off += 27 {
		for end := off + 27; end <= len(all.frames); end += 27 {
			got := make([]byte, end-off)
			into := bodyTarget(all.ref, all.table, off, end, [][]byte{got}, nil)
			for i := range all.to {
				if err := into.put(int64(all.table.Offset(i)), all.part(i, i+1).frames); err != nil {
					t.Fatalf("bytes %d to %d, frame %d: %v", off, end, i, err)
				}
			}
			if !bytes.Equal(got, all.frames[off:end]) {
				t.Fatalf("bytes %d to %d are wrong", off, end)
			}
		}
	}
}

func TestATargetRefusesAFrameAfterAGap(t *testing.T) {
	all := randomRun(2, 100)
	into := bodyTarget(all.ref, all.table, 0, len(all.frames), [][]byte{make([]byte, len(all.frames))}, nil)
	if into.put(int64(all.table.Offset(1)), all.part(1, 2).frames) == nil {
		t.Error("the second frame was taken without the first")
	}
}
