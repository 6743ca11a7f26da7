package files

// A patch names its bases by their bundles, and a file that is uploaded again may arrive in other bundles. If a base is lost, its
// chunk table is lost too. Only the file's earlier recipe can then tell which of the new chunks were the base's. So a recipe that
// is replaced or deleted stays here while patches lean on its bundles. It keeps no bundle and no chunk from cleanup.

import (
	"iter"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterCommand(catalog.V7, "ForgetRecipes", ForgetRecipes{}) }

type formerRecipe struct {
	Recipe Recipe
	// Packs has the packs of those bundles that have served as intermediates. It is these that count the dependants.
	Packs []xet.Hash
}

var formerRecipes = catalog.NewTable[formerRecipe](0x3d).AddedIn(catalog.V7) // file hash, Recipe.Digest

// mostBundlesAsked bounds the work of keepFormerRecipe. A longer recipe is always kept, until ForgetRecipes takes it.
const mostBundlesAsked = 256

// keepFormerRecipe is called before a file's recipe is replaced or deleted.
func keepFormerRecipe(tx *catalog.Tx, file xet.Hash, r Recipe) {
	if !tx.Has(catalog.FormerRecipesStay) || tx.Meta().Patched == 0 {
		return
	}
	former := formerRecipe{Recipe: Recipe{Bundles: r.Bundles, Terms: r.Terms, Indirect: r.Indirect}}
	carries := len(r.Bundles) > mostBundlesAsked
	for _, hash := range r.Bundles[:min(len(r.Bundles), mostBundlesAsked)] {
		if base := storage.BaseOf(tx.View, hash); base.Served > 0 || base.Dependants > 0 {
			carries = true
			for _, site := range storage.SitesOf(tx.View, hash) {
				former.Packs = append(former.Packs, site.Pack)
			}
		}
	}
	if carries {
		formerRecipes.Put(tx, catalog.Key(file[:]).U64(r.Digest()), former)
	}
}

// NeedlessRecipes yields the keys of the former recipes on whose bundles no patch leans any more.
func NeedlessRecipes(v *catalog.View) iter.Seq[[]byte] {
	carries := func(hash xet.Hash) bool { return storage.BaseOf(v, hash).Dependants > 0 }
	isLeanedOn := func(hash xet.Hash) bool {
		base := storage.BaseOf(v, hash)
		return base.Dependants > 0 || base.Served > 0 && slices.ContainsFunc(storage.SitesOf(v, hash), func(s storage.Site) bool { return carries(s.Pack) })
	}
	return func(yield func([]byte) bool) {
		for k, former := range formerRecipes.Scan(v, nil, nil) {
			if !slices.ContainsFunc(former.Packs, carries) && !slices.ContainsFunc(former.Recipe.Bundles, isLeanedOn) && !yield(slices.Clone(k)) {
				return
			}
		}
	}
}

// ForgetRecipes deletes at most storage.SweepDeletes of the recipes that NeedlessRecipes has found.
type ForgetRecipes struct{ Keys [][]byte }

// Apply implements Command.
func (c ForgetRecipes) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	for _, k := range c.Keys {
		formerRecipes.Delete(tx, k)
	}
	return none, nil
}
