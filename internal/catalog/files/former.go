package files

// Patches, other files and download URLs name chunks by their bundles, and a file that is uploaded again may arrive in other bundles. If a
// bundle is lost, its chunk table is lost too. Only the file's earlier recipe can then tell which of the new chunks were that bundle's.
// So a recipe that is replaced or deleted stays here while patches lean on its bundles, and a healed file's stays while one of them
// cannot be read. It keeps no bundle and no chunk from cleanup.

import (
	"iter"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

func init() {
	catalog.RegisterCommand(catalog.V7, "ForgetRecipes", ForgetRecipes{})
	catalog.RegisterQuery(catalog.V7, "GetFormerRecipe", GetFormerRecipe{})
}

type formerRecipe struct {
	Recipe Recipe
	// Packs has the packs of those bundles that have served as intermediates. It is these that count the dependants.
	Packs []xet.Hash
}

var formerRecipes = catalog.NewTable[formerRecipe](0x3d).AddedIn(catalog.V7) // file hash, Recipe.Digest

// mostBundlesAsked bounds the work of keepFormerRecipe. A longer recipe is always kept, until ForgetRecipes takes it.
const mostBundlesAsked = 256

// keepFormerRecipe is called before a file's recipe is replaced or deleted.
func keepFormerRecipe(tx *catalog.Tx, file xet.Hash, r Recipe, heals bool) {
	if !tx.Has(catalog.FormerRecipesStay) || tx.Meta().Patched == 0 && !heals {
		return
	}
	if heals {
		noteFormerHash(tx, file)
	}
	former := formerRecipe{Recipe: Recipe{Bundles: r.Bundles, Terms: r.Terms, Indirect: r.Indirect}}
	stays := heals || len(r.Bundles) > mostBundlesAsked
	for _, hash := range r.Bundles[:min(len(r.Bundles), mostBundlesAsked)] {
		if base := storage.BaseOf(tx.View, hash); base.Served > 0 || base.Dependants > 0 {
			stays = true
			for _, site := range storage.SitesOf(tx.View, hash) {
				former.Packs = append(former.Packs, site.Pack)
			}
		}
	}
	if stays {
		formerRecipes.Put(tx, catalog.Key(file[:]).U64(r.Digest()), former)
	}
}

// NeedlessRecipes yields the keys of the former recipes of which no bundle is leaned on or unreadable any more. A spare
// stays while the chunks that it stands in for are missed.
func NeedlessRecipes(v *catalog.View) iter.Seq[[]byte] {
	carries := func(hash xet.Hash) bool { return storage.BaseOf(v, hash).Dependants > 0 }
	needsRecipe := func(hash xet.Hash) bool {
		if s := storage.StandingOf(v, hash); s > storage.Gone && s < storage.ToRead {
			return true
		}
		base := storage.BaseOf(v, hash)
		return base.Dependants > 0 || base.Served > 0 && slices.ContainsFunc(storage.SitesOf(v, hash), func(s storage.Site) bool { return carries(s.Pack) })
	}
	return func(yield func([]byte) bool) {
		for k, former := range formerRecipes.Scan(v, nil, nil) {
			needed := slices.ContainsFunc(former.Packs, carries) || slices.ContainsFunc(former.Recipe.Bundles, needsRecipe) ||
				slices.Equal(k, spareKey(xet.Hash(k))) && chunksAreMissed(v, xet.Hash(k))
			if !needed && !yield(slices.Clone(k)) {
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

// GetFormerRecipe finds a recipe that a file has had, and whose own terms name a bundle. The caller checks access.
type GetFormerRecipe struct{ File, Bundle xet.Hash }

// Run answers with the zero Recipe if none is kept.
func (q GetFormerRecipe) Run(v *catalog.View) (Recipe, error) {
	for _, former := range formerRecipes.Scan(v, q.File[:], nil) {
		if !former.Recipe.Indirect && slices.Contains(former.Recipe.Bundles, q.Bundle) {
			return former.Recipe, nil
		}
	}
	return Recipe{}, nil
}
