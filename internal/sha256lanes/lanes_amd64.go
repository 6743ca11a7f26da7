//go:build !purego

package sha256lanes

import (
	"math"
	"slices"

	"github.com/klauspost/cpuid/v2"
)

var hasSixteen = cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512BW)

// pairsAreSlower is false on AMD's processors, which hash two streams in the time of one. Intel's take half as long again.
var pairsAreSlower = cpuid.CPU.VendorID != cpuid.AMD

// narrowLanes is how many streams can be hashed together without AVX-512.
var narrowLanes = func() int {
	if cpuid.CPU.Supports(cpuid.SHA, cpuid.AVX) {
		return 2
	}
	return 1
}()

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

// hashTogether advances up to MostLanes lanes, whose data have one length, which is not zero.
func hashTogether(lanes []lane) {
	switch {
	case len(lanes) == 1 && narrowLanes == 2:
		hashOne(lanes[0])
	case len(lanes) == 2 && narrowLanes == 2:
		hashTwo(lanes[0], lanes[1])
	case len(lanes) > 2 && hasSixteen:
		hashSixteen(lanes)
	default:
		hashEach(lanes)
	}
}

// pairOrder is the order in which the SHA instructions take the words of a state.
var pairOrder = [8]int{5, 4, 1, 0, 7, 6, 3, 2}

func (s *state) inPairOrder() (ordered state) {
	for i, word := range pairOrder {
		ordered[i] = s[word]
	}
	return ordered
}

func (s *state) setFromPairOrder(ordered state) {
	for i, word := range pairOrder {
		s[word] = ordered[i]
	}
}

// hashOne differs from crypto/sha256 in that it fetches ahead, across pages too.
func hashOne(l lane) {
	s := l.state.inPairOrder()
	oneStream(&s, &l.data[0], len(l.data), &roundConstants)
	l.state.setFromPairOrder(s)
}

func hashTwo(a, b lane) {
	first, second := a.state.inPairOrder(), b.state.inPairOrder()
	twoStreams(&first, &second, &a.data[0], &b.data[:len(a.data)][0], len(a.data), &roundConstants)
	a.state.setFromPairOrder(first)
	b.state.setFromPairOrder(second)
}

func hashSixteen(lanes []lane) {
	var words [8][MostLanes]uint32
	var data [MostLanes]*byte
	n := len(lanes[0].data)
	for i := range data {
		l := lanes[i%len(lanes)] // A lane that is not needed repeats another.
		data[i] = &l.data[:n][0]
		for w, word := range l.state {
			words[w][i] = word
		}
	}
	sixteenStreams(&words, &data, n, &roundConstants)
	for i, l := range lanes {
		for w := range l.state {
			l.state[w] = words[w][i]
		}
	}
}

//go:noescape
func oneStream(s *state, data *byte, n int, k *[64]uint32)

//go:noescape
func twoStreams(a, b *state, dataA, dataB *byte, n int, k *[64]uint32)

//go:noescape
func sixteenStreams(words *[8][MostLanes]uint32, data *[MostLanes]*byte, n int, k *[64]uint32)
