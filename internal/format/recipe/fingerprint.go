package recipe

import (
	"encoding/binary"

	"granary/internal/format/xet"
)

// FingerprintLen is the length of a Fingerprint.
const FingerprintLen = 12

// Fingerprint lets a pull recognise a chunk in a local file that has no recipe, without being told the chunk's hash. It
// is the chunk's size, followed by the first bytes of the hash that a part with only this chunk would have.
type Fingerprint [FingerprintLen]byte

// FingerprintOf returns a chunk's fingerprint.
func FingerprintOf(chunk xet.Hash, size int) (f Fingerprint) {
	h := NewHasher()
	h.Add(chunk, size)
	sum := h.Sum()
	binary.LittleEndian.PutUint32(f[:], uint32(size))
	copy(f[4:], sum[:])
	return f
}

// Size is the chunk's decoded length.
func (f Fingerprint) Size() int { return int(binary.LittleEndian.Uint32(f[:])) }
