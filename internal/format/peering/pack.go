package peering

// Peers send a part as its chunks' frames, one after another. The hub does too, so a peer can pass on what it got.

import (
	"errors"

	"granary/internal/format/xet"
)

// WireForm goes into the name of a swarm, which keeps servers apart that cannot read each other's parts.
const WireForm = "frames with byte planes"

// ErrMalformed is returned for packed chunks that break the format.
var ErrMalformed = errors.New("malformed chunks")

// MaxPackedLen bounds the packed form of that many chunks with that many bytes in all.
func MaxPackedLen(chunks, bytes int) int { return bytes + chunks*(xet.MaxFrameLen-xet.MaxChunkLen) }

// Pack appends data, which is chunks of these sizes, to wire.
func Pack(wire, data []byte, sizes []int32) []byte {
	encoder := xet.Encoders.Get()
	defer xet.Encoders.Put(encoder)
	for _, size := range sizes {
		wire, data = encoder.AppendShortest(wire, data[:size]), data[size:]
	}
	return wire
}

// Unpack fills data from wire, which need not be trusted, and returns the sizes of its chunks. There
// must be exactly that many. The caller checks the result.
func Unpack(data, wire []byte, chunks int) ([]int32, error) {
	decoder := xet.Decoders.Get()
	defer xet.Decoders.Put(decoder)
	sizes := make([]int32, chunks)
	for i := range sizes {
		h, err := xet.ParseFrameHeader(wire)
		if err != nil || h.Size > len(data) || h.Len > len(wire) {
			return nil, ErrMalformed
		}
		if _, err := decoder.Append(data[:0:h.Size], wire[:h.Len]); err != nil {
			return nil, ErrMalformed
		}
		sizes[i], data, wire = int32(h.Size), data[h.Size:], wire[h.Len:]
	}
	if len(data) > 0 || len(wire) > 0 {
		return nil, ErrMalformed
	}
	return sizes, nil
}
