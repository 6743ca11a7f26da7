//go:build !purego

package aesgcm

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

// widest is the most AES blocks that this processor takes in one vector, or 0 if it takes only one.
// Package cpu obeys GODEBUG, as the standard library does, but sees the vector forms only beside AVX-512.
var widest = func() int {
	switch x := &cpu.X86; {
	case !x.HasAES || !x.HasPCLMULQDQ || !x.HasAVX2 || !cpuid.CPU.Supports(cpuid.VAES, cpuid.VPCLMULQDQ):
		return 0
	case x.HasAVX512F && x.HasAVX512BW && x.HasAVX512DQ && x.HasAVX512VL:
		return 4
	}
	return 2
}()

// run sets dst to src XOR the key stream, and adds hashed to the hash. All three must be the same number of whole
// groups. Each group is hashed before its part of dst is written.
func (k *vectorKey) run(m *message, dst, src, hashed []byte) {
	switch n := len(dst); {
	case n == 0:
	case k.lanes == 4:
		run512(k, m, &dst[0], &src[:n][0], &hashed[:n][0], n)
	default:
		run256(k, m, &dst[0], &src[:n][0], &hashed[:n][0], n)
	}
}

//go:noescape
func run512(k *vectorKey, m *message, dst, src, hashed *byte, n int)

//go:noescape
func run256(k *vectorKey, m *message, dst, src, hashed *byte, n int)

// substitute applies AES's S-box to each byte.
func substitute(word uint32) uint32
