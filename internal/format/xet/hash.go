// Package xet implements the Xet wire formats and hashes. It does no I/O of its own.
package xet

import (
	"encoding/hex"
	"fmt"
	"slices"
)

// Hash is a chunk, bundle or file hash in wire order. Its text form is four
// little-endian 64-bit words in hex.
type Hash [32]byte

// ParseHash reads the text form.
func ParseHash(s string) (Hash, error) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(Hash{}) {
		return Hash{}, fmt.Errorf("%.80q is not a hash of 64 hex digits", s)
	}
	return Hash(b).swapped(), nil
}

func (h Hash) String() string {
	h = h.swapped()
	return hex.EncodeToString(h[:])
}

func (h Hash) swapped() Hash {
	for word := range slices.Chunk(h[:], 8) {
		slices.Reverse(word)
	}
	return h
}
