package patch

// Pieces is a base that lies in several places, end to end. Coding against it spares a copy of the whole.
type Pieces [][]byte

// baseReader gives any short stretch of a base as one slice.
type baseReader struct {
	pieces Pieces
	origin int // the offset in pieces that counts as 0
	// The piece of the last read, and its offset. Reads go mostly forwards.
	piece, start int
	joined       []byte
}

func (b *baseReader) reset(pieces Pieces) {
	clear(b.pieces) // An idle coder must not keep its caller's memory.
	*b = baseReader{pieces: append(b.pieces[:0], pieces...), joined: b.joined}
}

// at returns the bytes [from, to), until the next call.
func (b *baseReader) at(from, to int) []byte {
	if from == to {
		return nil
	}
	from, to = from+b.origin, to+b.origin
	if from < b.start {
		b.piece, b.start = 0, 0
	}
	for from >= b.start+len(b.pieces[b.piece]) {
		b.piece, b.start = b.piece+1, b.start+len(b.pieces[b.piece])
	}
	first := b.pieces[b.piece][from-b.start:]
	if len(first) >= to-from {
		return first[:to-from]
	}
	b.joined = append(b.joined[:0], first...)
	for i := b.piece + 1; len(b.joined) < to-from; i++ {
		b.joined = append(b.joined, b.pieces[i][:min(len(b.pieces[i]), to-from-len(b.joined))]...)
	}
	return b.joined
}
