package pack

// This file checks rebuilt chunks against their hashes, and makes the served table from the very bytes that match.

import (
	"slices"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// entries has each chunk's entry twice: from before the chunk was hashed, and from afterwards. If the two agree in the end, no
// bit has flipped in a chunk or in its entry. Different chunks may be checked at the same time.
type entries struct{ before, after []bundle.Entry }

func newEntries(chunks []Chunk) entries {
	e := entries{before: make([]bundle.Entry, len(chunks))}
	for i, c := range chunks {
		e.before[i].Len = c.Len // That is all of a dropped chunk's entry.
	}
	e.after = slices.Clone(e.before)
	return e
}

func (e entries) check(i int, want xet.Hash, chunk []byte) error {
	e.before[i] = bundle.UncompressedEntry(want, chunk)
	hash := xet.ChunkHash(chunk)
	if hash != want {
		return corrupt("chunk %d does not have its hash", i)
	}
	e.after[i] = bundle.UncompressedEntry(hash, chunk)
	return nil
}

// table fails unless every chunk that was not dropped has been checked.
func (e entries) table(chunks []Chunk) (bundle.Table, error) {
	t := make(bundle.Table, 0, bundle.TableLen(len(chunks)))
	for i, c := range chunks {
		t = t.AppendEntry(e.after[i])
		if got := t.Entry(i); got != e.before[i] || (Chunk{got.Hash, got.Len}) != c {
			return nil, corrupt("the blocks do not give chunk %d", i)
		}
	}
	return t, nil
}

// proof says what the check of a new patch was given, and what it found.
type proof struct {
	entries
	plan   patch.Plan // as an index has it
	blocks []provenBlock
}

// provenBlock is a block that has given the chunks [first, end).
type provenBlock struct {
	first, end int
	coded      xet.Hash // of its bytes, from before they were decoded
}

// covers fails unless a reader of the index would decode the same bytes against the same bases as the check did.
func (p *proof) covers(src Source, x *Index) (err error) {
	if !slices.Equal(x.Plan, p.plan) || len(x.blocks) != len(p.blocks) {
		return corrupt("the packed layout is not the one that was checked")
	}
	r := newReader(src)
	defer r.close()
	for i, b := range x.blocks {
		if r.coded, err = r.appendStretch(r.coded[:0], Stretch{x.pack, b.from, b.to}); err != nil {
			return err
		} else if p.blocks[i] != (provenBlock{b.first, b.end, xet.ChunkHash(r.coded)}) {
			return corrupt("packed block %d is not the one that was checked", i)
		}
	}
	if err := x.shareIntermediates(src); err != nil {
		return err
	}
	return x.checkBases(src)
}
