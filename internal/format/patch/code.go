package patch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/fse"

	"granary/internal/pool"
)

// A patch is a checksum of the base's bytes, and then these streams of bytes.
//
// The top 16 bits of each float become one byte: how many representable values the new float lies
// above or below the old. Training moves all weights by similar amounts, which is many such steps
// for a small weight and none for a large one. So each exponent of the old float has its own stream.
const (
	exponents  = 256
	farHigh    = exponents     // the high byte of each float that moved too far for one byte
	farLow     = exponents + 1 // and its low byte
	otherBytes = exponents + 2 // the difference of every other byte
	numStreams = exponents + 3

	far    = 255 // in an exponent's stream, stands for the next float of farHigh and farLow
	sumLen = 8
)

// ErrOtherBase means that a patch was made against other bytes than those it was given.
var ErrOtherBase = errors.New("the patch was made for another base")

// MaxWireLen bounds the patch for n bytes of data.
func MaxWireLen(n int) int { return sumLen + n + n/2 + numStreams*2*binary.MaxVarintLen32 }

// coder is the working memory of one call.
type coder struct {
	entropy fse.Scratch
	room    []byte
	streams [numStreams][]byte
	// taken is how many bytes of each stream the method add has consumed.
	taken [numStreams]int
}

var coders pool.Of[coder]

// WorkMemory bounds what Encode allocates for n bytes of data, its result included.
func WorkMemory(n int) int { return 6*n + 128<<10 }

var le = binary.LittleEndian

// stretch is data[from:to]. It is whole floats, unless width is 1.
type stretch struct{ from, to, width int }

func (r Request) stretches() iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		at := 0
		for _, s := range r {
			first, end := at+min(s.Lead, s.Len), at+s.Len
			last := end - (end-first)%s.Width
			if !yield(stretch{at, first, 1}) || !yield(stretch{first, last, s.Width}) || !yield(stretch{last, end, 1}) {
				return
			}
			at = end
		}
	}
}

func exponent(float uint16) uint8 { return uint8(float >> 7) }

// rank turns a float's bits into a number that, read as an int16, rises with the float's value. It is its own inverse.
func rank(float uint16) uint16 { return float ^ uint16(int16(float)>>15)>>1 }

// layOut empties the streams, and gives each the capacity that it can need. The base decides every stream's exact
// length, except those of farHigh and farLow.
func (c *coder) layOut(r Request, base []byte) {
	var most [numStreams]int
	floats := 0
	for s := range r.stretches() {
		if s.width > 1 {
			floats += (s.to - s.from) / s.width
			for i := s.from + s.width - 2; i < s.to; i += s.width {
				most[exponent(le.Uint16(base[i:]))]++
			}
		}
	}
	most[farHigh], most[farLow], most[otherBytes] = floats, floats, len(base)-2*floats
	c.room = slices.Grow(c.room[:0], len(base)+floats)
	at := 0
	for i, n := range most {
		c.streams[i], at = c.room[at:at:at+n], at+n
	}
}

// Encode returns the patch that turns base into data. Both have the request's length.
func Encode(r Request, base, data []byte) []byte {
	c := coders.Get()
	defer coders.Put(c)
	c.fill(r, base, data)
	wire := le.AppendUint64(nil, xxhash.Sum64(base))
	for _, stream := range c.streams {
		wire = binary.AppendUvarint(wire, uint64(len(stream)))
		if len(stream) > 0 {
			packed := c.pack(stream)
			wire = append(binary.AppendUvarint(wire, uint64(len(packed))), packed...)
		}
	}
	return wire
}

// Estimate predicts the size of a patch as a share of its data, for data that differs from its base as this sample
// does. A few hundred floats are enough. Encode cannot serve for this, since it does not shrink so small a sample.
func Estimate(r Request, base, sample []byte) float64 {
	c := coders.Get()
	defer coders.Put(c)
	c.fill(r, base, sample)
	total := 8 * (len(c.streams[farHigh]) + len(c.streams[farLow]))
	for _, stream := range c.streams[:exponents] {
		for _, code := range stream {
			if code != far {
				total += bits.Len(2 * uint(code))
			}
		}
	}
	for _, difference := range c.streams[otherBytes] {
		total += bits.Len(4 * uint(min(difference, -difference)))
	}
	return float64(total) / float64(8*len(sample))
}

// fill sorts the differences between base and data into the streams.
func (c *coder) fill(r Request, base, data []byte) {
	c.layOut(r, base)
	for s := range r.stretches() {
		c.subtract(base[s.from:s.to], data[s.from:s.to], s.width)
	}
}

func (c *coder) subtract(base, data []byte, width int) {
	put := func(stream int, b byte) { c.streams[stream] = append(c.streams[stream], b) }
	if width == 1 {
		for i := range data {
			put(otherBytes, data[i]-base[i])
		}
		return
	}
	for i := width - 2; i < len(data); i += width {
		if width == 4 {
			put(otherBytes, data[i-2]-base[i-2])
			put(otherBytes, data[i-1]-base[i-1])
		}
		old := le.Uint16(base[i:])
		steps := int16(rank(le.Uint16(data[i:])) - rank(old))
		code := min(uint16(steps<<1^steps>>15), far) // 0, -1, 1, -2 and so on become 0, 1, 2, 3
		put(int(exponent(old)), byte(code))
		if code == far {
			put(farHigh, data[i+1])
			put(farLow, data[i])
		}
	}
}

// pack compresses a stream. It returns a single byte if all the stream's bytes are equal, the stream itself if it does
// not shrink, and otherwise its entropy code.
func (c *coder) pack(stream []byte) []byte {
	c.entropy.TableLog, c.entropy.MaxSymbolValue = 12, 0
	packed, err := fse.Compress(stream, &c.entropy)
	switch {
	case errors.Is(err, fse.ErrUseRLE):
		return stream[:1]
	case err != nil || len(packed) >= len(stream):
		return stream
	}
	return packed
}

// Decode fills data from base and a patch, which need not be trusted. The caller checks the result.
func Decode(r Request, base, data, wire []byte) error {
	if len(wire) < sumLen {
		return malformed("it is cut short")
	} else if le.Uint64(wire) != xxhash.Sum64(base) {
		return ErrOtherBase
	}
	c := coders.Get()
	defer coders.Put(c)
	c.layOut(r, base)
	clear(c.taken[:])
	rest := bytes.NewBuffer(wire[sumLen:])
	for i, room := range c.streams {
		n, err := binary.ReadUvarint(rest)
		if err != nil || n > uint64(cap(room)) || n < uint64(cap(room)) && i != farHigh && i != farLow {
			return malformed("a stream has the wrong length")
		}
		c.streams[i] = room[:n]
		if n > 0 {
			if err := c.unpack(c.streams[i], rest); err != nil {
				return err
			}
		}
	}
	if len(c.streams[farHigh]) != len(c.streams[farLow]) {
		return malformed("its far floats are not whole")
	}
	for s := range r.stretches() {
		if !c.add(base[s.from:s.to], data[s.from:s.to], s.width) {
			return malformed("it has too few far floats")
		}
	}
	if rest.Len() > 0 || c.taken[farHigh] < len(c.streams[farHigh]) {
		return malformed("it has bytes left over")
	}
	return nil
}

func (c *coder) unpack(stream []byte, wire *bytes.Buffer) error {
	n, err := binary.ReadUvarint(wire)
	if err != nil || n == 0 || n > uint64(min(wire.Len(), len(stream))) {
		return malformed("a stream is cut short or too long")
	}
	packed := wire.Next(int(n))
	switch len(packed) {
	case 1:
		for i := range stream {
			stream[i] = packed[0]
		}
		return nil
	case len(stream):
	default:
		c.entropy.DecompressLimit = len(stream) + 1
		if packed, err = fse.Decompress(packed, &c.entropy); err != nil || len(packed) != len(stream) {
			return malformed("a stream does not decode")
		}
	}
	copy(stream, packed)
	return nil
}

// add undoes subtract. It reports whether there were enough far floats.
func (c *coder) add(base, data []byte, width int) bool {
	take := func(stream int) byte {
		at := c.taken[stream]
		c.taken[stream]++
		return c.streams[stream][at]
	}
	if width == 1 {
		for i := range data {
			data[i] = base[i] + take(otherBytes)
		}
		return true
	}
	for i := width - 2; i < len(data); i += width {
		if width == 4 {
			data[i-2] = base[i-2] + take(otherBytes)
			data[i-1] = base[i-1] + take(otherBytes)
		}
		old := le.Uint16(base[i:])
		if code := uint16(take(int(exponent(old)))); code != far {
			le.PutUint16(data[i:], rank(rank(old)+(code>>1^-(code&1))))
		} else if c.taken[farHigh] < len(c.streams[farHigh]) {
			data[i+1], data[i] = take(farHigh), take(farLow)
		} else {
			return false
		}
	}
	return true
}
