package files

// This file says which chunks each recorded file has, which is what compaction must keep.

import (
	"iter"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterCommand(catalog.V2, "DescribeFile", DescribeFile{}) }

// maxListedBytes bounds Recipe.Listed. It is enough for MaxFileBundles of the usual 1,024 chunks.
const maxListedBytes = 8 << 20

// ListedChunks returns Recipe.Listed for the real terms of a file with that many bundles, or nil if it would be too large.
func ListedChunks(bundles int, terms []Term) []bundle.ChunkSet {
	sets, size := make([]bundle.ChunkSet, bundles), 0
	for _, t := range terms {
		if int(t.Bundle) >= bundles || size > maxListedBytes {
			return nil
		}
		size -= len(sets[t.Bundle])
		sets[t.Bundle].Add(int(t.Start), int(t.End))
		size += len(sets[t.Bundle])
	}
	return sets
}

var everyChunk = bundle.Chunks(0, xet.MaxBundleChunks)

// Chunks returns the chunks that the file uses of each of its bundles. If the recipe does not say,
// the file is taken to use them all. Callers must not modify the sets.
func (r Recipe) Chunks() []bundle.ChunkSet {
	sets := make([]bundle.ChunkSet, len(r.Bundles))
	if !r.isOpaque() {
		for i := range min(len(r.Listed), len(sets)) {
			sets[i] = slices.Clone(r.Listed[i])
		}
		for _, t := range r.Terms {
			if int(t.Bundle) < len(sets) {
				sets[t.Bundle].Add(int(t.Start), int(t.End))
			}
		}
	}
	for i := range sets {
		if len(sets[i]) == 0 {
			sets[i] = everyChunk
		}
	}
	return sets
}

// isOpaque reports whether the terms lie in bundles, and the recipe does not say which chunks they name.
func (r Recipe) isOpaque() bool { return r.Indirect && len(r.Listed) == 0 }

// generations returns a function that finds the generation of the recipe's ith bundle. It gives the zero Generation if
// that is gone, or lacks a chunk of the file. Compaction spares recorded files, so the latter is a second line of defence.
func (r Recipe) generations(v *catalog.View) func(i int) storage.Generation {
	chunks := sync.OnceValue(r.Chunks)
	return func(i int) storage.Generation {
		g, dropped := storage.CurrentWithDropped(v, r.Bundles[i])
		if len(dropped) > 0 && dropped.Meets(chunks()[i]) {
			return storage.Generation{}
		}
		return g
	}
}

// Recorded yields the recipe of every recorded file, committed or not, and whether the file is still
// wanted. One that was purged, or that cleanup has retired, is not.
func Recorded(v *catalog.View) iter.Seq2[Recipe, bool] {
	return func(yield func(Recipe, bool) bool) {
		for k, recipe := range recipes.Scan(v, nil, nil) {
			state, idle := idleFiles.Get(v, k)
			wanted := !idle
			if idle && !state.IsRetired() {
				row, _ := fileRows.Get(v, k)
				wanted = len(row.Uploaders) > 0
			}
			if !yield(recipe, wanted) {
				return
			}
		}
	}
}

// GivenUp yields the recipes of the files that were committed, are only recorded now, and pass a test.
func GivenUp(v *catalog.View, test func(catalog.RepoID, catalog.SHA256) bool) iter.Seq[Recipe] {
	return func(yield func(Recipe) bool) {
		for k := range idleFiles.Raw().Scan(v, nil, nil) {
			if row, _ := fileRows.Get(v, k); row.Purged != 0 && test(splitFileKey(k)) {
				if recipe, _ := recipes.Get(v, k); !yield(recipe) {
					return
				}
			}
		}
	}
}

// CommittedRecipes yields the recipe of every committed file, with the number that label gives the file.
func CommittedRecipes(v *catalog.View, label func(catalog.RepoID, catalog.SHA256) uint32) iter.Seq2[Recipe, uint32] {
	return func(yield func(Recipe, uint32) bool) {
		for k, recipe := range recipes.Scan(v, nil, nil) {
			if !idleFiles.Has(v, k) && !yield(recipe, label(splitFileKey(k))) {
				return
			}
		}
	}
}

// Opaque yields the files whose terms lie in bundles, and whose recipe does not say which chunks they have.
// The first release recorded every file with a long term list that way.
func Opaque(v *catalog.View) iter.Seq[Located] {
	return func(yield func(Located) bool) {
		for k, recipe := range recipes.Scan(v, nil, nil) {
			if recipe.isOpaque() {
				repo, sum := splitFileKey(k)
				if l, ok := locate(v, repo, FileInfo{SHA256: sum}); ok && !yield(l) {
					return
				}
			}
		}
	}
}

// DescribeFile fills in Recipe.Listed for an opaque file, from its stored term list.
type DescribeFile struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
	// Bundles and Terms are those of the recipe whose list was read.
	Bundles []xet.Hash
	Terms   []Term
	Listed  []bundle.ChunkSet
}

// Apply does nothing if the file has another recipe by now.
func (c DescribeFile) Apply(tx *catalog.Tx) (struct{}, error) {
	k := Key(c.Repo, c.SHA256)
	if r, _ := recipes.Get(tx.View, k); r.isOpaque() && slices.Equal(r.Bundles, c.Bundles) && slices.Equal(r.Terms, c.Terms) {
		r.Listed = c.Listed
		recipes.Put(tx, k, r)
	}
	return struct{}{}, nil
}
