// Package huffman codes a stream of bytes in pieces, each as Zstandard codes its literals. A piece is one byte if all of its bytes
// are equal, and is itself if it does not shrink. docs/patch-format.md has the format.
package huffman

import (
	"slices"

	"github.com/klauspost/compress/huff0"

	"granary/internal/format/fields"
)

// Coder is the working memory for coding either way. The zero value is ready, and serves one goroutine.
type Coder struct {
	encoder encoder
	Decoder
}

// Decoder is the small part of a Coder that reads.
type Decoder struct{ decoder huff0.Scratch }

const (
	pieceLen = 192 << 10
	// A piece of at least interleavedLen bytes has four streams of bits, and a shorter one has one.
	interleavedLen = 1 << 10
)

// Put appends the pieces of a stream to dst.
func (h *Coder) Put(dst, stream []byte) []byte {
	for piece := range slices.Chunk(stream, pieceLen) {
		if len(piece) >= 12 { // For a shorter one, a table would take more than it saves.
			piece = h.encoder.shrink(piece)
		}
		dst = append(fields.Append(dst, len(piece)), piece...)
	}
	return dst
}

// PutPlain is Put for a stream that is not worth trying to shrink.
func PutPlain(dst, stream []byte) []byte {
	for piece := range slices.Chunk(stream, pieceLen) {
		dst = append(fields.Append(dst, len(piece)), piece...)
	}
	return dst
}

// Get fills stream from its pieces, which need not be trusted.
func (h *Decoder) Get(r *fields.Reader, stream []byte) {
	for piece := range slices.Chunk(stream, pieceLen) {
		got := h.GetPiece(r, piece)
		if r.Failed {
			return
		} else if &got[0] != &piece[0] {
			copy(piece, got)
		}
	}
}

// GetPiece returns one piece that is as long as room, which is not empty. It lies in room, or in the input if it did not shrink.
func (h *Decoder) GetPiece(r *fields.Reader, room []byte) []byte {
	switch coded := r.Take(r.Number(len(room))); len(coded) {
	case len(room):
		return coded
	case 1:
		for i := range room {
			room[i] = coded[0]
		}
	default:
		if !h.expand(slices.Clip(room), coded) {
			r.Fail()
		}
	}
	return room
}

// expand fills piece, whose capacity must be its length.
func (h *Decoder) expand(piece, coded []byte) bool {
	table, rest, err := huff0.ReadTable(coded, &h.decoder)
	if err != nil {
		return false
	} else if len(piece) < interleavedLen {
		rest, err = table.Decoder().Decompress1X(piece[:0], rest)
	} else {
		rest, err = table.Decoder().Decompress4X(piece[:0], rest)
	}
	return err == nil && len(rest) == len(piece)
}
