package interleave

import (
	"slices"
	"testing"

	"granary/internal/catalog"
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

func TestTheSameBytesInOtherChunksHealALostFileEverywhere(t *testing.T) {
	for _, version := range []catalog.Version{catalog.V6, catalog.V7} {
		w := scriptAt(t, version)
		w.mend(w.upload('a').Gen)
		w.save(0, "a")
		w.save(1, "a")
		w.mend(w.upload('b').Gen)
		clear(w.saved[0])
		clear(w.saved[1])
		w.loseShards(hashOf('a'), 21)
		sum, bundles := file("a").sum(), []xet.Hash{hashOf('b')}
		must(w, files.RecordFiles{Repo: w.repos[0], User: w.user, Files: []files.File{{FileInfo: files.FileInfo{SHA256: sum, Hash: xet.Hash{'n'}, Size: 1},
			Recipe: files.Recipe{Bundles: bundles, Terms: []files.Term{{End: 1}}}}}})
		for _, repo := range w.repos {
			listed, err := files.GetFile{Repo: repo, Hash: xet.Hash(sum)}.Run(w.view)
			w.expect(err == nil && slices.Equal(listed.Bundles, bundles) == (version == catalog.V7), "at version %d, the listed hash gives %+v, %v", version, listed, err)
		}
	}
}

func TestAFileThatWasHealedInOtherChunksIsWantedJustWhileTheOldOnesAreMissed(t *testing.T) {
	w := script(t)
	for _, letter := range "abcd" {
		w.mend(w.upload(letter).Gen)
	}
	w.save(0, "a")
	w.save(0, "ab")
	clear(w.saved[0])
	w.loseShards(hashOf('a'), 21)
	sum := file("a").sum()
	record := func(hash xet.Hash, letter rune) {
		must(w, files.RecordFiles{Repo: w.repos[0], User: w.user, Files: []files.File{{FileInfo: files.FileInfo{SHA256: sum, Hash: hash, Size: 1},
			Recipe: files.Recipe{Bundles: []xet.Hash{hashOf(letter)}, Terms: []files.Term{{End: 1}}}}}})
	}
	isWanted := func() bool {
		wanted, _ := files.WantedAgain{SHA256s: []catalog.SHA256{sum}}.Run(w.view)
		return len(wanted) == 1
	}
	record(xet.Hash{'n'}, 'c')
	w.expect(isWanted(), "the file is not wanted, although another needs its old chunks")

	record(xet.Hash(sum), 'd')
	w.formerRecipes()
	spares := files.RecipesOf(w.view, xet.Hash(sum))
	w.expect(len(spares) == 1 && spares[0].Bundles[0] == hashOf('d'), "the salvage would find %+v", spares)
	w.expect(files.BundlesOf(w.view, w.repos[0], sum)[0] == hashOf('c'), "a readable file has got another recipe")

	w.purge(0, "ab")
	w.formerRecipes()
	w.expect(!isWanted() && len(files.RecipesOf(w.view, xet.Hash(sum))) == 0, "the old chunks are sought, although no file needs them")
}

// The salvage finds a lost bundle's chunks through that recipe, for the other files that have them.
func TestAHealedFilesRecipeStaysJustWhileItsBundleIsLost(t *testing.T) {
	w := script(t)
	w.mend(w.upload('a').Gen)
	w.save(0, "a")
	w.mend(w.upload('b').Gen)
	w.loseShards(hashOf('a'), 21)
	w.refused(w.recordAs(w.repos[0], "a", "b"), "")
	w.expect(w.formerRecipes() == 1, "the recipe is not kept")
	for range 3 {
		w.now = w.now.Add(2 * grace)
		w.erase(w.pass(func() {}))
	}
	w.expect(w.formerRecipes() == 0, "the recipe outlasts its bundle")
}
