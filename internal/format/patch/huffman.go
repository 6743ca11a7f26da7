package patch

import (
	"slices"

	"github.com/klauspost/compress/huff0"

	"granary/internal/format/fields"
)

// huffman codes a stream in pieces, each as Zstandard codes its literals. A piece is one byte if all of its bytes are
// equal, and is itself if it does not shrink.
type huffman struct {
	encoder huffmanEncoder
	decoder huff0.Scratch
}

const (
	pieceLen = 192 << 10
	// A piece of at least interleavedLen bytes has four streams of bits, and a shorter one has one.
	interleavedLen = 1 << 10
)

func (h *huffman) putHuffman(dst, stream []byte) []byte {
	for piece := range slices.Chunk(stream, pieceLen) {
		if len(piece) >= 12 { // For a shorter one, a table would take more than it saves.
			piece = h.encoder.shrink(piece)
		}
		dst = append(fields.Append(dst, len(piece)), piece...)
	}
	return dst
}

func (h *huffman) getHuffman(r *fields.Reader, stream []byte) {
	for piece := range slices.Chunk(stream, pieceLen) {
		switch coded := r.Take(r.Number(len(piece))); len(coded) {
		case len(piece):
			copy(piece, coded)
		case 1:
			for i := range piece {
				piece[i] = coded[0]
			}
		default:
			if !h.expand(piece, coded) {
				r.Fail()
				return
			}
		}
	}
}

// expand fills piece, whose capacity must be its length.
func (h *huffman) expand(piece, coded []byte) bool {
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
