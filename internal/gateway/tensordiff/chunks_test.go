package tensordiff

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/format/safetensors"
)

// Tensors of every size change a little, wholly or not at all, and lie at other offsets in the new file.
func TestNoVerdictIsWrongAndLargeTensorsGetOne(t *testing.T) {
	for seed := range 40 {
		source := rand.NewChaCha8([32]byte{byte(seed)})
		random := rand.New(source)
		noise := func(n int) []byte {
			b := make([]byte, n)
			_, _ = source.Read(b)
			return b
		}
		var tensors []Tensor
		old, now := noise(100), noise(100+8*random.IntN(2))
		for range 30 {
			before := noise(1 + random.IntN(1<<(1+random.IntN(21))))
			if random.IntN(8) == 0 {
				clear(before)
			}
			after := slices.Clone(before)
			switch random.IntN(3) {
			case 0:
				after[random.IntN(len(after))]++
			case 1:
				after = noise(len(after))
			}
			span := func(file []byte) Version {
				return Version{Tensor: safetensors.Tensor{From: int64(len(file)), To: int64(len(file) + len(after))}}
			}
			tensors = append(tensors, Tensor{Old: span(old), New: span(now)})
			old, now = append(old, before...), append(now, after...)
		}
		oldFile, newFile := &chunkList{chunks: cut(old)}, &chunkList{chunks: cut(now)}
		for i, tensor := range tensors {
			tensor.judge(oldFile, newFile)
			before, after := old[tensor.Old.From:tensor.Old.To], now[tensor.New.From:tensor.New.To]
			var differing int64
			for i := range before {
				if before[i] != after[i] {
					differing++
				}
			}
			wrong := tensor.Verdict == Changed && bytes.Equal(before, after) || tensor.Verdict == Unchanged && differing > 0
			if wrong || tensor.Unmatched < differing || tensor.Verdict == Undecided && differing > 512<<10 {
				t.Errorf("seed %d: tensor %d differs in %d bytes: %+v", seed, i, differing, tensor)
			}
		}
	}
}
