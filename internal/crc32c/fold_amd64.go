//go:build !purego

package crc32c

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

const (
	// rowLen is the length of the four vectors that are folded side by side.
	rowLen = 256
	// turnLen keeps each call short, since assembly cannot be preempted.
	turnLen = 1 << 20
)

var canFold = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ

// factors carry the two halves of 16 bytes one row forwards. The multiplication itself adds 33 to the exponent.
var factors = [2]uint64{powerOfX(8*rowLen + 64 - 33), powerOfX(8*rowLen - 33)}

// powerOfX is modulo the polynomial, with the highest term in the lowest bit.
func powerOfX(n int) uint64 {
	power := uint64(1) << 31
	for range n {
		power = power>>1 ^ power&1*crc32.Castagnoli
	}
	return power
}

func updateByVectors(sum uint32, b []byte) (_ uint32, rest []byte) {
	for canFold && len(b) >= 4*rowLen {
		n := min(len(b)/rowLen*rowLen, turnLen)
		sum, b = ^fold(^sum, b[:n], &factors), b[n:]
	}
	return sum, b
}

// fold takes two or more whole rows.
//
//go:noescape
func fold(state uint32, rows []byte, factors *[2]uint64) uint32
