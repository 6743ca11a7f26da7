package erasure

import (
	"math/rand/v2"
	"testing"

	"granary/internal/must"
)

func TestAFoldIsTheXOROfItsSlices(t *testing.T) {
	all := make([]byte, 2*blockLen)
	must.Get(rand.NewChaCha8([32]byte{}).Read(all))
	var got fold // it is not cleared between blocks
	for off, n := range []int{blockLen, 0, 1, 63, foldLen - 1, foldLen, foldLen + 1, 2 * foldLen, MaxSealedLen} {
		var want fold
		block := all[off:][:n]
		for i, b := range block {
			want[i%foldLen] ^= b
		}
		got.set(block)
		if got != want {
			t.Errorf("the fold of %d bytes is wrong", n)
		}
	}
}
