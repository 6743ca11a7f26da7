package files

// An upload in other chunks heals only its own file. The files that share the old chunks, or were patched against them, need the
// file cut as at first. So while they are lost the hub asks for the file although it can read it. The file keeps its recipe, and
// that of an upload in the old chunks stays among the former recipes as a spare, where the salvage finds it.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterQuery(catalog.V7, "WantedAgain", WantedAgain{}) }

// spareKey has zero in place of the digest, so that a file has at most one spare.
func spareKey(file xet.Hash) catalog.Key { return catalog.Key(file[:]).U64(0) }

// formerHashes is the reverse of healedHashes, and has the last such hash of each file.
var formerHashes = catalog.NewTable[xet.Hash](0x4e).AddedIn(catalog.V7) // SHA-256

// noteFormerHash is called when a committed file with this hash has been healed.
func noteFormerHash(tx *catalog.Tx, file xet.Hash) {
	if sum, isRecut := healedHashes.Get(tx.View, file[:]); isRecut {
		formerHashes.Put(tx, sum[:], file)
	}
}

// keepSpareRecipe is called with an upload whose chunks are not those of the recipe that stays.
func keepSpareRecipe(tx *catalog.Tx, f File) {
	if !tx.Has(catalog.AnyUploadHeals) {
		return
	}
	if former, isRecut := formerHashes.Get(tx.View, f.SHA256[:]); isRecut && f.Hash == former && storage.AllStand(tx.View, f.Bundles, storage.ToRead) {
		formerRecipes.Put(tx, spareKey(f.Hash), formerRecipe{Recipe: Recipe{Bundles: f.Bundles, Terms: f.Terms, Indirect: f.Indirect}})
	}
}

// chunksAreMissed reports whether a former recipe with this hash names a bundle that is lost, and that something still uses.
func chunksAreMissed(v *catalog.View, file xet.Hash) bool {
	isMissed := func(hash xet.Hash) bool {
		return storage.IsWanted(v, hash) && storage.StandingOf(v, hash) == storage.Lost
	}
	for _, former := range formerRecipes.Scan(v, file[:], nil) {
		if slices.ContainsFunc(former.Recipe.Bundles, isMissed) {
			return true
		}
	}
	return false
}

// WantedAgain lists those of these files whose upload may heal other files. The caller checks access.
type WantedAgain struct{ SHA256s []catalog.SHA256 }

// Run implements Query.
func (q WantedAgain) Run(v *catalog.View) (wanted []catalog.SHA256, _ error) {
	for sum := range distinct(q.SHA256s) {
		if former, isRecut := formerHashes.Get(v, sum[:]); isRecut && chunksAreMissed(v, former) {
			wanted = append(wanted, sum)
		}
	}
	return wanted, nil
}
