package files

// This file has what the leader needs to put lost files together again from the chunks that are left.

import (
	"iter"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

func init() {
	catalog.RegisterCommand(catalog.V7, "HealFile", HealFile{})
	catalog.RegisterCommand(catalog.V7, "HealFromRepo", HealFromRepo{})
}

// Use is a recipe that a file has, or has had.
type Use struct {
	File
	// Repo has committed the file with this recipe. It is zero for any other recipe.
	Repo catalog.RepoID
}

// Uses yields the recorded recipes that name a bundle which passes the test, and then all the former ones. It reads every recipe.
func Uses(v *catalog.View, test func(bundle xet.Hash) bool) iter.Seq[Use] {
	return func(yield func(Use) bool) {
		for k, recipe := range recipes.Scan(v, nil, nil) {
			if !slices.ContainsFunc(recipe.Bundles, test) {
				continue
			}
			row, _ := fileRows.Get(v, k)
			use := Use{File: File{FileInfo: row.FileInfo, Recipe: recipe}}
			if row.Committed {
				use.Repo, _ = splitFileKey(k)
			}
			if !yield(use) {
				return
			}
		}
		for k, former := range formerRecipes.Scan(v, nil, nil) {
			if !yield(Use{File: File{FileInfo: FileInfo{Hash: xet.Hash(k)}, Recipe: former.Recipe}}) {
				return
			}
		}
	}
}

// RecipesOf lists the different recipes that repositories have for a file, and its spare. They all give the same chunks in the same order.
func RecipesOf(v *catalog.View, file xet.Hash) (found []Recipe) {
	seen := map[uint64]bool{}
	for k, sum := range filesByHash.Scan(v, file[:], nil) {
		if r, _ := recipes.Get(v, Key(catalog.RepoID(k.U64At(32)), sum)); !seen[r.Digest()] {
			seen[r.Digest()], found = true, append(found, r)
		}
	}
	if spare, kept := formerRecipes.Get(v, spareKey(file)); kept {
		found = append(found, spare.Recipe)
	}
	return found
}

// HealFile gives a committed file that cannot be read another recipe. The sender has checked that its chunks have the file's Hash.
type HealFile struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
	Hash   xet.Hash
	Recipe Recipe
}

// Apply does nothing if the file has been purged or healed meanwhile. It asks only that the new bundles can be read, since it saves nothing new.
func (c HealFile) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	k := Key(c.Repo, c.SHA256)
	row, _ := fileRows.Get(tx.View, k)
	old, _ := recipes.Get(tx.View, k)
	if !row.Committed || row.Hash != c.Hash || storage.AllStand(tx.View, old.Bundles, storage.ToRead) {
		return none, nil
	}
	prefetchRecipe(tx, c.Repo, Recipe{Bundles: c.Recipe.Bundles})
	if err := keepBundles(tx, c.Recipe); err != nil {
		return none, err
	}
	if !storage.AllStand(tx.View, c.Recipe.Bundles, storage.ToRead) {
		return none, catalog.Refuse(storage.NotDurable, "file %s could not be read with its new recipe either", c.SHA256)
	}
	replaceRecipe(tx, c.Repo, row, old, File{FileInfo: row.FileInfo, Recipe: c.Recipe})
	return none, nil
}

// RepoWithOtherChunks returns a repository that has committed the file with another Xet hash, and durably. It is zero if there is none.
func RepoWithOtherChunks(v *catalog.View, f FileInfo) catalog.RepoID {
	for k := range filesBySHA.Scan(v, f.SHA256[:], nil) {
		repo := catalog.RepoID(k.U64At(32))
		if other, ok := Committed(v, repo, f.SHA256); ok && other.Hash != f.Hash && storage.AllStand(v, BundlesOf(v, repo, f.SHA256), storage.ToReuse) {
			return repo
		}
	}
	return 0
}

// HealFromRepo gives a lost file the recipe that another repository has for the same bytes. An upload does that for only a few
// repositories: see healElsewhere.
type HealFromRepo struct {
	Repo, From catalog.RepoID
	SHA256     catalog.SHA256
}

// Apply does nothing unless both still have the file, and the one's is lost while the other's is durable.
func (c HealFromRepo) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	if info, ok := Committed(tx.View, c.From, c.SHA256); ok && IsCommitted(tx.View, c.Repo, c.SHA256) && !onlyAway(tx, c.Repo, c.SHA256) {
		recipe, _ := recipes.Get(tx.View, Key(c.From, c.SHA256))
		prefetchRecipe(tx, c.Repo, recipe)
		info.NewBytes = 0
		recordFile(tx, c.Repo, 0, File{FileInfo: info, Recipe: recipe})
	}
	return none, nil
}
