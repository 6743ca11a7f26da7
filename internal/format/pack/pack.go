// Package pack stores bundles as patches against other bundles, which are called their bases. It does no I/O.
// docs/patch-format.md describes the format.
//
// A patched bundle keeps its hash and its chunk numbers, and is served as uncompressed frames. Its patch is a member of
// a pack, which is an ordinary bundle. A member is a series of blocks, each of which rebuilds about 1 MiB of whole
// chunks, and then an index. Everything is named by hash, chunk number or decoded offset. A bundle's hash fixes those,
// so a pack and its bases can be compacted or uploaded again.
//
// A Maker makes a Member, Assemble puts members into a Pack, and Open returns the Index that rebuilds one.
package pack

import (
	"crypto/rand"
	"errors"
	"fmt"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// Place says which chunks of a pack are one member's: its blocks are [First, Index), and its index is [Index, End).
type Place struct{ First, Index, End uint16 }

// Base is a bundle, and the chunks of it that are needed.
type Base struct {
	Hash   xet.Hash
	Chunks bundle.ChunkSet
}

// Pack is a bundle that holds the patches of other bundles.
type Pack struct {
	Hash xet.Hash
	Stored
	Places []Place // of the members, in the order that they were given
}

// A pack's first chunk is a label and a random text. So no two packs have the same hash, and nobody can upload a bundle
// that will turn out to be one.
const (
	label       = "granary pack "
	maxLabelLen = 128
)

// Fits reports whether one pack can hold the members.
func Fits(members []*Member) bool {
	chunks, size := 1, maxLabelLen
	for _, m := range members {
		chunks, size = chunks+m.packed.Table.Chunks(), size+len(m.packed.Body)
	}
	return chunks <= xet.MaxBundleChunks && size <= xet.MaxBundleDecoded
}

// Assemble returns a new pack of the members. Its table has the checksums under which they were verified.
func Assemble(members []*Member) (*Pack, error) {
	if !Fits(members) {
		return nil, errors.New("the patches are too large for one pack")
	}
	size := maxLabelLen
	for _, m := range members {
		size += m.Len()
	}
	p := &Pack{Stored: Stored{Body: make([]byte, 0, size)}}
	p.write([]byte(label + rand.Text()))
	for _, m := range members {
		first := p.Table.Chunks()
		for i := range m.packed.Table.Chunks() {
			p.Table = p.Table.AppendEntry(m.packed.Table.Entry(i))
		}
		p.Body = append(p.Body, m.packed.Body...)
		p.Places = append(p.Places, Place{First: uint16(first), Index: uint16(first) + m.index.place.Index, End: uint16(p.Table.Chunks())})
	}
	p.Hash = hashOf(chunksOf(p.Table))
	for i, m := range members {
		if _, err := Open(Memory{p.Hash: p.Stored}, m.ref, p.Hash, p.Places[i]); err != nil {
			return nil, err
		}
	}
	return p, p.Table.Check(0, p.Table.Chunks(), p.Body)
}

func hashOf(chunks []Chunk) xet.Hash {
	var tree xet.Tree
	for _, c := range chunks {
		tree.Add(c.Hash, c.Len)
	}
	return tree.BundleHash()
}

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, args...), bundle.ErrCorrupt)
}
