package patch

import (
	"encoding/binary"

	"granary/internal/format/fields"
	"granary/internal/pool"
)

// version is the first byte of a block. docs/patch-format.md describes the rest.
const version = 1

const (
	// BlockLen is the length of data to aim for in a block. Shorter blocks spend more on their tables, and longer
	// ones make a small read dear.
	BlockLen = 1 << 20
	// windowLen is how many bytes the encoder treats alike on the word of one sample.
	windowLen = 64 << 10
	maxRuns   = 1 << 12
)

var le = binary.LittleEndian

// MaxWireLen bounds the block for n bytes of data, and also a series of blocks of 8 KiB or more.
func MaxWireLen(n int) int { return n + n>>10 + 8 }

// WorkMemory bounds what Encode allocates for n bytes of data, its result included. Decode needs less.
func WorkMemory(n int) int { return 6*n + 1<<20 }

// form says how elements are coded. It is a Kind, plus alone if the base is of no use for them.
type form uint8

const alone form = 8

func (f form) kind() Kind { return Kind(f &^ alone) }

// run is the bytes [from, to) of a block's data, which are whole elements. All runs of one form are coded together,
// so many small tensors share their tables.
type run struct {
	form     form
	from, to int
}

// coder is the working memory of one call.
type coder struct {
	sieve
	base                   baseReader
	runs                   []run
	codes, classes, digits []byte // of one tile
	sorted                 []byte
	written, read          [4]streams // read lies in sorted
	low, high              []byte     // the bytes of the far elements
}

var coders pool.Of[coder]

func idleCoder() *coder {
	c := coders.Get()
	// Blocks vary in length, so a little is added to spare the next a new buffer.
	c.kernels, c.allocate = &available[0], func(n int) []byte { return make([]byte, n+n/8) }
	return c
}

// Encode appends to dst the block that turns base into data. The two have the same length, of at most MaxLen, and base
// has zeros wherever there is none. Of r it uses only each segment's Len, Kind and Lead. Bytes beyond r are of Unknown
// kind.
func Encode(dst []byte, r Request, base, data []byte) []byte {
	return Pieces{base}.Encode(dst, r, data)
}

// Encode is the function Encode with this base.
func (base Pieces) Encode(dst []byte, r Request, data []byte) []byte {
	c := idleCoder()
	defer coders.Put(c)
	return c.encode(dst, r, base, data)
}

// Decode fills data from base and a block, or several blocks end to end. They need not be trusted. data may be base
// itself, but must not overlap it otherwise. A block has no checksum, so the caller must check the result: a wrong base
// may give wrong bytes.
func Decode(data, base, blocks []byte) error { return Pieces{base}.Decode(data, blocks) }

// Decode is the function Decode with this base. Any piece may be the part of data that it stands for.
func (base Pieces) Decode(data, blocks []byte) error {
	c := idleCoder()
	defer coders.Put(c)
	return c.decode(data, base, blocks)
}

func (c *coder) encode(dst []byte, r Request, base Pieces, data []byte) []byte {
	c.base.reset(base)
	defer c.base.reset(nil)
	dst = fields.Append(append(dst, version), len(data))
	start := len(dst)
	c.divide(r, data)
	if len(c.runs) > maxRuns {
		c.divide(nil, data)
	}
	dst = fields.Append(dst, len(c.runs))
	for _, r := range c.runs {
		dst = fields.Append(append(dst, byte(r.form)), (r.to-r.from)/r.form.kind().Width())
	}
	for f, n := range c.elements() {
		if f := form(f); n > 0 && f&alone != 0 {
			dst = c.putAlone(dst, f, n, data)
		} else if n > 0 {
			dst = c.putMoves(dst, f, data)
		}
	}
	if len(dst)-start > len(data) {
		return append(fields.Append(dst[:start], 0), data...)
	}
	return dst
}

// divide cuts the data into runs.
func (c *coder) divide(r Request, data []byte) {
	c.runs = c.runs[:0]
	at := 0
	for _, s := range r {
		c.divideSegment(s, at, data)
		at += s.Len
	}
	c.divideSegment(Segment{Len: len(data) - at}, at, data)
}

func (c *coder) divideSegment(s Segment, at int, data []byte) {
	for end, lead := at+s.Len, s.Lead; at < end; lead = 0 {
		to, kind := at+windowLen, s.Kind
		if end-to < windowLen/2 {
			to = end
		}
		if kind == Unknown {
			kind, lead = guess(data[at:to])
		}
		first := min(at+lead, to)
		last := to - (to-first)%kind.Width()
		f := form(kind)
		if betterAlone(kind, &c.base, first, data[first:last]) {
			f |= alone
		}
		c.addRun(run{form(Bytes), at, first})
		c.addRun(run{f, first, last})
		at = last
		if to == end {
			c.addRun(run{form(Bytes), last, end})
			return
		}
	}
}

func (c *coder) addRun(r run) {
	if last := len(c.runs) - 1; last >= 0 && c.runs[last].form == r.form {
		c.runs[last].to = r.to
	} else if r.from < r.to {
		c.runs = append(c.runs, r)
	}
}

// elements counts the elements of each form.
func (c *coder) elements() (n [2 * alone]int) {
	for _, r := range c.runs {
		n[r.form] += (r.to - r.from) / r.form.kind().Width()
	}
	return n
}

// eachRun visits the runs of one form. Each holds the elements [i, j) of that form.
func (c *coder) eachRun(f form, visit func(r run, i, j int)) {
	i := 0
	for _, r := range c.runs {
		if r.form == f {
			j := i + (r.to-r.from)/f.kind().Width()
			visit(r, i, j)
			i = j
		}
	}
}

func (c *coder) decode(data []byte, base Pieces, blocks []byte) error {
	c.base.reset(base)
	defer c.base.reset(nil)
	r := fields.Reader{Rest: blocks}
	for len(r.Rest) > 0 {
		if v := r.Take(1)[0]; v != version {
			return malformed("a block has version %d, which this release cannot read", v)
		}
		n := r.Number(min(len(data), MaxLen))
		c.decodeBlock(&r, data[:n])
		data, c.base.origin = data[n:], c.base.origin+n
	}
	if r.Failed || len(data) > 0 {
		return malformed("it is damaged, or was made for another base")
	}
	return nil
}

func (c *coder) decodeBlock(r *fields.Reader, data []byte) {
	c.readRuns(r, len(data))
	if len(c.runs) == 0 {
		copy(data, r.Take(len(data)))
	}
	for f, n := range c.elements() {
		switch f := form(f); {
		case n == 0 || r.Failed:
		case f&alone != 0:
			c.getAlone(r, f, n, data)
		default:
			c.getMoves(r, f, n, data)
		}
	}
}

func (c *coder) readRuns(r *fields.Reader, n int) {
	c.runs = c.runs[:0]
	at := 0
	for range r.Number(maxRuns) {
		f := form(r.Number(int(2*alone - 1)))
		if f.kind() == Unknown || f.kind() >= numKinds {
			r.Fail()
			return
		}
		width := f.kind().Width()
		end := at + width*r.Number((n-at)/width)
		c.runs, at = append(c.runs, run{f, at, end}), end
	}
	if len(c.runs) > 0 && at != n {
		r.Fail()
	}
}
