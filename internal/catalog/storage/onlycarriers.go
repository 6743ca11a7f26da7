package storage

import (
	"granary/internal/catalog"
	"granary/internal/format/xet"
)

// OnlyCarries reports whether patched bundles rest on a bundle, and no file uses it directly.
func OnlyCarries(v *catalog.View, hash xet.Hash) bool {
	b, _ := bundles.Get(v, hash[:])
	return b.Refs > 0 && b.Refs == b.Base.Dependants
}

// RemoveCarriersOfFiles takes out of a set each bundle that carries a patch which some file uses. It may read every patch's row.
func RemoveCarriersOfFiles(v *catalog.View, carriers map[xet.Hash]bool) {
	for g := range PatchedGenerations(v) {
		if len(carriers) == 0 {
			return
		}
		for _, c := range g.Patch.Carriers {
			if carriers[c.Hash] && IsReferenced(v, g.Ref.Hash) {
				delete(carriers, c.Hash)
			}
		}
	}
}
