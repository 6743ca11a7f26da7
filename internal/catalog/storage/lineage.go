package storage

import (
	"granary/internal/catalog"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterQuery(catalog.V6, "GetLineage", GetLineage{}) }

// GetLineage has in one answer what GetBundles and GetGenerations say of some bundles, and of the carriers of those that are patched.
// That is nearly all that it takes to read the bundles, and to choose the bases of their next version.
type GetLineage struct{ Hashes []xet.Hash }

// Described is a bundle, and its current generation. Both are zero if it has none.
type Described struct {
	Hash       xet.Hash
	Bundle     Bundle
	Generation Generation
}

// Lineage is an answer of GetLineage, by hash.
type Lineage map[xet.Hash]Described

// LineageOf indexes an answer.
func LineageOf(described []Described) Lineage {
	l := make(Lineage, len(described))
	for _, d := range described {
		l[d.Hash] = d
	}
	return l
}

// Run describes each bundle once.
func (q GetLineage) Run(v *catalog.View) (out []Described, _ error) {
	seen := map[xet.Hash]bool{}
	var describe func(xet.Hash)
	describe = func(hash xet.Hash) {
		if seen[hash] {
			return
		}
		seen[hash] = true
		d := Described{hash, BundleByHash(v, hash), CurrentGeneration(v, hash)}
		for i, carrier := range d.Bundle.Carriers {
			d.Generation.CarrierRefs = append(d.Generation.CarrierRefs, carrier.Ref)
			describe(d.Generation.Patch.Carriers[i].Hash)
		}
		out = append(out, d)
	}
	for _, hash := range q.Hashes {
		describe(hash)
	}
	return out, nil
}
