package storage

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/xet"
)

// PatchedInUse says which patched generations are more than waiting to be deleted. Under retention they are a small
// part of all, since every step stays for the grace. Each list of generations is in order.
type PatchedInUse struct {
	Wanted        []uint64 // those of bundles for which IsWanted is true
	PartlyRetired []uint64 // those of bundles that have a Retirement
	// Replaced has, by pack, the former patches of intermediates.
	Replaced map[xet.Hash][]Intermediate
}

// FindPatchedInUse reads every bundle's row in order, which is many times quicker than looking each one up.
func FindPatchedInUse(v *catalog.View) (found PatchedInUse) {
	if v.Meta().Patched == 0 {
		return found
	}
	found.Replaced = map[xet.Hash][]Intermediate{}
	for hash, b := range bundles.Scan(v, nil, nil) {
		for _, site := range b.Base.Former {
			found.Replaced[site.Pack] = append(found.Replaced[site.Pack], Intermediate{Hash: xet.Hash(hash), Site: site})
		}
		if b.Patched && b.isWanted(v, xet.Hash(hash)) {
			found.Wanted = append(found.Wanted, b.Gen)
		}
		if b.Patched && b.Chunks.Retired.ID != 0 {
			found.PartlyRetired = append(found.PartlyRetired, b.Gen)
		}
	}
	slices.Sort(found.Wanted)
	slices.Sort(found.PartlyRetired)
	return found
}
