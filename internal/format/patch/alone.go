package patch

import (
	"granary/internal/format/fields"
	"granary/internal/format/xet"
)

// This file codes elements that have no useful base. Each is rotated left by one bit, so that a bf16 or fp32 exponent,
// which is all that shrinks, fills one byte. The bytes are then grouped into four planes by their offsets.

func (c *coder) putAlone(dst []byte, f form, n int, data []byte) []byte {
	width := f.kind().Width()
	elements, planes := c.resize(&c.sorted, n*width), c.resize(&c.codes, n*width)
	c.eachRun(f, func(r run, i, _ int) { copy(elements[i*width:], data[r.from:r.to]) })
	rotateLeft(elements, width, 1)
	xet.Group(planes, elements)
	for _, plane := range xet.Planes(planes) {
		dst = c.huffman.Put(dst, plane)
	}
	return dst
}

func (c *coder) getAlone(r *fields.Reader, f form, n int, data []byte) {
	width := f.kind().Width()
	elements, planes := c.resize(&c.sorted, n*width), c.resize(&c.codes, n*width)
	for _, plane := range xet.Planes(planes) {
		c.huffman.Get(r, plane)
	}
	if r.Failed {
		return // The planes are left over from another call.
	}
	xet.Ungroup(elements, planes)
	rotateLeft(elements, width, 8*width-1)
	c.eachRun(f, func(r run, i, _ int) { copy(data[r.from:r.to], elements[i*width:]) })
}

// rotateLeft rotates each element, a word of them at a time. It spoils up to a group of bytes after them.
func rotateLeft(elements []byte, width, by int) {
	lowest := ^uint64(0) / (1<<(8*width) - 1) // the lowest bit of each element
	wrapped, back := lowest*(1<<by-1), 8*width-by
	for rest := padded(elements); len(rest) >= 8; rest = rest[8:] {
		w := le.Uint64(rest)
		le.PutUint64(rest, w<<(by&63)&^wrapped|w>>(back&63)&wrapped)
	}
}
