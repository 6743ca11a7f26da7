//go:build !purego

package sha256pair

import (
	"math"
	"slices"

	"github.com/klauspost/cpuid/v2"
)

var canPair = cpuid.CPU.Supports(cpuid.SHA, cpuid.AVX)

// roundConstants are the first 32 bits of the fractions of the cube roots of the first 64 primes.
var roundConstants = func() (k [64]uint32) {
	var primes []int
	for n := 2; len(primes) < len(k); n++ {
		if !slices.ContainsFunc(primes, func(p int) bool { return n%p == 0 }) {
			k[len(primes)] = uint32(uint64(math.Cbrt(float64(n)) * (1 << 32)))
			primes = append(primes, n)
		}
	}
	return k
}()

// hashTwo advances a by dataA, which is one or more whole blocks, and b by as many bytes of dataB.
func hashTwo(a, b *state, dataA, dataB []byte) {
	twoStreams(a, b, &dataA[0], &dataB[:len(dataA)][0], len(dataA), &roundConstants)
}

//go:noescape
func twoStreams(a, b *state, dataA, dataB *byte, n int, k *[64]uint32)
