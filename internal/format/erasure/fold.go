package erasure

import (
	"github.com/klauspost/reedsolomon"

	"granary/internal/format/bundle"
	"granary/internal/pool"
)

// foldLen is the length of a fold. Two equal flips that lie a multiple of foldLen apart cancel out. Faults in
// memory tend to repeat at distances that are powers of two, so foldLen is not one.
const foldLen = 31 * 64

// fold is the XOR of all the slices of foldLen bytes in a block.
type fold [foldLen]byte

// simd does XOR three times as fast as crypto/subtle.
var simd reedsolomon.LowLevel

func (f *fold) set(block []byte) {
	clear(f[:])
	for len(block) > 0 {
		n := min(len(block), foldLen)
		simd.GalMulSliceXor(1, block[:n], f[:n])
		block = block[n:]
	}
}

var spareFolds pool.Of[fold]

// fingerprint is the checksum of the block's fold.
func fingerprint(block []byte) uint32 {
	f := spareFolds.Get()
	defer spareFolds.Put(f)
	f.set(block)
	return bundle.Checksum(f[:])
}
