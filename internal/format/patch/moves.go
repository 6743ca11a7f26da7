package patch

import (
	"bytes"

	"granary/internal/format/fields"
	"granary/internal/format/xet"
)

// This file codes elements against their base. An element's code says how many representable values it lies above or
// below the old one. Training moves all weights by similar amounts, which is many such steps for a small weight and
// none for a large one. So the codes are sorted by class, which is four bits of the old exponent, and each class is a
// stream of its own. The decoder has the base, so it knows every element's class, and every stream's length.

const (
	numClasses = 16 // few weights of a tensor are 16 octaves apart
	far        = 255
)

// cursors has, for each class, an offset into the sorted codes.
type cursors [numClasses]uint32

func (c *coder) putMoves(dst []byte, f form, n int, base, data []byte) []byte {
	width := f.kind().Width()
	codes := c.resize(&c.codes, n*width)
	c.eachRun(f, func(r run, i, j int) {
		switch base, data := base[r.from:r.to], data[r.from:r.to]; width {
		case 1:
			c.subtract8(codes[i:j], base, data)
		case 2:
			c.subtract16(codes[i:j], base, data)
		case 4:
			c.subtract32(c.resize(&c.sorted, 4*n)[4*i:4*j], base, data)
		}
	})
	if f.kind() == Bytes {
		return c.put(dst, codes, signed, 0)
	} else if width == 4 {
		xet.Group(codes, c.sorted)
	}
	starts, ends := c.classify(f, n, base)
	for p := range numPlanes(width) {
		c.scatter(c.sorted, starts, ends, c.classes, codes[p*n:][:n])
		for k := range numClasses {
			dst = c.put(dst, c.sorted[starts[k]:ends[k]], signed, 0)
		}
	}
	if width == 2 {
		dst = c.putFar(dst, f, n, data)
	}
	return dst
}

func (c *coder) getMoves(r *fields.Reader, f form, n int, base, data []byte) {
	width := f.kind().Width()
	codes := c.resize(&c.codes, n*width)
	if f.kind() == Bytes {
		c.get(r, codes, signed, 0)
	} else {
		starts, ends := c.classify(f, n, base)
		for p := range numPlanes(width) {
			for k := range numClasses {
				c.get(r, c.sorted[starts[k]:ends[k]], signed, 0)
			}
			c.gather(c.sorted, starts, ends, c.classes, codes[p*n:][:n])
		}
	}
	if r.Failed {
		return // The codes are left over from another call.
	} else if width == 4 {
		xet.Ungroup(c.resize(&c.sorted, 4*n), codes)
	}
	c.eachRun(f, func(r run, i, j int) {
		switch base, data := base[r.from:r.to], data[r.from:r.to]; width {
		case 1:
			c.add8(codes[i:j], base, data)
		case 2:
			c.add16(codes[i:j], base, data)
		case 4:
			c.add32(c.sorted[4*i:4*j], base, data)
		}
	})
	if width == 2 {
		c.getFar(r, f, n, data)
	}
}

// numPlanes is how many codes an element has.
func numPlanes(width int) int {
	if width == 4 {
		return 4
	}
	return 1
}

// classify finds the class of each of the n elements, and makes room in c.sorted for each class's stream. The offsets
// come from the classes alone and never from a block, so no block can lead scatter or gather out of bounds.
func (c *coder) classify(f form, n int, base []byte) (starts, ends cursors) {
	classes, kind := c.resize(&c.classes, n), kinds[f.kind()]
	c.eachRun(f, func(r run, i, j int) {
		switch kind.width {
		case 1:
			c.classes8(classes[i:j], base[r.from:r.to], kind.classAt)
		case 2:
			c.classes16(classes[i:j], base[r.from:r.to], kind.classAt)
		case 4:
			classes32(classes[i:j], base[r.from:r.to], kind.classAt)
		}
	})
	var at uint32
	for k, count := range c.count(classes) {
		starts[k], ends[k], at = at, at+count, at+count+slack
	}
	c.resize(&c.sorted, int(at))
	return starts, ends
}

// putFar writes the 16-bit elements that moved too far for a code: first their low bytes, and then their high bytes.
func (c *coder) putFar(dst []byte, f form, n int, data []byte) []byte {
	low, high := c.classes[:0], c.sorted[:0]
	c.eachFar(f, c.codes[:n], func(at int) { low, high = append(low, data[at]), append(high, data[at+1]) })
	return c.putHuffman(c.putHuffman(dst, low), high)
}

func (c *coder) getFar(r *fields.Reader, f form, n int, data []byte) {
	count := bytes.Count(c.codes[:n], []byte{far})
	low, high := c.classes[:count], c.sorted[:count]
	c.getHuffman(r, low)
	c.getHuffman(r, high)
	i := 0
	if count > 0 && !r.Failed {
		c.eachFar(f, c.codes[:n], func(at int) { data[at], data[at+1], i = low[i], high[i], i+1 })
	}
}

// eachFar visits the offset in the data of each element whose code is far.
func (c *coder) eachFar(f form, codes []byte, visit func(at int)) {
	c.eachRun(f, func(r run, i, j int) {
		for rest, found := codes[i:j], true; found; {
			if _, rest, found = bytes.Cut(rest, []byte{far}); found {
				visit(r.to - 2*len(rest) - 2)
			}
		}
	})
}
