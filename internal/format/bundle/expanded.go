package bundle

// Stock clients cannot read frames of xet.BytePlanes. They are sent the expanded body, in which those frames are uncompressed.

import "granary/internal/format/xet"

// HasPlanes reports whether any of chunks [from, to) is stored as byte planes.
func (t Table) HasPlanes(from, to int) bool {
	for i := from; i < to; i++ {
		if t.isPlanes(i) {
			return true
		}
	}
	return false
}

// ExpandedOffsets returns where each frame starts in the expanded body, and then where that ends.
func (t Table) ExpandedOffsets() []int {
	offsets := make([]int, t.Chunks()+1)
	for i := range t.Chunks() {
		n := t.Offset(i+1) - t.Offset(i)
		if t.isPlanes(i) {
			n = xet.FrameHeaderLen + t.DecodedOffset(i+1) - t.DecodedOffset(i)
		}
		offsets[i+1] = offsets[i] + n
	}
	return offsets
}
