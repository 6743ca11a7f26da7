package xet

import (
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// Keyed is a keyed BLAKE3 hash function. It is safe for concurrent use.
//
// It walks BLAKE3's tree itself because the library's hasher allocates and
// starts goroutines for inputs of a chunk's size, and our callers already run in parallel.
type Keyed struct {
	key   [8]uint32
	flags uint32
}

// PlainSum is BLAKE3 without a key.
func PlainSum(data []byte) [32]byte { return (&Keyed{key: guts.IV}).Sum(data) }

// NewKeyed returns the hash function with the given key.
func NewKeyed(key Hash) *Keyed {
	k := &Keyed{flags: guts.FlagKeyedHash}
	for i := range k.key {
		k.key[i] = le.Uint32(key[4*i:])
	}
	return k
}

// Sum hashes data.
func (k *Keyed) Sum(data []byte) (sum Hash) {
	root := k.subtree(data, 0)
	root.Flags |= guts.FlagRoot
	for i, word := range guts.ChainingValue(root) {
		le.PutUint32(sum[4*i:], word)
	}
	return sum
}

// subtree hashes data, which starts at the given leaf. A node's left side is
// the largest power of two that leaves something for the right.
func (k *Keyed) subtree(data []byte, leaf uint64) guts.Node {
	if len(data) <= guts.MaxSIMD*guts.ChunkSize {
		return guts.CompressSlice(data, &k.key, leaf, k.flags)
	}
	split := 1 << (bits.Len(uint(len(data)-1)) - 1)
	left := guts.ChainingValue(k.subtree(data[:split], leaf))
	right := guts.ChainingValue(k.subtree(data[split:], leaf+uint64(split/guts.ChunkSize)))
	return guts.ParentNode(left, right, &k.key, k.flags)
}
