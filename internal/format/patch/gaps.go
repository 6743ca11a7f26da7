package patch

import (
	"math/bits"

	"granary/internal/format/fields"
)

// gaps codes a bitmap that has few ones as the distance of each from the one before. A distance is written as the place
// of its highest bit, which gets a Huffman code, and the bits below that.
type gaps struct{ highest, lower []byte }

func (s *sieve) putGaps(dst, bitmap []byte) []byte {
	highest, lower := s.highest[:0], s.lower[:0]
	var pending uint64
	for i, last, used := 0, -1, 0; ; i += 8 {
		if i == len(bitmap) {
			lower = le.AppendUint32(lower, uint32(pending))[:len(lower)+(used+7)/8]
			break
		}
		for word := le.Uint64(bitmap[i:]); word != 0; word &= word - 1 {
			place := 8*i + bits.TrailingZeros64(word)
			n := (bits.Len(uint(place-last)) - 1) & 31
			highest = append(highest, byte(n))
			pending |= (uint64(place-last) &^ (1 << n)) << (used & 31)
			if last, used = place, used+n; used >= 32 {
				lower, pending, used = le.AppendUint32(lower, uint32(pending)), pending>>32, used-32
			}
		}
	}
	s.highest, s.lower = highest, lower
	return append(s.huffman.Put(dst, highest), lower...)
}

// getGaps fills places with those of the ones in a bitmap of so many bits.
func (s *sieve) getGaps(r *fields.Reader, places []uint32, bitmapLen int) {
	highest, total := s.resize(&s.highest, len(places)), 0
	s.huffman.Get(r, highest)
	for _, n := range highest {
		total += int(n & 31)
	}
	s.lower = le.AppendUint64(append(s.lower[:0], r.Take((total+7)/8)...), 0)
	if r.Failed {
		return
	}
	place, used, lower := -1, 0, s.lower
	for i, n := range highest {
		n &= 31
		place += int(le.Uint64(lower[used>>3:])>>(used&7)&(1<<n-1) | 1<<n)
		used += int(n)
		if place >= bitmapLen {
			r.Fail()
			return
		}
		places[i] = uint32(place)
	}
}
