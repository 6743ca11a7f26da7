package pullpatch

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"granary/internal/format/fields"
	"granary/internal/format/patch"
)

// MaxWireLen bounds the wire form of a piece with n bytes of data, in blocks of 8 KiB or more.
func MaxWireLen(n int) int { return patch.MaxWireLen(n) + n>>10 + 2*ed25519.SignatureSize }

// AppendBlock appends to a piece a block that gives n bytes of data.
func AppendBlock(blocks []byte, n int, coded []byte) []byte {
	return append(fields.Append(blocks, n, len(coded)), coded...)
}

// NextBlock undoes AppendBlock for the first of the blocks. n is zero if there is none.
func NextBlock(blocks []byte) (n int, coded, rest []byte) {
	r := fields.Reader{Rest: blocks}
	n = r.Number(patch.MaxLen)
	coded = r.Take(r.Number(len(blocks)))
	if r.Failed {
		return 0, nil, nil
	}
	return n, coded, r.Rest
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
