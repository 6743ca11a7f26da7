package pullpatch

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"granary/internal/format/fields"
	"granary/internal/format/patch"
	"granary/internal/sha256lanes"
)

// MaxWireLen bounds the wire form of a piece with n bytes of data, in blocks of 8 KiB or more.
func MaxWireLen(n int) int { return patch.MaxWireLen(n) + n>>9 + 2*ed25519.SignatureSize }

// Block is one of a piece's blocks.
type Block struct {
	Len   int    // of the data that it gives
	Coded []byte // from patch.Encode, or empty if the data is the same as the base
	// Waypoints are those that the trainer has claimed for the file's SHA-256, or none. They only save the server time.
	Waypoints []sha256lanes.Waypoint
}

// AppendBlock appends a block to a piece.
func AppendBlock(blocks []byte, b Block) []byte {
	blocks = fields.Append(append(fields.Append(blocks, b.Len, len(b.Coded)), b.Coded...), len(b.Waypoints))
	for _, w := range b.Waypoints {
		blocks = append(blocks, w[:]...)
	}
	return blocks
}

// NextBlock undoes AppendBlock for the first of the blocks. It returns the zero Block if there is none.
func NextBlock(blocks []byte) (b Block, rest []byte) {
	r := fields.Reader{Rest: blocks}
	b.Len = r.Number(patch.MaxLen)
	b.Coded = r.Take(r.Number(len(blocks)))
	b.Waypoints = make([]sha256lanes.Waypoint, r.Number(1+b.Len/sha256lanes.Stride))
	for i := range b.Waypoints {
		copy(b.Waypoints[i][:], r.Take(len(b.Waypoints[i])))
	}
	if r.Failed {
		return Block{}, nil
	}
	return b, r.Rest
}

// Sign returns the signature that follows a piece's blocks. It holds only for this request about the file with this SHA-256.
func Sign(key ed25519.PrivateKey, file string, r patch.Request, blocks []byte) []byte {
	return ed25519.Sign(key, signedText(file, r, blocks))
}

// Verify reports whether one of the signers has signed a piece.
func Verify(signers []ed25519.PublicKey, file string, r patch.Request, wire []byte) bool {
	blocks := Blocks(wire)
	text := signedText(file, r, blocks)
	return slices.ContainsFunc(signers, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, text, wire[len(blocks):]) })
}

// Blocks returns a piece without its signature.
func Blocks(wire []byte) []byte { return wire[:max(len(wire)-ed25519.SignatureSize, 0)] }

func signedText(file string, r patch.Request, blocks []byte) []byte {
	return fmt.Appendf(nil, "granary piece 1\n%s\n%s\n%x", file, r.Query(), sha256.Sum256(blocks))
}
