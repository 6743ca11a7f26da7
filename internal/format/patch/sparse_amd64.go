//go:build !purego

package patch

// Without AVX-512, giving every element its code takes most of the time of decoding. If few have moved, it is quicker to copy the
// base, and find the element of each code that is not zero.

import "github.com/klauspost/cpuid/v2"

// hasQuickDeposit is false on AMD's processors before Zen 3, where PDEP takes hundreds of cycles.
var hasQuickDeposit = cpuid.CPU.VendorID == cpuid.Intel || cpuid.CPU.Family >= 0x19

// survey says, for each class and each group of a tile, which elements have that class and how many they are.
type survey struct {
	members [numClasses][64]uint64
	counts  [numClasses][64]uint16
}

func applyFew16AVX2(s *streams, codes, base, data []byte, shift uint, places *placesInTile) {
	var m survey
	clear(codes)
	survey16AVX2(&m, base[:2*len(codes)], data[:2*len(codes)], shift)
	for k, stream := range s {
		unread := stream[len(stream):][:len(codes)+group]
		s[k] = stream[:len(stream)+moveClassAVX2(&unread[0], &m.members[k], &m.counts[k], places, &codes[0], &data[0])]
	}
}

// survey16AVX2 also copies base to data. It takes 1 to 64 groups.
//
//go:noescape
func survey16AVX2(m *survey, base, data []byte, shift uint)

// moveClassAVX2 applies a stream's codes to the members of one class. It spoils counts.
//
//go:noescape
func moveClassAVX2(stream *byte, members *[64]uint64, counts *[64]uint16, places *placesInTile, codes, data *byte) (taken int)
