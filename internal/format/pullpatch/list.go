package pullpatch

import (
	"granary/internal/format/fields"
	"granary/internal/format/patch"
)

// These bound a List.
const (
	MostListed    = 32
	MaxListedData = patch.MaxPieceLen
)

// Named names a piece.
type Named struct {
	File    string // its SHA-256
	Request patch.Request
}

// String is the end of the piece's URL.
func (n Named) String() string { return n.File + "?" + n.Request.Query() }

// List is pieces that are fetched together, since each is too small to be worth a round trip. It is asked for as JSON, with
// the String of each. Its wire form is that of each piece, with its length before it unless it is the last.
type List []Named

// Len is the length of the pieces' data.
func (l List) Len() (n int) {
	for _, piece := range l {
		n += piece.Request.Len()
	}
	return n
}

// MaxWireLen bounds the list's wire form.
func (l List) MaxWireLen() (n int) {
	const forLength = 5
	for _, piece := range l {
		n += forLength + MaxWireLen(piece.Request.Len())
	}
	return n
}

// Files returns the SHA-256s of the pieces' files and bases, some perhaps twice.
func (l List) Files() (sums []string) {
	for _, piece := range l {
		sums = append(append(sums, piece.Request.Bases()...), piece.File)
	}
	return sums
}

// Join returns the wire form of a list, given that of each piece.
func Join(pieces [][]byte) (wire []byte) {
	for i, piece := range pieces {
		if i < len(pieces)-1 {
			wire = fields.Append(wire, len(piece))
		}
		wire = append(wire, piece...)
	}
	return wire
}

// Split undoes Join. What a malformed wire form lacks is empty, and so has no signature.
func (l List) Split(wire []byte) (pieces [][]byte) {
	r := fields.Reader{Rest: wire}
	for range len(l) - 1 {
		pieces = append(pieces, r.Take(r.Number(len(wire))))
	}
	return append(pieces, r.Rest)
}
