package patch

import (
	"bytes"
	"math/bits"
)

// kernels are the passes over every element. This file has them in Go, which defines what they do. The sets in
// assembly give the same results.
type kernels struct {
	name string
	// These write the codes of each element, and apply it. add16 leaves the elements whose code is far arbitrary.
	subtract8, add8, subtract16, add16, subtract32, add32 func(codes, base, data []byte)
	// These write the three bits of each element that start at bit shift.
	classes8, classes16 func(classes, base []byte, shift uint)
	// scatter appends each code to the stream of its class, and gather undoes that. Each stream must have the capacity for all
	// the codes, and for a group of bytes more that they may read, and scatter may spoil.
	scatter, gather func(s *streams, classes, codes []byte)

	// The rest take whole groups, and may read a group past the end.

	// sort16 is subtract16, classes16 and scatter in one loop, and apply16 is classes16, gather and add16. They may be nil.
	sort16, apply16 func(s *streams, codes, base, data []byte, shift uint)
	// sift marks the bytes that are not zero in the bitmap, and moves them, each less one, to the start of the stream.
	sift func(stream, bitmap []byte)
	// unsift undoes sift, but takes the values from the end of the stream. The bitmap must have that many ones.
	unsift func(stream, bitmap []byte, values int)
	// halve moves the lowest bit of each value into the bitmap, and double undoes that.
	halve, double func(values, bitmap []byte)
}

// available lists the sets of kernels that this processor runs, the fastest first.
var available = append(vectorKernels(), kernels{
	"Go", subtract8, add8, subtract16, add16, subtract32, add32, classes8, classes16, scatter, gather, nil, nil,
	sift, unsift, halve, double,
})

// Constants for treating a word as eight bytes.
const (
	eachByte = 0x0101_0101_0101_0101
	topBits  = 0x80 * eachByte
	lowBits  = 0x7f * eachByte
)

// A float's rank is a signed number that rises with its value. Each of these functions is its own inverse.
func ranks8(w uint64) uint64 { return w ^ w&topBits>>7*0x7f }
func rank16(w uint16) uint16 { return w ^ uint16(int16(w)>>15)>>1 }
func rank32(w uint32) uint32 { return w ^ uint32(int32(w)>>31)>>1 }

// fold turns each of eight signed bytes 0, -1, 1, -2 and so on into 0, 1, 2, 3.
func fold(w uint64) uint64   { return w&lowBits<<1 ^ w&topBits>>7*0xff }
func unfold(w uint64) uint64 { return w>>1&lowBits ^ w&eachByte*0xff }

func codes8(old, now uint64) uint64 {
	a, b := ranks8(now), ranks8(old)
	return fold(((a | topBits) - b&lowBits) ^ (a^^b)&topBits)
}

func moved8(old, codes uint64) uint64 {
	a, b := ranks8(old), unfold(codes)
	return ranks8((a&lowBits + b&lowBits) ^ (a^b)&topBits)
}

func code16(old, now uint16) byte {
	d := int16(rank16(now) - rank16(old))
	return byte(min(uint16(d<<1^d>>15), far))
}

// codes32 gives a move as four digits from -128 to 127, so that a short move in either direction has zeros for its high
// digits, and a float that was rounded to 16 bits has zeros for its low ones.
func codes32(old, now uint32) uint32 {
	return uint32(fold(uint64((rank32(now) - rank32(old) + 0x80808080) ^ 0x80808080)))
}

func subtract8(codes, base, data []byte) {
	i := 0
	for ; i+8 <= len(codes); i += 8 {
		le.PutUint64(codes[i:], codes8(le.Uint64(base[i:]), le.Uint64(data[i:])))
	}
	for ; i < len(codes); i++ {
		codes[i] = byte(codes8(uint64(base[i]), uint64(data[i])))
	}
}

func add8(codes, base, data []byte) {
	i := 0
	for ; i+8 <= len(codes); i += 8 {
		le.PutUint64(data[i:], moved8(le.Uint64(base[i:]), le.Uint64(codes[i:])))
	}
	for ; i < len(codes); i++ {
		data[i] = byte(moved8(uint64(base[i]), uint64(codes[i])))
	}
}

func subtract16(codes, base, data []byte) {
	for i := range codes {
		codes[i] = code16(le.Uint16(base[2*i:2*i+2]), le.Uint16(data[2*i:2*i+2]))
	}
}

func add16(codes, base, data []byte) {
	for i, c := range codes {
		le.PutUint16(data[2*i:2*i+2], rank16(rank16(le.Uint16(base[2*i:2*i+2]))+(uint16(c>>1)^-uint16(c&1))))
	}
}

func subtract32(codes, base, data []byte) {
	for i := 0; i < len(codes); i += 4 {
		le.PutUint32(codes[i:i+4], codes32(le.Uint32(base[i:i+4]), le.Uint32(data[i:i+4])))
	}
}

func add32(codes, base, data []byte) {
	for i := 0; i < len(codes); i += 4 {
		digits := uint32(unfold(uint64(le.Uint32(codes[i : i+4]))))
		le.PutUint32(data[i:i+4], rank32(rank32(le.Uint32(base[i:i+4]))+(digits^0x80808080)-0x80808080))
	}
}

func classes8(classes, base []byte, shift uint) {
	for i := range classes {
		classes[i] = base[i] >> (shift & 7) % numClasses
	}
}

func classes16(classes, base []byte, shift uint) {
	for i := range classes {
		classes[i] = byte(le.Uint16(base[2*i:2*i+2])>>(shift&15)) % numClasses
	}
}

func classes32(classes, base []byte, shift uint) {
	for i := range classes {
		classes[i] = byte(le.Uint32(base[4*i:4*i+4])>>(shift&31)) % numClasses
	}
}

// cursors has a number for each class.
type cursors [numClasses]uint32

func count(classes []byte) (counts cursors) {
	for k := range counts {
		counts[k] = uint32(bytes.Count(classes, []byte{byte(k)}))
	}
	return counts
}

// extend makes each stream longer by its count, and returns the bounds of what is new.
func (s *streams) extend(counts cursors) (starts, ends cursors) {
	for k, n := range counts {
		starts[k], ends[k] = uint32(len(s[k])), uint32(len(s[k]))+n
		s[k] = s[k][:ends[k]]
	}
	return starts, ends
}

// A code must wait for the cursor that the last one of its class has moved. So scatter and gather work from both ends at
// once, which gives the processor two chains to follow.
func scatter(s *streams, classes, codes []byte) {
	starts, ends := s.extend(count(classes))
	codes = codes[:len(classes)]
	for i, j := 0, len(classes)-1; i <= j; i, j = i+1, j-1 {
		a, b := classes[i]%numClasses, classes[j]%numClasses
		first, last := starts[a], ends[b]-1
		s[a][first], s[b][last], starts[a], ends[b] = codes[i], codes[j], first+1, last
	}
}

func gather(s *streams, classes, codes []byte) {
	starts, ends := s.extend(count(classes))
	codes = codes[:len(classes)]
	for i, j := 0, len(classes)-1; i <= j; i, j = i+1, j-1 {
		a, b := classes[i]%numClasses, classes[j]%numClasses
		first, last := starts[a], ends[b]-1
		codes[i], codes[j], starts[a], ends[b] = s[a][first], s[b][last], first+1, last
	}
}

// lowestBits gathers the lowest bit of each of eight bytes.
func lowestBits(w uint64) uint64 { return w & eachByte * 0x0102_0408_1020_4080 >> 56 }

func sift(stream, bitmap []byte) {
	for i, n := 0, 0; i < len(stream); i += group {
		g, mask := (*[group]byte)(stream[i:]), uint64(0)
		for j := 0; j <= group-8; j += 8 {
			w := le.Uint64(g[j:])
			mask |= lowestBits((w&lowBits+lowBits|w)>>7) << j
		}
		for le.PutUint64(bitmap[i/8:], mask); mask != 0; mask, n = mask&(mask-1), n+1 {
			stream[n] = g[bits.TrailingZeros64(mask)%group] - 1
		}
	}
}

func unsift(stream, bitmap []byte, values int) {
	for i, n := 0, len(stream)-values; i < len(stream); i += group {
		var g [group]byte
		for mask := le.Uint64(bitmap[i/8:]); mask != 0; mask, n = mask&(mask-1), n+1 {
			g[bits.TrailingZeros64(mask)%group] = stream[n] + 1
		}
		*(*[group]byte)(stream[i:]) = g
	}
}

func halve(values, bitmap []byte) {
	for i := 0; i < len(values); i += 8 {
		w := le.Uint64(values[i:])
		bitmap[i/8] = byte(lowestBits(w))
		le.PutUint64(values[i:], w>>1&lowBits)
	}
}

func double(values, bitmap []byte) {
	for i := 0; i < len(values); i += 8 {
		lowest := (uint64(bitmap[i/8])*eachByte&0x8040_2010_0804_0201 + lowBits) >> 7 & eachByte
		le.PutUint64(values[i:], le.Uint64(values[i:])&lowBits<<1|lowest)
	}
}
