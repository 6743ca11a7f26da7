package bundle

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

// The standard library reads three parts of its input in turn, which the processor cannot fetch ahead from main memory.
// The assembly reads straight through, and folds what it has read onto the bytes that follow by carry-less
// multiplication.

const (
	vectorLen = 64
	roundLen  = 4 * vectorLen // the main loop keeps four vectors going
)

var hasVectorCRC = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ

// folds has the two factors that move 16 bytes ahead by roundLen, and then the two for vectorLen.
var folds = [4]uint64{powerOfX(8*roundLen + 31), powerOfX(8*roundLen - 33), powerOfX(8*vectorLen + 31), powerOfX(8*vectorLen - 33)}

// powerOfX is x to the n, modulo the CRC's polynomial, with the lowest power in bit 31.
func powerOfX(n int) uint64 {
	p := uint64(1) << 31
	for range n {
		p = p>>1 ^ p&1*crc32.Castagnoli
	}
	return p
}

// extendVector extends sum by as many whole vectors of b as it can, and returns how many bytes that was.
func extendVector(sum uint32, b []byte) (_ uint32, done int) {
	if len(b) < roundLen || !hasVectorCRC {
		return sum, 0
	}
	done = len(b) &^ (vectorLen - 1)
	return ^crcAVX512(^sum, &b[0], done, &folds), done
}

//go:noescape
func crcAVX512(state uint32, b *byte, n int, folds *[4]uint64) uint32
