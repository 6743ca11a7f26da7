package recipe

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

const (
	// A part ends with the chunk that brings it to PartLen bytes, or with its MaxRuns-th run.
	PartLen    = 4 << 20
	MaxRuns    = 128
	MaxPartLen = PartLen + xet.MaxChunkLen
)

// Hasher computes a part's hash from its chunks. The hub can do so from a chunk table alone. The
// result reveals no chunk's hash, which the Xet protocol would take as proof of holding the chunk.
type Hasher struct{ sum hash.Hash }

// NewHasher starts a part.
func NewHasher() Hasher {
	h := Hasher{sha256.New()}
	h.sum.Write([]byte("granary part 1\n"))
	return h
}

// Add appends a chunk of size decoded bytes.
func (h Hasher) Add(chunk xet.Hash, size int) {
	h.sum.Write(binary.LittleEndian.AppendUint32(chunk[:], uint32(size)))
}

// Sum returns the part's hash.
func (h Hasher) Sum() [32]byte { return [32]byte(h.sum.Sum(nil)) }

// Cut returns the parts of a file's index-th bundle, given the runs of chunks that the file uses.
func Cut(index uint32, table bundle.Table, used Runs) (parts []Part) {
	part, sum, size, runs := Part{Bundle: index}, NewHasher(), 0, 0
	for n, run := range used {
		for i := run.From; i < run.To; i++ {
			chunkLen, endsRun := table.DecodedOffset(i+1)-table.DecodedOffset(i), i+1 == run.To
			sum.Add(table.Hash(i), chunkLen)
			part.Chunks, size = part.Chunks+1, size+chunkLen
			if endsRun {
				runs++
			}
			if size >= PartLen || runs == MaxRuns || endsRun && n+1 == len(used) {
				part.End, part.Hash = uint32(table.DecodedOffset(i+1)), sum.Sum()
				parts = append(parts, part)
				part, sum, size, runs = Part{Bundle: index}, NewHasher(), 0, 0
			}
		}
	}
	return parts
}

// FingerprintLen is the length of a Fingerprint.
const FingerprintLen = 12

// Fingerprint recognises a chunk in a file that has no recipe. It is the chunk's size, and then the start
// of the hash of a part that has only this chunk.
type Fingerprint [FingerprintLen]byte

// FingerprintOf returns a chunk's mark.
func FingerprintOf(chunk xet.Hash, size int) (m Fingerprint) {
	h := NewHasher()
	h.Add(chunk, size)
	sum := h.Sum()
	binary.LittleEndian.PutUint32(m[:], uint32(size))
	copy(m[4:], sum[:])
	return m
}

// Size is the chunk's decoded length.
func (m Fingerprint) Size() int { return int(binary.LittleEndian.Uint32(m[:])) }
