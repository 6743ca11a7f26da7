package storage

// A patch may lean on a patched bundle, which is called an intermediate. That may have an intermediate itself, up to the depth
// that package pack allows. Nothing here needs to know the depth, since each row lists the carriers of its whole chain.
//
// The new patch takes on all the carriers of the intermediate, its pack included, and its index says where in that pack the
// intermediate's patch lies. So it has no need of the intermediate's row, which may be deleted or replaced as any other. Its
// carriers are still plain bundles, and every rule for them holds as it is.
//
// It takes on even the chunks that it never reads. The intermediate's patch has traces of all those, so whoever keeps that
// patch must move when any of them has to go.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterQuery(catalog.V6, "GetIntermediates", GetIntermediates{}) }

// Site names one patch for ever, since no two packs have the same hash.
type Site struct {
	Pack  xet.Hash
	Place Place
}

// Site says where the patch lies.
func (p *Patch) Site() Site { return Site{p.Pack().Hash, p.Place} }

// Chunks are those of the pack that a patch which leans on this one keeps. They leave out the pack's first, which would strand all
// who share the pack together.
func (s Site) Chunks() bundle.ChunkSet { return bundle.Chunks(int(s.Place.First), int(s.Place.End)) }

func (p *Patch) mayBeIntermediate(v *catalog.View) bool {
	return p != nil && (!p.IsDeep() || v.Has(catalog.PatchesFormChains))
}

// noteReplaced remembers a bundle's patch, which may be nil, if others may have leaned on it. It forgets those that carry nothing now.
func (s *BaseState) noteReplaced(v *catalog.View, p *Patch) {
	if p.mayBeIntermediate(v) && s.Served > 0 {
		s.Former = slices.DeleteFunc(append(slices.Clone(s.Former), p.Site()), func(at Site) bool { return BaseOf(v, at.Pack).Dependants == 0 })
	}
}

// SitesOf lists the patches of a bundle on which others may lean: its former ones, and its present one.
func SitesOf(v *catalog.View, hash xet.Hash) []Site {
	b, _ := bundles.Get(v, hash[:])
	if b.Patched {
		return append(slices.Clone(b.Base.Former), PatchedByID(v, b.Gen).Patch.Site())
	}
	return b.Base.Former
}

// Intermediate is a patched bundle on which a new patch leans.
type Intermediate struct {
	Hash   xet.Hash
	Site   Site // of the patch through which it was read
	Chunks int  // how many of its chunks the new patch needs
}

// openPatch returns a bundle's patch if another may lean on it, and otherwise nil.
func openPatch(v *catalog.View, hash xet.Hash) *Patch {
	if p := PatchOf(v, hash); p.mayBeIntermediate(v) && !anyClosed(v, p.Carriers) {
		return p
	}
	return nil
}

// support is a carrier other than a patch's own pack, and the share of the patch that leans on it. A pack's share is zero.
type support struct {
	Carrier
	share int64 // of whole
}

const whole = 1 << 20

// shareOf is the part of the member's bases and intermediates that so many chunks are.
func (m Member) shareOf(chunks int) int64 {
	all := chunksIn(m.Bases)
	for _, i := range m.Intermediates {
		all += i.Chunks
	}
	return whole * int64(chunks) / int64(all)
}

// chunksIn leaves out those of packs.
func chunksIn(carriers []Carrier) (n int) {
	for _, c := range carriers {
		if !c.Pack {
			n += c.Chunks.Len()
		}
	}
	return n
}

// supports joins a member's bases with the carriers of its intermediates, and puts the one with the largest share first.
// It reports false if an intermediate has another patch by now or a closed carrier, or if the member would lean on itself or on too many.
func (m Member) supports(v *catalog.View) (all []support, ok bool) {
	position := map[xet.Hash]int{}
	add := func(c Carrier, share int64) {
		i, known := position[c.Hash]
		if !known {
			i, position[c.Hash] = len(all), len(all)
			all = append(all, support{Carrier: Carrier{Hash: c.Hash, Repo: c.Repo, Pack: c.Pack}})
		}
		all[i].share += share
		for from, to := range c.Chunks.Runs() {
			all[i].Chunks.Add(from, to)
		}
	}
	for _, i := range m.Intermediates {
		p := openPatch(v, i.Hash)
		if p == nil || p.Site() != i.Site || i.Hash == m.Ref.Hash {
			return nil, false
		}
		pack := p.Pack()
		pack.Chunks = p.Site().Chunks()
		add(pack, 0)
		share, chunks := m.shareOf(i.Chunks), int64(chunksIn(p.Bases()))
		for _, base := range p.Bases() {
			if base.Pack {
				add(base, 0)
			} else {
				add(base, share*int64(base.Chunks.Len())/chunks)
			}
		}
	}
	if chunks := chunksIn(m.Bases); chunks > 0 {
		share := m.shareOf(chunks)
		for _, base := range m.Bases {
			add(base, share*int64(base.Chunks.Len())/int64(chunks))
		}
	}
	slices.SortStableFunc(all, func(a, b support) int { return int(b.share - a.share) })
	_, onItself := position[m.Ref.Hash]
	return all, !onItself && len(all) <= MaxBases
}

// Candidate describes a bundle that could serve as an intermediate. It is zero for one that could not.
type Candidate struct {
	Site  Site
	Bases int
	// Cost is the size of its patch over its own. MeanCost is the same over it and all the bundles that have leaned on it.
	Cost, MeanCost float64
}

// Candidate describes a bundle as an intermediate. It offers none that is retired, in whole or in part, since a patch on it would
// keep its bytes for longer.
func (l Lineage) Candidate(hash xet.Hash) Candidate {
	b, p := l[hash].Bundle, l[hash].Generation.Patch
	isClosed := func(c Carrier) bool { return l[c.Hash].Bundle.Base.Forsaken.closes(c.Chunks) }
	if p == nil || slices.ContainsFunc(p.Carriers, isClosed) || b.Retired || b.PartlyRetired || b.Standing() < ToRead {
		return Candidate{}
	}
	stored, served := float64(p.Len), float64(b.Ref.BodyLen)
	return Candidate{p.Site(), len(p.Bases()), stored / served, (stored + float64(b.Base.Stored)) / (served + float64(b.Base.Served))}
}

// GetIntermediates is Lineage.Candidate for each hash. Only stagers of version 7 ask it.
type GetIntermediates struct{ Hashes []xet.Hash }

// Run answers in order.
func (q GetIntermediates) Run(v *catalog.View) (out []Candidate, _ error) {
	described, err := GetLineage(q).Run(v)
	lineage := LineageOf(described)
	for _, hash := range q.Hashes {
		out = append(out, lineage.Candidate(hash))
	}
	return out, err
}
