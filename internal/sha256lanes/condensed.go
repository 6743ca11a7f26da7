package sha256lanes

// This file makes a Shortcut small enough to send to another node.

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
)

// Condense joins each stride to the last, if it starts from the state that the last one leads to. With true waypoints that leaves
// one piece between the edges of each section. All bytes must have been written.
func (s *Shortcut) Condense() {
	var joined []piece
	for _, p := range s.pieces {
		if last := len(joined) - 1; last >= 0 && p.isStride && joined[last].isStride && joined[last].to == p.from {
			joined[last].end, joined[last].to = p.end, p.to
		} else {
			joined = append(joined, p)
		}
	}
	s.pieces = slices.Clip(joined)
}

// A piece is encoded as its length, with strideBit if it is one, and then its two states or its bytes.
const (
	strideBit = 1 << 31
	pieceHead = 4
)

func (p piece) encodedLen() int {
	if p.isStride {
		return pieceHead + 2*sha256.Size
	}
	return pieceHead + p.end - p.at
}

// EncodedLen is the length of what Encode returns.
func (s *Shortcut) EncodedLen() (n int) {
	for _, p := range s.pieces {
		n += p.encodedLen()
	}
	return n
}

// Encode returns what ParseShortcut takes. All bytes must have been written.
func (s *Shortcut) Encode() []byte {
	out := make([]byte, 0, s.EncodedLen())
	for _, p := range s.pieces {
		if !p.isStride {
			out = append(binary.BigEndian.AppendUint32(out, uint32(p.end-p.at)), p.bytes...)
			continue
		}
		from, to := p.from.waypoint(), p.to.waypoint()
		out = append(append(binary.BigEndian.AppendUint32(out, uint32(p.end-p.at)|strideBit), from[:]...), to[:]...)
	}
	return out
}

var errNoShortcut = errors.New("these bytes are no shortcut")

// ParseShortcut returns a Shortcut that points into encoded. It is only as true as whoever made it.
func ParseShortcut(encoded []byte) (*Shortcut, error) {
	s := new(Shortcut)
	for len(encoded) >= pieceHead {
		head := binary.BigEndian.Uint32(encoded)
		size := int(head &^ strideBit)
		p := piece{at: s.Len(), end: s.Len() + size, isStride: head&strideBit != 0}
		if p.encodedLen() > len(encoded) || size == 0 || p.isStride && size%Stride != 0 {
			return nil, errNoShortcut
		}
		body := encoded[pieceHead:p.encodedLen()]
		if p.isStride {
			p.from, p.to = Waypoint(body).state(), Waypoint(body[sha256.Size:]).state()
		} else {
			p.bytes = body
		}
		s.pieces, encoded = append(s.pieces, p), encoded[p.encodedLen():]
	}
	if len(encoded) > 0 || len(s.pieces) == 0 {
		return nil, errNoShortcut
	}
	return s, nil
}
