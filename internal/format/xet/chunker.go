package xet

import (
	"cmp"
	"math/bits"
	"slices"
)

// Limits of the format.
const (
	MinChunkLen = 8 << 10 // except for a file's last chunk
	MaxChunkLen = 128 << 10

	MaxBundleChunks  = 8192
	MaxBundleDecoded = 64 << 20
	MaxBundleLen     = MaxBundleDecoded + MaxBundleChunks*FrameHeaderLen
)

const (
	gearWindow = 64
	cutBelow   = 1 << 48 // a chunk ends where the rolling hash's top 16 bits are zero
)

// Vector code searches so many stretches of this length side by side.
const lanes, laneLen = 8, 1 << 10

// Cut returns the length of the chunk at the start of data, which must hold
// MaxChunkLen bytes or else the whole rest of the file.
func Cut(data []byte) int { return cut(data, hasVectorCut) }

func cut(data []byte, inVectors bool) int {
	if len(data) <= MinChunkLen {
		return len(data)
	}
	data = data[:min(len(data), MaxChunkLen)]
	return cmp.Or(search(data, MinChunkLen-1, inVectors), len(data))
}

// MarkLead is how many bytes before an offset decide whether a chunk may end there.
const MarkLead = gearWindow

// Marks lists the offsets in data at which a chunk may end, from MarkLead+1 on. They do not depend on where chunks begin, so
// the stretches of a file can be searched side by side. CutAtMarks then chooses among them.
func Marks(data []byte) (marks []int) {
	for at := MarkLead; at < len(data); {
		if at = search(data, at, hasVectorCut); at == 0 {
			break
		}
		// A tensor of one value can have a mark in every element, and a search in vectors is dear to start.
		const near = 256
		marks = append(marks, at)
		for h := hashBefore(data, at); at < min(marks[len(marks)-1]+near, len(data)); at++ {
			if h = h<<1 + gear[data[at]]; h < cutBelow {
				marks = append(marks, at+1)
			}
		}
	}
	return marks
}

// CutAtMarks returns the end of the chunk that begins at an offset, given all the marks up to the end of what has been searched.
// It returns zero if that depends on what follows.
func CutAtMarks(marks []int, begin, end int) int {
	if i, _ := slices.BinarySearch(marks, begin+MinChunkLen); i < len(marks) {
		return min(marks[i], begin+MaxChunkLen)
	} else if begin+MaxChunkLen <= end {
		return begin + MaxChunkLen
	}
	return 0
}

// search returns the offset after the first byte, from at on, that may be a chunk's last. It returns zero if there is none.
func search(data []byte, at int, inVectors bool) int {
	for ; inVectors && at+lanes*laneLen <= len(data); at += lanes * laneLen {
		if found := lanesWithCut((*[gearWindow + lanes*laneLen]byte)(data[at-gearWindow:])); found != 0 {
			at += bits.TrailingZeros8(found) * laneLen
			n, _ := roll(hashBefore(data, at), data[at:][:laneLen])
			return at + n
		}
	}
	for ; at+2*stripeLen <= len(data); at += 2 * stripeLen {
		if n := cutStripes((*[2 * stripeLen]byte)(data[at:]), hashBefore(data, at), hashBefore(data, at+stripeLen)); n > 0 {
			return at + n
		}
	}
	if n, _ := roll(hashBefore(data, at), data[at:]); n > 0 {
		return at + n
	}
	return 0
}

// hashBefore returns the rolling hash of the bytes before an offset. Only the last gearWindow of them count.
func hashBefore(data []byte, at int) (h uint64) {
	for _, b := range data[at-gearWindow : at] {
		h = h<<1 + gear[b]
	}
	return h
}

// roll returns the hash after all of the data, and the length up to its first cut, which is zero if it has none.
func roll(h uint64, data []byte) (cut int, _ uint64) {
	for i, b := range data {
		if h = h<<1 + gear[b]; h < cutBelow && cut == 0 {
			cut = i + 1
		}
	}
	return cut, h
}

// Each step of the hash waits for the one before, so two stripes of this length are searched side by side.
const stripeLen = 4 << 10

// cutStripes is like roll for two stripes, given the hash before each.
func cutStripes(data *[2 * stripeLen]byte, first, second uint64) (cut int) {
	for at := 0; ; at += groupLen {
		if at, first, second = skipUncut(data, at, first, second); at == stripeLen {
			return cut
		}
		var n int
		if n, first = roll(first, data[at:][:groupLen]); n > 0 {
			return at + n
		}
		if n, second = roll(second, data[stripeLen+at:][:groupLen]); n > 0 && cut == 0 {
			cut = stripeLen + at + n
		}
	}
}

// skipUncut shifts a hash once for a group of bytes, and not once for each. The sums on the way are then the true hashes shifted
// by up to three bits, so every cut gives one below mayCutBelow.
const groupLen, mayCutBelow = 4, cutBelow << (groupLen - 1)

// shiftedGear has the table for each byte of a group.
var shiftedGear = func() (shifted [groupLen][256]uint64) {
	for i := range shifted {
		for b, g := range gear {
			shifted[i][b] = g << (groupLen - 1 - i)
		}
	}
	return shifted
}()

// skipUncutPlain rolls both stripes' hashes from an offset to the first group that may have a cut in either, or to the end.
// The table and the bound are arguments, so that they stay in registers.
func skipUncutPlain(data *[2 * stripeLen]byte, from int, first, second uint64, table *[groupLen][256]uint64, bound uint64) (_ int, _, _ uint64) {
	at := uint(from)
	for ; at <= stripeLen-groupLen; at += groupLen {
		a, b := first<<groupLen, second<<groupLen
		if a, b = a+table[0][data[at]], b+table[0][data[stripeLen+at]]; a < bound || b < bound {
			break
		}
		if a, b = a+table[1][data[at+1]], b+table[1][data[stripeLen+at+1]]; a < bound || b < bound {
			break
		}
		if a, b = a+table[2][data[at+2]], b+table[2][data[stripeLen+at+2]]; a < bound || b < bound {
			break
		}
		if a, b = a+table[3][data[at+3]], b+table[3][data[stripeLen+at+3]]; a < bound || b < bound {
			break
		}
		first, second = a, b
	}
	return int(at), first, second
}

// ScanChunks is a bufio.SplitFunc that yields chunks. The scanner's buffer must exceed MaxChunkLen.
func ScanChunks(data []byte, atEOF bool) (advance int, chunk []byte, err error) {
	if len(data) == 0 || len(data) < MaxChunkLen && !atEOF {
		return 0, nil, nil
	}
	n := Cut(data)
	return n, data[:n], nil
}
