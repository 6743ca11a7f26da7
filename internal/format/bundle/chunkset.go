package bundle

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"

	"granary/internal/format/xet"
)

// ChunkSet is some of a bundle's chunks. Chunk i is bit i%8 of byte i/8. The last byte is never zero, and the empty set is nil.
type ChunkSet []byte

// Chunks is the set of chunks [from, to).
func Chunks(from, to int) (s ChunkSet) {
	s.Add(from, to)
	return s
}

// Add puts in chunks [from, to), in place. It leaves out any that no bundle can have.
func (s *ChunkSet) Add(from, to int) {
	from, to = max(from, 0), min(to, xet.MaxBundleChunks)
	if from >= to {
		return
	}
	*s = append(*s, make([]byte, max((to+7)/8-len(*s), 0))...)
	for from < to {
		n := min(8-from%8, to-from)
		(*s)[from/8] |= byte((1<<n - 1) << (from % 8))
		from += n
		from += 8 * copy((*s)[from/8:to/8], everyChunk)
	}
}

var everyChunk = bytes.Repeat([]byte{0xff}, xet.MaxBundleChunks/8)

// Has reports whether chunk i is in the set.
func (s ChunkSet) Has(i int) bool { return i/8 < len(s) && s[i/8]>>(i%8)&1 != 0 }

// Len is the number of chunks.
func (s ChunkSet) Len() (n int) {
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

// Meets reports whether the sets have a chunk in common.
func (s ChunkSet) Meets(other ChunkSet) bool {
	for i := range min(len(s), len(other)) {
		if s[i]&other[i] != 0 {
			return true
		}
	}
	return false
}

// Minus returns a new set, without the other's chunks.
func (s ChunkSet) Minus(other ChunkSet) ChunkSet {
	out := slices.Clone(s)
	for i := range min(len(s), len(other)) {
		out[i] &^= other[i]
	}
	return bytes.TrimRight(out, "\x00")
}

// Runs yields the set as the fewest ranges [from, to), in order.
func (s ChunkSet) Runs() iter.Seq2[int, int] {
	// next finds the first chunk from i on that is in the set if skip is 0, or that is not in it if skip is 0xff.
	next := func(i int, skip byte) int {
		for ; i/8 < len(s); i += 8 - i%8 {
			if rest := (s[i/8] ^ skip) >> (i % 8); rest != 0 {
				return i + bits.TrailingZeros8(rest)
			}
		}
		return i
	}
	return func(yield func(int, int) bool) {
		for from := next(0, 0); from/8 < len(s); {
			to := next(from, 0xff)
			if !yield(from, to) {
				return
			}
			from = next(to, 0)
		}
	}
}
