package xet

import "golang.org/x/sys/cpu"

// vectorWords is how many four-byte words one iteration of the assembly loops moves.
const vectorWords = 32

// groupVector groups as much of chunk as it can in multiples of vectorWords, and returns how many words that was.
func groupVector(p *[4][]byte, chunk []byte) (words int) {
	if words = len(chunk) / 4 &^ (vectorWords - 1); words == 0 || !cpu.X86.HasAVX2 {
		return 0
	}
	groupAVX2(&chunk[0], &p[0][0], &p[1][0], &p[2][0], &p[3][0], words)
	return words
}

// ungroupVector fills as much of dst as it can in multiples of vectorWords, and returns how many words that was.
func ungroupVector(dst []byte, p *[4][]byte) (words int) {
	if words = len(dst) / 4 &^ (vectorWords - 1); words == 0 || !cpu.X86.HasAVX2 {
		return 0
	}
	ungroupAVX2(&dst[0], &p[0][0], &p[1][0], &p[2][0], &p[3][0], words)
	return words
}

//go:noescape
func groupAVX2(chunk, a, b, c, d *byte, words int)

//go:noescape
func ungroupAVX2(chunk, a, b, c, d *byte, words int)

// shiftVector does the start of shiftRight, and returns how many bytes of dst that was.
func shiftVector(dst, src []byte, bits uint) (n int) {
	if n = (len(src) - 8) &^ 31; n <= 0 || !cpu.X86.HasAVX2 {
		return 0
	}
	shiftAVX2(&dst[0], &src[0], n, bits)
	return n
}

//go:noescape
func shiftAVX2(dst, src *byte, n int, bits uint)
