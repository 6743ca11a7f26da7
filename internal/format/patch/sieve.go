package patch

import (
	"bytes"
	"math/bits"

	"granary/internal/format/fields"
	"granary/internal/format/huffman"
)

// sieve codes streams of bytes, sparse and dense alike. A stream with many zeros is sifted into a bitmap and the
// remaining values, and each of those is treated the same way. So Huffman's code sees few symbols, and none so likely
// that a whole bit is too much for it.
//
// It works in place: put destroys its stream, and both put and get may spoil the slack bytes that follow it.
type sieve struct {
	*kernels
	huffman huffman.Coder
	gaps
	bitmaps   [maxDepth][]byte
	places    [maxDepth][mostGaps]uint32
	fewValues [mostGaps]byte
	// allocate returns at least n bytes. Tests put them just before memory that cannot be touched.
	allocate func(n int) []byte
}

const (
	maxDepth = 6
	// mostGaps is the most values of a stream that is sifted to gaps.
	mostGaps = 2047
	// group is how many bytes of a stream one word of its bitmap stands for.
	group = 64
	// slack covers the padding to a whole group at every depth, and a vector's load or store after that.
	slack = group * (maxDepth + 3)
)

// content is what the bytes of a stream mean.
type content int

const (
	signed     content = iota // moves, numbered 0, -1, 1, -2 and so on
	magnitudes                // moves without their signs
	symbols                   // anything else
)

// How a stream is written. These numbers are stored.
const (
	allZero = iota
	direct
	siftedToBitmap
	siftedToGaps
)

// resize makes a buffer n bytes long, with slack bytes of capacity after them. Its content is arbitrary.
func (s *sieve) resize(buffer *[]byte, n int) []byte {
	if cap(*buffer) < n+slack {
		*buffer = s.allocate(n + slack)
	}
	*buffer = (*buffer)[:n]
	return *buffer
}

// padded extends b to a whole number of groups.
func padded(b []byte) []byte { return b[:(len(b)+group-1)&^(group-1)] }

func (s *sieve) put(dst, stream []byte, is content, depth int) []byte {
	n, zeros := len(stream), bytes.Count(stream, []byte{0})
	// Sifting saves bytes where most are zero. In a long stream of moves it saves time much sooner.
	pays := n > group && zeros > n/2 || is != symbols && n > 16<<10 && zeros > n/6
	switch {
	case n == 0:
		return dst
	case zeros == n:
		return append(dst, allZero)
	case !pays || depth == maxDepth:
		return s.huffman.Put(append(dst, direct), stream)
	}
	clear(padded(stream)[n:])
	bitmap := s.resize(&s.bitmaps[depth], len(padded(stream))/8)
	s.sift(padded(stream), bitmap)
	values := stream[:n-zeros]
	if len(values) <= mostGaps && len(values) < n/4 {
		dst = s.putGaps(fields.Append(append(dst, siftedToGaps), len(values)), bitmap)
	} else {
		dst = s.put(fields.Append(append(dst, siftedToBitmap), len(values)), bitmap[:(n+7)/8], symbols, depth+1)
	}
	if is == signed {
		clear(padded(values)[len(values):])
		s.halve(padded(values), bitmap)
		dst, is = append(dst, bitmap[:(len(values)+7)/8]...), magnitudes
	}
	return s.put(dst, values, is, depth+1)
}

func (s *sieve) get(r *fields.Reader, stream []byte, is content, depth int) {
	n := len(stream)
	if n == 0 {
		return
	}
	how := r.Number(siftedToGaps)
	switch {
	case how == allZero:
		clear(stream)
		return
	case how == direct:
		s.huffman.Get(r, stream)
		return
	case depth == maxDepth:
		r.Fail()
		return
	}
	stream = padded(stream)
	bitmap := s.resize(&s.bitmaps[depth], len(stream)/4)
	bitmap, signs := bitmap[:len(stream)/8], bitmap[len(stream)/8:]
	if how == siftedToGaps {
		places := s.places[depth][:r.Number(min(n, mostGaps))]
		s.getGaps(r, places, len(stream))
		s.getValues(r, stream[:len(places)], signs, is, depth)
		s.spread(r, stream, places)
		return
	}
	// The values go at the end of the stream, from where they are spread towards its start.
	values := stream[len(stream)-r.Number(n):]
	s.get(r, bitmap[:(n+7)/8], symbols, depth+1)
	clear(bitmap[(n+7)/8:])
	s.getValues(r, values, signs, is, depth)
	if countOnes(bitmap) != len(values) { // unsift would read past the values
		r.Fail()
		return
	}
	s.unsift(stream, bitmap, len(values))
}

// getValues reads what was sifted from a stream. signs is working memory.
func (s *sieve) getValues(r *fields.Reader, values, signs []byte, is content, depth int) {
	if is != signed {
		s.get(r, values, is, depth+1)
		return
	}
	copy(signs, r.Take((len(values)+7)/8))
	s.get(r, values, magnitudes, depth+1)
	s.double(padded(values), signs)
}

// spread is unsift for a few values, which lie at the start of the stream.
func (s *sieve) spread(r *fields.Reader, stream []byte, places []uint32) {
	if r.Failed {
		return // The places are left over from another stream.
	}
	values := s.fewValues[:copy(s.fewValues[:], stream[:len(places)])]
	clear(stream)
	for i, place := range places {
		stream[place] = values[i] + 1
	}
}

func countOnes(bitmap []byte) (n int) {
	for ; len(bitmap) >= 8; bitmap = bitmap[8:] {
		n += bits.OnesCount64(le.Uint64(bitmap))
	}
	return n
}
