package interleave

import (
	"slices"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

// formerRecipes forgets those that are needless, as the leader does, and counts the rest.
func (w *world) formerRecipes() int {
	must(w, files.ForgetRecipes{Keys: slices.Collect(files.NeedlessRecipes(w.view))})
	return len(slices.Collect(files.Uses(w.view, func(xet.Hash) bool { return false })))
}

func TestADeletedRecipeStaysJustWhilePatchesLeanOnItsBundles(t *testing.T) {
	w, _, _ := withSecondLevel(t)
	for i, f := range []file{"a", "b"} {
		w.purge(0, f)
		for range 3 {
			w.collect()
		}
		w.expect(w.formerRecipes() == i+1, "%d recipes stay after %s has gone", w.formerRecipes(), f)
	}
	w.purge(0, "c")
	for range 3 {
		w.collect()
	}
	w.expect(w.formerRecipes() == 0, "recipes outlast the last patch")
}

func TestHealingTakesOnlyALostFileAndOnlyToReadableBundles(t *testing.T) {
	w := withBase(t)
	w.mend(w.upload('b').Gen)
	w.mend(w.upload('c').Gen)
	healWith := func(letter rune) bool {
		sum, bundles := file("a").sum(), []xet.Hash{hashOf(letter)}
		_, _ = do(w, files.HealFile{Repo: w.repos[0], SHA256: sum, Hash: xet.Hash(sum), Recipe: files.Recipe{Bundles: bundles}})
		return slices.Equal(files.BundlesOf(w.view, w.repos[0], sum), bundles)
	}
	w.expect(!healWith('c'), "a readable file has got another recipe")
	w.loseShards(hashOf('a'), 21)
	w.loseShards(hashOf('b'), 21)
	w.loseShards(hashOf('c'), 20)
	w.expect(!healWith('b') && !healWith('d'), "a file has moved to a bundle that is lost or gone")
	w.expect(healWith('c'), "a lost file has not been healed")
	w.expect(storage.IsReferenced(w.view, hashOf('c')) && !storage.IsReferenced(w.view, hashOf('a')), "the references have not moved")
}
