package storage

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// patchedRow is a patched Generation as stored. A hub has very many, so it is an array without the fields' names.
// With two bases it takes about 200 bytes.
type patchedRow struct {
	_                 struct{} `cbor:",toarray"`
	Hash              xet.Hash
	BodyLen, TableLen uint32
	TableSum          [16]byte
	Repo              catalog.RepoID
	Pack              xet.Hash
	First, Index, End uint16
	Len               uint32
	Others            []carrierRow
	Packs             []uint16 // the positions in Others of the intermediates' packs
}

// carrierRow is a Carrier other than the patch's own pack.
type carrierRow struct {
	_    struct{} `cbor:",toarray"`
	Hash xet.Hash
	Repo catalog.RepoID // exclusive-ored with the pack's, which mostly makes it zero
	Runs [][2]uint16    // its chunks, as ranges
}

func rowOfPatched(g Generation) patchedRow {
	p, pack := g.Patch, g.Patch.Pack()
	row := patchedRow{Hash: g.Ref.Hash, BodyLen: g.Ref.BodyLen, TableLen: g.Ref.TableLen, TableSum: g.Ref.TableSum,
		Repo: pack.Repo, Pack: pack.Hash, First: p.Place.First, Index: p.Place.Index, End: p.Place.End, Len: p.Len}
	for i, c := range p.Bases() {
		if c.Pack {
			row.Packs = append(row.Packs, uint16(i))
		}
		other := carrierRow{Hash: c.Hash, Repo: c.Repo ^ pack.Repo}
		for from, to := range c.Chunks.Runs() {
			other.Runs = append(other.Runs, [2]uint16{uint16(from), uint16(to)})
		}
		row.Others = append(row.Others, other)
	}
	return row
}

func (r patchedRow) generation(gen uint64) Generation {
	p := &Patch{Place: Place{r.First, r.Index, r.End}, Len: r.Len}
	p.Carriers = append(p.Carriers, Carrier{r.Pack, p.Place.chunks(), r.Repo, true})
	for i, other := range r.Others {
		c := Carrier{Hash: other.Hash, Repo: other.Repo ^ r.Repo, Pack: slices.Contains(r.Packs, uint16(i))}
		for _, run := range other.Runs {
			c.Chunks.Add(int(run[0]), int(run[1]))
		}
		p.Carriers = append(p.Carriers, c)
	}
	return Generation{Ref: bundle.Ref{Gen: gen, Hash: r.Hash, BodyLen: r.BodyLen, TableLen: r.TableLen, TableSum: r.TableSum}, Patch: p}
}
