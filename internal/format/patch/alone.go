package patch

import (
	"math/bits"

	"granary/internal/format/fields"
)

// This file codes elements that have no useful base. Each byte of an element goes into a plane of its own. Wider
// elements are first rotated left by one bit, so that a bf16 or fp32 exponent, which is all that shrinks, fills one byte.

func (c *coder) putAlone(dst []byte, f form, n int, data []byte) []byte {
	width := f.kind().Width()
	planes := c.resize(&c.codes, n*width)
	c.eachRun(f, func(r run, i, j int) {
		switch data := data[r.from:r.to]; width {
		case 1:
			copy(planes[i:j], data)
		case 2:
			split16(planes[i:j], planes[n+i:n+j], data)
		case 4:
			split32(planesOf(planes, i, j), data)
		}
	})
	for p := range width {
		dst = c.putHuffman(dst, planes[p*n:][:n])
	}
	return dst
}

func (c *coder) getAlone(r *fields.Reader, f form, n int, data []byte) {
	width := f.kind().Width()
	planes := c.resize(&c.codes, n*width)
	for p := range width {
		c.getHuffman(r, planes[p*n:][:n])
	}
	if r.Failed {
		return // The planes are left over from another call.
	}
	c.eachRun(f, func(r run, i, j int) {
		switch data := data[r.from:r.to]; width {
		case 1:
			copy(data, planes[i:j])
		case 2:
			join16(planes[i:j], planes[n+i:n+j], data)
		case 4:
			join32(planesOf(planes, i, j), data)
		}
	})
}

func split16(low, high, data []byte) {
	for i := range low {
		w := bits.RotateLeft16(le.Uint16(data[2*i:2*i+2]), 1)
		low[i], high[i] = byte(w), byte(w>>8)
	}
}

func join16(low, high, data []byte) {
	for i := range low {
		le.PutUint16(data[2*i:2*i+2], bits.RotateLeft16(uint16(low[i])|uint16(high[i])<<8, -1))
	}
}

func split32(p [4][]byte, data []byte) {
	for i := range p[0] {
		w := bits.RotateLeft32(le.Uint32(data[4*i:4*i+4]), 1)
		p[0][i], p[1][i], p[2][i], p[3][i] = byte(w), byte(w>>8), byte(w>>16), byte(w>>24)
	}
}

func join32(p [4][]byte, data []byte) {
	for i := range p[0] {
		w := uint32(p[0][i]) | uint32(p[1][i])<<8 | uint32(p[2][i])<<16 | uint32(p[3][i])<<24
		le.PutUint32(data[4*i:4*i+4], bits.RotateLeft32(w, -1))
	}
}
