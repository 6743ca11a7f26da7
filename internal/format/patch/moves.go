package patch

import (
	"bytes"

	"granary/internal/format/fields"
	"granary/internal/format/xet"
)

// This file codes elements against their base. An element's code says how many representable values it lies above or
// below the old one. Training moves all weights by similar amounts, which is many such steps for a small weight and
// none for a large one. So the codes are sorted by class, which is three bits of the old exponent, and each class is a
// stream of its own. The decoder has the base, so it knows every element's class.
//
// The base and the data are each passed over once, in tiles that stay in the processor's first cache.

const (
	numClasses = 8 // each is two octaves, and few weights of a tensor are 16 octaves apart
	far        = 255
	tileLen    = 60 * group // elements
)

// streams has a stream of codes for each class. The length of each is how far it has been written or read.
type streams [numClasses][]byte

// tile is the elements that lie in base and data.
type tile struct {
	kind       Kind
	base, data []byte
}

func (t tile) len() int { return len(t.base) / t.kind.Width() }

// eachTile visits the elements of one form in order, until visit returns false.
func (c *coder) eachTile(f form, data []byte, visit func(tile) bool) {
	step := tileLen * f.kind().Width()
	for _, r := range c.runs {
		for at := r.from; at < r.to && r.form == f; at += step {
			if end := min(at+step, r.to); !visit(tile{f.kind(), c.base.at(at, end), data[at:end]}) {
				return
			}
		}
	}
}

// planesOf returns the streams for each of the codes that an element has.
func planesOf(k Kind, all *[4]streams) []streams {
	if k.Width() == 4 {
		return all[:]
	}
	return all[:1]
}

// classesOf is how many of the classes a kind uses.
func classesOf(k Kind) int {
	if k == Bytes {
		return 1
	}
	return numClasses
}

func (c *coder) putMoves(dst []byte, f form, data []byte) []byte {
	planes, classes := planesOf(f.kind(), &c.written), classesOf(f.kind())
	for p := range planes {
		for k := range planes[p] {
			planes[p][k] = planes[p][k][:0]
		}
	}
	c.low, c.high = c.low[:0], c.high[:0]
	c.eachTile(f, data, func(t tile) bool {
		for p := range planes {
			for k := range classes {
				c.makeRoom(&planes[p][k], t.len())
			}
		}
		c.sortTile(planes, t)
		c.eachFar(t, func(element []byte) { c.low, c.high = append(c.low, element[0]), append(c.high, element[1]) })
		return true
	})
	for _, stream := range planes[0][:classes-1] {
		dst = fields.Append(dst, len(stream))
	}
	for p := range planes {
		for _, stream := range planes[p] {
			dst = c.put(dst, stream, signed, 0)
		}
	}
	if f.kind().Width() == 2 {
		dst = c.huffman.Put(c.huffman.Put(fields.Append(dst, len(c.low)), c.low), c.high)
	}
	return dst
}

// makeRoom lets a stream grow by n bytes, with slack bytes after them.
func (c *coder) makeRoom(stream *[]byte, n int) {
	if cap(*stream) < len(*stream)+n+slack {
		*stream = append(c.allocate(len(*stream)*3/2 + n + slack)[:0], *stream...)
	}
}

// sortTile appends a tile's codes to their streams, and also leaves them in c.codes.
func (c *coder) sortTile(planes []streams, t tile) {
	n, width := t.len(), t.kind.Width()
	codes := c.resize(&c.codes, n*len(planes))
	switch {
	case width == 2 && c.sort16 != nil && n%group == 0:
		c.sort16(&planes[0], codes, t.base, t.data, kinds[t.kind].classAt)
		return
	case width == 2:
		c.subtract16(codes, t.base, t.data)
	case width == 4:
		c.subtract32(c.resize(&c.digits, 4*n), t.base, t.data)
		xet.Group(codes, c.digits)
	default:
		c.subtract8(codes, t.base, t.data)
	}
	if t.kind == Bytes {
		planes[0][0] = append(planes[0][0], codes...)
		return
	}
	classes := c.classify(t)
	for p := range planes {
		c.scatter(&planes[p], classes, codes[p*n:][:n])
	}
}

func (c *coder) getMoves(r *fields.Reader, f form, n int, data []byte) {
	var lengths [numClasses]int
	last := classesOf(f.kind()) - 1
	lengths[last] = n
	for k := range last {
		lengths[k] = r.Number(lengths[last])
		lengths[last] -= lengths[k]
	}
	// The lengths may not fit the base. That is noticed after each tile, so a tile's worth of bytes follows the last stream.
	planes := planesOf(f.kind(), &c.read)
	room := c.resize(&c.sorted, len(planes)*(n+numClasses*slack)+tileLen)
	for p := range planes {
		for k, length := range lengths {
			c.get(r, room[:length], signed, 0)
			planes[p][k], room = room[:0], room[length+slack:]
		}
	}
	var low, high []byte
	if f.kind().Width() == 2 {
		count := r.Number(n)
		low, high = c.resize(&c.low, count), c.resize(&c.high, count)
		c.huffman.Get(r, low)
		c.huffman.Get(r, high)
	}
	if r.Failed {
		return // The codes are left over from another call.
	}
	farSeen := 0
	c.eachTile(f, data, func(t tile) bool {
		c.applyTile(planes, t)
		c.eachFar(t, func(element []byte) {
			if farSeen < len(low) {
				element[0], element[1] = low[farSeen], high[farSeen]
			}
			farSeen++
		})
		for k, length := range lengths {
			if len(planes[0][k]) > length {
				clear(t.data) // It has been given bytes that are left over from another call.
				r.Fail()
			}
		}
		return !r.Failed
	})
	if farSeen != len(low) {
		r.Fail()
	}
}

// applyTile undoes sortTile, but for the far elements.
func (c *coder) applyTile(planes []streams, t tile) {
	n, width := t.len(), t.kind.Width()
	codes := c.resize(&c.codes, n*len(planes))
	switch {
	case width == 2 && c.apply16 != nil && n%group == 0:
		c.apply16(&planes[0], codes, t.base, t.data, kinds[t.kind].classAt)
		return
	case t.kind == Bytes:
		done := len(planes[0][0])
		planes[0][0] = planes[0][0][:done+n]
		codes = planes[0][0][done:]
	default:
		classes := c.classify(t)
		for p := range planes {
			c.gather(&planes[p], classes, codes[p*n:][:n])
		}
	}
	switch width {
	case 1:
		c.add8(codes, t.base, t.data)
	case 2:
		c.add16(codes, t.base, t.data)
	case 4:
		xet.Ungroup(c.resize(&c.digits, 4*n), codes)
		c.add32(c.digits, t.base, t.data)
	}
}

func (c *coder) classify(t tile) []byte {
	classes, kind := c.resize(&c.classes, t.len()), kinds[t.kind]
	switch kind.width {
	case 1:
		c.classes8(classes, t.base, kind.classAt)
	case 2:
		c.classes16(classes, t.base, kind.classAt)
	case 4:
		classes32(classes, t.base, kind.classAt)
	}
	return classes
}

// eachFar visits the data of each 16-bit element that has moved too far for a code. c.codes has the tile's codes.
func (c *coder) eachFar(t tile, visit func(element []byte)) {
	for i := 0; t.kind.Width() == 2; i++ {
		next := bytes.IndexByte(c.codes[i:], far)
		if next < 0 {
			return
		}
		i += next
		visit(t.data[2*i : 2*i+2])
	}
}
