//go:build !purego

package patch

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

func vectorKernels() []kernels {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasPOPCNT || !cpu.X86.HasBMI1 || !cpu.X86.HasBMI2 {
		return nil
	}
	avx2 := kernels{
		name:       "AVX2",
		subtract8:  movesThenRest(1, subtract8AVX2, subtract8),
		add8:       movesThenRest(1, add8AVX2, add8),
		subtract16: movesThenRest(2, subtract16AVX2, subtract16),
		add16:      movesThenRest(2, add16AVX2, add16),
		subtract32: movesThenRest(1, subtract32AVX2, subtract32),
		add32:      movesThenRest(1, add32AVX2, add32),
		classes8:   classesThenRest(1, classes8AVX2, classes8),
		classes16:  classesThenRest(2, classes16AVX2, classes16),
		scatter:    sortsThenRest(scatterAVX2, scatter), gather: sortsThenRest(gatherAVX2, gather),
		apply16: apply16AVX2,
		sift:    siftAVX2, unsift: unsiftAVX2, halve: halveAVX2, double: doubleAVX2,
	}
	if !cpu.X86.HasAVX512BW || !cpu.X86.HasAVX512VBMI || !cpu.X86.HasAVX512VBMI2 || !cpu.X86.HasAVX512GFNI {
		return []kernels{avx2}
	}
	avx512 := avx2
	avx512.name, avx512.sift, avx512.unsift = "AVX-512", siftAVX512, unsiftAVX512
	avx512.scatter, avx512.gather = sortsThenRest(scatterAVX512, scatter), sortsThenRest(gatherAVX512, gather)
	avx512.sort16, avx512.apply16 = sort16AVX512, apply16AVX512
	return []kernels{avx512, avx2}
}

// The assembly takes only whole groups of elements, and leaves the rest to Go.
func wholeGroups(elements []byte) int { return len(elements) &^ (group - 1) }

func movesThenRest(width int, vector, rest func(codes, base, data []byte)) func(codes, base, data []byte) {
	return func(codes, base, data []byte) {
		n := wholeGroups(codes)
		vector(codes[:n], base[:n*width], data[:n*width])
		rest(codes[n:], base[n*width:], data[n*width:])
	}
}

func classesThenRest(width int, vector, rest func(classes, base []byte, shift uint)) func(classes, base []byte, shift uint) {
	return func(classes, base []byte, shift uint) {
		n := wholeGroups(classes)
		vector(classes[:n], base[:n*width], shift)
		rest(classes[n:], base[n*width:], shift)
	}
}

func sortsThenRest(vector, rest func(s *streams, classes, codes []byte)) func(s *streams, classes, codes []byte) {
	return func(s *streams, classes, codes []byte) {
		n := wholeGroups(classes)
		vector(s, classes[:n], codes[:n])
		if n < len(classes) {
			rest(s, classes[n:], codes[n:])
		}
	}
}

// scatterAVX2 clears the new part of each stream, and then stores only the codes that are not zero.
func scatterAVX2(s *streams, classes, codes []byte) {
	for k, n := range countAVX2(classes) {
		clear(s[k][len(s[k]):][:n])
	}
	scatterNonzeroAVX2(s, classes, codes)
}

//go:noescape
func scatterNonzeroAVX2(s *streams, classes, codes []byte)

//go:noescape
func gatherAVX2(s *streams, classes, codes []byte)

//go:noescape
func apply16AVX2(s *streams, codes, base, data []byte, shift uint)

func countAVX2(classes []byte) cursors {
	const step = 15 * 32
	n := len(classes) / step * step
	counts := count(classes[n:])
	for k := 0; k < numClasses; k += 2 {
		first, second := countPairAVX2(classes[:n], (*[16]byte)(pairMarks[numClasses-k:]))
		counts[k] += uint32(first)
		counts[k+1] += uint32(second)
	}
	return counts
}

var pairMarks = [numClasses + 16]byte{numClasses: 0x01, numClasses + 1: 0x10}

// countPairAVX2 counts the classes that marks turns into 0x01 and 0x10. It adds up 15 vectors at a time, which cannot
// overflow half a byte.
//
//go:noescape
func countPairAVX2(classes []byte, marks *[16]byte) (first, second int)

// For each byte of a bitmap, these have the shuffle that packs the marked ones of eight bytes together, and the shuffle
// that spreads them out again among zeros.
var packing, spreading = func() (packing, spreading [256][8]byte) { //nolint:unused // the assembly reads them
	for mask := range 256 {
		for i := range 8 {
			spreading[mask][i] = 0x80
			n := bits.OnesCount(uint(mask & (1<<i - 1)))
			if mask>>i&1 != 0 {
				packing[mask][n], spreading[mask][i] = byte(i), byte(n)
			}
		}
	}
	return packing, spreading
}()

//go:noescape
func subtract8AVX2(codes, base, data []byte)

//go:noescape
func add8AVX2(codes, base, data []byte)

//go:noescape
func subtract16AVX2(codes, base, data []byte)

//go:noescape
func add16AVX2(codes, base, data []byte)

//go:noescape
func subtract32AVX2(codes, base, data []byte)

//go:noescape
func add32AVX2(codes, base, data []byte)

//go:noescape
func classes8AVX2(classes, base []byte, shift uint)

//go:noescape
func classes16AVX2(classes, base []byte, shift uint)

//go:noescape
func halveAVX2(values, bitmap []byte)

//go:noescape
func doubleAVX2(values, bitmap []byte)

//go:noescape
func siftAVX2(stream, bitmap []byte)

//go:noescape
func unsiftAVX2(stream, bitmap []byte, values int)

//go:noescape
func scatterAVX512(s *streams, classes, codes []byte)

//go:noescape
func gatherAVX512(s *streams, classes, codes []byte)

//go:noescape
func sort16AVX512(s *streams, codes, base, data []byte, shift uint)

//go:noescape
func apply16AVX512(s *streams, codes, base, data []byte, shift uint)

// evenBytes is the permutation that picks the low bytes of the words in two vectors.
var evenBytes = func() (even [group]byte) { //nolint:unused // the assembly reads it
	for i := range even {
		even[i] = byte(2 * i)
	}
	return even
}()

//go:noescape
func siftAVX512(stream, bitmap []byte)

//go:noescape
func unsiftAVX512(stream, bitmap []byte, values int)
