package storage

// A patched bundle keeps its hash and its chunks' numbers, and has no pieces. Its bytes are rebuilt from its carriers, which
// are a pack that has its patch and the bases on which the patch leans. If it leans on a patched bundle, that one's carriers are
// its own too: see intermediates.go. These invariants keep it as safe as a plain bundle:
//
//   - Every carrier is plain. RecordPack refuses a patched base, and leaves a bundle with dependants as it is.
//   - A patched generation has a reference on each carrier, so cleanup deletes none. It also keeps the chunks that it needs of
//     each, in the way that a recorded file does: see package compaction. Both hold within every backup too, and the
//     carriers' generations stay for a backup as any others do.
//   - It is judged by its weakest carrier: see Assess.
//
// Its row is in a table of its own, so placement, repair and audits never see it. The row goes as soon as the hash stands for
// another generation. Keeping it for downloads would keep its carriers for another grace, and a download can follow the hash.

import (
	"iter"
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// Place is where a patch lies in its pack. Its blocks are the chunks [First, Index), and its index the chunks [Index, End).
type Place struct{ First, Index, End uint16 }

// chunks are those that the patch keeps in its pack. They include the pack's first, which belongs to no patch and only makes
// the pack's hash new. Compaction would otherwise rewrite every pack to drop it.
func (p Place) chunks() bundle.ChunkSet {
	chunks := bundle.Chunks(0, 1)
	chunks.Add(int(p.First), int(p.End))
	return chunks
}

// Carrier is the part of a plain bundle that a patched one needs.
type Carrier struct {
	Hash   xet.Hash
	Chunks bundle.ChunkSet
	Repo   catalog.RepoID // the one for which the pack was made, or from whose file the base was taken
	Pack   bool
}

// Patch says what a patched generation is rebuilt from.
type Patch struct {
	Place    Place
	Len      uint32    // its bytes in the pack
	Carriers []Carrier // its own pack, and then the others, with the one that it leans on most first
}

// Pack is the carrier that has the patch.
func (p *Patch) Pack() Carrier { return p.Carriers[0] }

// Bases are the other carriers. An intermediate's pack is among them, since it is kept and given up as a base is.
func (p *Patch) Bases() []Carrier { return p.Carriers[1:] }

// MainBase returns the position in Carriers of the bundle on which the patch leans most, or of its pack if it leans on none.
func (p *Patch) MainBase() int { return min(1, len(p.Bases())) }

// IsDeep reports whether the patch leans on an intermediate.
func (p *Patch) IsDeep() bool {
	return slices.ContainsFunc(p.Bases(), func(c Carrier) bool { return c.Pack })
}

// VisibleTo reports whether somebody may learn of the patch's carriers and size. Others can come to use the same bundle,
// by uploading the same bytes, and must learn nothing of its bases.
func (p *Patch) VisibleTo(canRead func(catalog.RepoID) bool) bool {
	return !slices.ContainsFunc(p.Carriers, func(c Carrier) bool { return !canRead(c.Repo) })
}

var patched = catalog.NewTable[patchedRow](0x38).AddedIn(catalog.V6) // generation

// PatchedByID reads one patched generation, or returns the zero Generation.
func PatchedByID(v *catalog.View, gen uint64) Generation {
	if row, ok := patched.Get(v, catalog.IDKey(gen)); ok {
		return row.generation(gen)
	}
	return Generation{}
}

// PatchOf returns a bundle's patch, or nil if it is plain or gone.
func PatchOf(v *catalog.View, hash xet.Hash) *Patch {
	if b, _ := bundles.Get(v, hash[:]); b.Patched {
		return PatchedByID(v, b.Gen).Patch
	}
	return nil
}

// PatchedGenerations yields all of them.
func PatchedGenerations(v *catalog.View) iter.Seq[Generation] { return PatchedFrom(v, 0) }

// PatchedFrom yields those whose number is not below from.
func PatchedFrom(v *catalog.View, from uint64) iter.Seq[Generation] {
	return func(yield func(Generation) bool) {
		for k, row := range patched.Scan(v, nil, catalog.IDKey(from)) {
			if !yield(row.generation(k.U64At(0))) {
				return
			}
		}
	}
}

// Carriers returns the plain generations whose pieces a bundle's bytes rest on. That is its own unless it is patched, and
// none if it is gone.
func Carriers(v *catalog.View, hash xet.Hash) (plain []Generation) {
	switch g := CurrentGeneration(v, hash); {
	case g.Patch != nil:
		for _, c := range g.Patch.Carriers {
			plain = append(plain, CurrentGeneration(v, c.Hash))
		}
	case g.Ref.Gen != 0:
		plain = append(plain, g)
	}
	return plain
}

// putPatched stores a patched generation, whose carriers have been checked.
func putPatched(tx *catalog.Tx, g Generation) {
	patched.Put(tx, catalog.IDKey(g.Ref.Gen), rowOfPatched(g))
	countPatched(tx, g, +1)
}

// dropPatched deletes a patched generation, and lets go of its carriers.
func dropPatched(tx *catalog.Tx, g Generation) {
	patched.Delete(tx, catalog.IDKey(g.Ref.Gen))
	countPatched(tx, g, -1)
	tx.DataChanged()
}

// countPatched adds a generation to its carriers' references and to the counters in Meta, or with a sign of -1 takes it out.
func countPatched(tx *catalog.Tx, g Generation, sign int64) {
	for _, c := range g.Patch.Carriers {
		before := referenced(tx, c.Hash, sign)
		now := before
		now.Base.Dependants += sign
		changeBundle(tx, c.Hash[:], before, now)
	}
	m := tx.Meta()
	m.Patched += sign
	m.PatchedBytes += sign * int64(g.Ref.BodyLen)
	m.PatchBytes += sign * int64(g.Patch.Len)
}
