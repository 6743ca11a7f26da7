package changes

import (
	"encoding/binary"
	"math/bits"

	"granary/internal/pool"
)

// lineLen is how many bytes are compared at a time.
const lineLen = 64

// offsetList has room for every offset in a span, and for a line's worth that may be spoiled.
type offsetList [spanLen + lineLen]uint16

var offsetLists pool.Of[offsetList]

// differences returns the offsets at which two spans of one length differ.
func (list *offsetList) differences(a, b []byte) []uint16 {
	n, done := list.ofLines(a, b)
	for ; done+8 <= len(a); done += 8 {
		for word := binary.LittleEndian.Uint64(a[done:]) ^ binary.LittleEndian.Uint64(b[done:]); word != 0; n++ {
			first := bits.TrailingZeros64(word) / 8
			list[n], word = uint16(done+first), word&^(0xff<<(8*first))
		}
	}
	for ; done < len(a); done++ {
		if a[done] != b[done] {
			list[n] = uint16(done)
			n++
		}
	}
	return list[:n]
}
