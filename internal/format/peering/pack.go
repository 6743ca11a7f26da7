package peering

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/huff0"

	"granary/internal/format/xet"
	"granary/internal/pool"
)

// Peers send a part as its chunks, one after another. A chunk is a Xet frame, which starts with a
// zero, or else is coded as an array of numbers, which starts with numbersTag:
//
//	numbersTag (1 byte), the chunk's length (4 bytes), and for each of its four planes a length (2 bytes) and the plane
//
// A plane is the bytes at one offset modulo 4. It is Huffman-coded if that makes it shorter, which
// takes bf16 weights to 0.68 of their size where a Xet frame's LZ4 takes them to 0.86.
const (
	numbersTag = 1
	headerLen  = 5
	// A plane is coded only if that saves at least 1/2^leastSavingLog of it, since decoding takes time. A plane of
	// exponents shrinks to a third.
	leastSavingLog = 4
)

// ErrMalformed is returned for packed chunks that break the format.
var ErrMalformed = errors.New("malformed chunks")

var le = binary.LittleEndian

// packer is the working memory of one call.
type packer struct {
	huffman huff0.Scratch
	frames  xet.Encoder
	grouped [xet.MaxChunkLen]byte
}

var packers pool.Of[packer]

// MaxPackedLen bounds the packed form of that many chunks with that many bytes in all.
func MaxPackedLen(chunks, bytes int) int { return bytes + chunks*(xet.MaxFrameLen-xet.MaxChunkLen) }

// Pack appends data, which is chunks of these sizes, to wire.
func Pack(wire, data []byte, sizes []int32) []byte {
	p := packers.Get()
	defer packers.Put(p)
	for _, size := range sizes {
		chunk, start := data[:size], len(wire)
		data = data[size:]
		scheme := xet.ChooseScheme(chunk)
		if scheme == xet.GroupedLZ4 {
			// Huffman coding needs at least a bit for each byte, so LZ4 does better on a chunk that shrinks to a quarter or less.
			wire = p.appendNumbers(wire, chunk)
			if len(wire)-start > len(chunk)/4 {
				continue
			}
		}
		wire = p.frames.Append(wire[:start], chunk, scheme)
	}
	return wire
}

func (p *packer) appendNumbers(wire, chunk []byte) []byte {
	grouped := p.grouped[:len(chunk)]
	xet.Group(grouped, chunk)
	wire = le.AppendUint32(append(wire, numbersTag), uint32(len(chunk)))
	p.huffman.Reuse, p.huffman.WantLogLess = huff0.ReusePolicyNone, leastSavingLog
	for _, plane := range xet.Planes(grouped) {
		packed := p.packPlane(plane)
		wire = append(le.AppendUint16(wire, uint16(len(packed))), packed...)
	}
	return wire
}

// packPlane returns one byte if the plane repeats it, the plane itself if it does not shrink, and
// otherwise its Huffman code.
func (p *packer) packPlane(plane []byte) []byte {
	if len(plane) == 0 {
		return plane
	}
	packed, _, err := huff0.Compress4X(plane, &p.huffman)
	switch {
	case errors.Is(err, huff0.ErrUseRLE):
		return plane[:1]
	case err != nil || len(packed) >= len(plane):
		return plane
	}
	return packed
}

// Unpack fills data from wire, which need not be trusted, and returns the sizes of its chunks. There
// must be exactly that many. The caller checks the result.
func Unpack(data, wire []byte, chunks int) ([]int32, error) {
	p := packers.Get()
	defer packers.Put(p)
	frames := xet.Decoders.Get()
	defer xet.Decoders.Put(frames)
	in := bytes.NewBuffer(wire)
	sizes := make([]int32, chunks)
	for i := range sizes {
		var size int
		if next := in.Bytes(); len(next) >= headerLen && next[0] == numbersTag {
			size = int(le.Uint32(in.Next(headerLen)[1:]))
			if size == 0 || size > min(len(data), xet.MaxChunkLen) || !p.readNumbers(data[:size], in) {
				return nil, ErrMalformed
			}
		} else {
			h, err := xet.ParseFrameHeader(next)
			size = h.Size
			if err != nil || size > len(data) {
				return nil, ErrMalformed
			}
			if _, err := frames.Append(data[:0:size], in.Next(h.Len)); err != nil {
				return nil, ErrMalformed
			}
		}
		sizes[i] = int32(size)
		data = data[size:]
	}
	if len(data) > 0 || in.Len() > 0 {
		return nil, ErrMalformed
	}
	return sizes, nil
}

func (p *packer) readNumbers(chunk []byte, in *bytes.Buffer) (ok bool) {
	grouped := p.grouped[:len(chunk)]
	for _, plane := range xet.Planes(grouped) {
		if in.Len() < 2 {
			return false
		}
		n := int(le.Uint16(in.Next(2)))
		if n > min(in.Len(), len(plane)) || !p.readPlane(plane, in.Next(n)) {
			return false
		}
	}
	xet.Ungroup(chunk, grouped)
	return true
}

func (p *packer) readPlane(plane, packed []byte) (ok bool) {
	switch len(packed) {
	case len(plane):
		copy(plane, packed)
	case 1:
		for i := range plane {
			plane[i] = packed[0]
		}
	default:
		table, coded, err := huff0.ReadTable(packed, &p.huffman)
		if err != nil {
			return false
		}
		out, err := table.Decoder().Decompress4X(plane[:0:len(plane)], coded)
		return err == nil && len(out) == len(plane)
	}
	return true
}
