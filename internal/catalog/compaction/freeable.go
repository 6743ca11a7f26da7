package compaction

import (
	"context"
	"iter"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// Freeable says, for each holder, how many stored bytes cleanup and compaction would free if all its committed files were deleted.
// A holder is any set of files, such as a repository's, and holderOf gives each file the number of its holder. groups maps holders
// to larger ones, such as their owners, which get an answer too. Holder 0 gets none. v must be one snapshot, and have no budget.
//
// A bundle that only one holder uses counts in full. Of a shared bundle, a holder frees the chunks that no other holder
// has. The catalog does not know chunks' sizes, so each is taken to have the mean size of its bundle's.
func Freeable(ctx context.Context, v *catalog.View, holderOf func(catalog.RepoID, catalog.SHA256) uint32, groups map[uint32]uint32) (map[uint32]int64, error) {
	return freeable(ctx, v, storage.CurrentRefs(v), files.CommittedRecipes(v, holderOf), groups)
}

// A File is one repository's file.
type File struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
}

// mostSingledOut bounds the memory of FreeableFiles. It is 17 TB of full bundles.
const mostSingledOut = 1 << 18

// FreeableFiles is Freeable for one holder, which has these files. Unless they are very many,
// it reads the other files' recipes once and no other generation, which is much faster.
func FreeableFiles(ctx context.Context, v *catalog.View, going []File) (int64, error) {
	goes := map[File]bool{}
	for _, f := range going {
		goes[f] = true
	}
	holderOf := func(repo catalog.RepoID, sum catalog.SHA256) uint32 {
		if goes[File{repo, sum}] {
			return 1
		}
		return 0
	}
	theirs := map[xet.Hash]bool{}
	var generations []bundle.Ref
	for _, f := range going {
		for _, hash := range files.BundlesOf(v, f.Repo, f.SHA256) {
			if !theirs[hash] {
				theirs[hash], generations = true, append(generations, storage.CurrentGeneration(v, hash).Ref)
			}
		}
		if len(theirs) > mostSingledOut {
			freed, err := Freeable(ctx, v, holderOf, nil)
			return freed[1], err
		}
	}
	recipes := func(yield func(files.Recipe, uint32) bool) {
		for r, holder := range files.CommittedRecipes(v, holderOf) {
			if slices.ContainsFunc(r.Bundles, func(hash xet.Hash) bool { return theirs[hash] }) && !yield(r, holder) {
				return
			}
		}
	}
	freed, err := freeable(ctx, v, slices.Values(generations), recipes, nil)
	return freed[1], err
}

func freeable(ctx context.Context, v *catalog.View, generations iter.Seq[bundle.Ref], recipes labelledRecipes, groups map[uint32]uint32) (map[uint32]int64, error) {
	freed := map[uint32]int64{}
	add := func(ref bundle.Ref, runs []run, as func(holder uint32) uint32) {
		first := as(runs[0].holder)
		if !slices.ContainsFunc(runs, func(r run) bool { return as(r.holder) != first }) {
			freed[first] += int64(ref.BodyLen)
			return
		}
		stored := max(ref.Chunks()-storage.ChunksOf(v, ref.Hash).Dropped.Len(), 1)
		for holder, n := range soleChunks(ref.Chunks(), runs, as) {
			freed[holder] += int64(ref.BodyLen) * int64(min(n, stored)) / int64(stored)
		}
	}
	err := eachGeneration(ctx, generations, mostRuns(v.Meta().Bundles), recipes, func(ref bundle.Ref, runs []run) {
		if len(runs) > 0 {
			add(ref, runs, func(holder uint32) uint32 { return holder })
			add(ref, runs, func(holder uint32) uint32 { return groups[holder] })
		}
	})
	delete(freed, 0)
	return freed, err
}

// soleChunks counts, for each holder, the chunks that no other has.
func soleChunks(chunks int, runs []run, as func(holder uint32) uint32) map[uint32]int {
	type use struct {
		by           uint32
		used, shared bool
	}
	uses := make([]use, chunks)
	for _, r := range runs {
		holder := as(r.holder)
		for i := int(r.from); i < min(int(r.to), chunks); i++ {
			u := uses[i]
			uses[i] = use{holder, true, u.shared || u.used && u.by != holder}
		}
	}
	counts := map[uint32]int{}
	for _, u := range uses {
		if u.used && !u.shared {
			counts[u.by]++
		}
	}
	return counts
}
