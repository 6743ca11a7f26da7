package xet

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
)

var le = binary.LittleEndian

var (
	chunkHasher = NewKeyed(Hash{
		102, 151, 245, 119, 91, 149, 80, 222, 49, 53, 203, 172, 165, 151, 24, 28,
		157, 228, 33, 16, 155, 235, 43, 88, 180, 208, 176, 75, 147, 173, 242, 41,
	})
	nodeHasher = NewKeyed(Hash{
		1, 126, 197, 199, 165, 71, 41, 150, 253, 148, 102, 102, 180, 138, 2, 230,
		93, 221, 83, 111, 55, 199, 109, 210, 248, 99, 82, 230, 74, 83, 113, 63,
	})
	termHasher = NewKeyed(Hash{
		127, 24, 87, 214, 206, 86, 237, 102, 18, 127, 249, 19, 231, 165, 195, 243,
		164, 205, 38, 213, 181, 219, 73, 230, 65, 36, 152, 127, 40, 251, 148, 195,
	})
	fileHasher = NewKeyed(Hash{})
)

// ChunkHash hashes a decoded chunk.
func ChunkHash(chunk []byte) Hash { return chunkHasher.Sum(chunk) }

// VerificationHash hashes the hashes of chunks [start, end) of a bundle. A manifest has one for each term, as proof
// that its sender knows those hashes, and so has the chunks.
func VerificationHash(start, end int, chunkHash func(int) Hash) Hash {
	all := make([]byte, 0, (end-start)*len(Hash{}))
	for i := start; i < end; i++ {
		h := chunkHash(i)
		all = append(all, h[:]...)
	}
	return termHasher.Sum(all)
}

// Sampled reports whether clients ask the hub about this chunk wherever they
// meet it. They also ask about every file's first chunk.
func (h Hash) Sampled() bool { return h.lastWord()%1024 == 0 }

func (h Hash) lastWord() uint64 { return le.Uint64(h[24:]) }

// Tree hashes a sequence of chunks in logarithmic memory. The zero value is empty.
//
// Each level is cut into groups, and each group becomes one node of the next
// level. A group closes at its ninth node, at the end of the level, or at a
// node in third place or later whose last word is divisible by 4. The first
// level that has one node in all is the root. Only each level's open group is kept.
type Tree struct{ levels []level }

type level struct {
	text  []byte // the open group, as the lines that are hashed
	open  int    // nodes in the open group
	size  uint64 // bytes under the open group
	nodes int    // nodes in the level so far
	last  Hash
}

// Add appends a chunk of size decoded bytes.
func (t *Tree) Add(hash Hash, size int) { t.add(0, hash, uint64(size)) }

func (t *Tree) add(depth int, hash Hash, size uint64) {
	if depth == len(t.levels) {
		t.levels = append(t.levels, level{})
	}
	l := &t.levels[depth]
	text := hash.swapped()
	l.text = append(hex.AppendEncode(l.text, text[:]), " : "...)
	l.text = append(strconv.AppendUint(l.text, size, 10), '\n')
	l.open++
	l.nodes++
	l.size += size
	l.last = hash
	if l.open == 9 || l.open >= 3 && hash.lastWord()%4 == 0 {
		t.closeGroup(depth)
	}
}

func (t *Tree) closeGroup(depth int) {
	l := &t.levels[depth]
	parent, size := nodeHasher.Sum(l.text), l.size
	l.text, l.open, l.size = l.text[:0], 0, 0
	t.add(depth+1, parent, size)
}

// BundleHash ends the sequence and returns its hash as a bundle.
func (t *Tree) BundleHash() Hash {
	for depth := 0; depth < len(t.levels); depth++ { //nolint:intrange // closing a group can add a level
		if t.levels[depth].nodes == 1 {
			return t.levels[depth].last
		}
		if t.levels[depth].open > 0 {
			t.closeGroup(depth)
		}
	}
	return Hash{}
}

// FileHash ends the sequence and returns its hash as a file. An empty file's hash is zero.
func (t *Tree) FileHash() Hash {
	if len(t.levels) == 0 {
		return Hash{}
	}
	root := t.BundleHash()
	return fileHasher.Sum(root[:])
}
