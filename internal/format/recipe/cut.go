package recipe

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

const (
	// A part ends with the chunk that brings it to PartLen bytes or more, or at the end of its MaxRuns-th run.
	PartLen    = 4 << 20
	MaxRuns    = 128
	MaxPartLen = PartLen + xet.MaxChunkLen
)

// Hasher computes a part's hash from the hashes of its chunks, so the hub needs only a bundle's chunk table for it. The
// result does not reveal those hashes. That matters because the Xet protocol takes knowing a chunk's hash as proof of
// having the chunk.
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

// Cut divides the chunks that a file uses of one bundle into parts. index is the bundle's place in Recipe.Bundles, and
// used is ranges of chunk numbers, not of bytes.
func Cut(index uint32, table bundle.Table, used Runs) (parts []Part) {
	sum := NewHasher()
	var chunks, size, runs int // what the current part has so far
	for n, run := range used {
		for i := run.From; i < run.To; i++ {
			end := table.DecodedOffset(i + 1)
			chunkLen := end - table.DecodedOffset(i)
			sum.Add(table.Hash(i), chunkLen)
			chunks++
			size += chunkLen
			endsRun := i+1 == run.To
			if endsRun {
				runs++
			}
			if size >= PartLen || runs == MaxRuns || endsRun && n+1 == len(used) {
				parts = append(parts, Part{Bundle: index, End: uint32(end), Chunks: uint32(chunks), Hash: sum.Sum()})
				sum = NewHasher()
				chunks, size, runs = 0, 0, 0
			}
		}
	}
	return parts
}
