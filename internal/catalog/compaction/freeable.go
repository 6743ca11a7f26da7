package compaction

import (
	"context"
	"iter"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// A Holder is a repository, as Freeable needs to know it.
type Holder struct {
	Owner  uint32 // a number that no holder has, and not zero
	Public bool
}

// Freed has a number of bytes for each holder and each owner.
type Freed struct {
	Exact map[uint32]int64
	// Discreet leaves out of account the files of other owners that are not public, so that it tells an owner nothing about them.
	Discreet map[uint32]int64
}

// Freeable says, for each holder and each owner, how many stored bytes cleanup and compaction would free if all its committed files
// were deleted. holderOf gives each file the number of its holder, or 0 for none. v must be one snapshot, and have no budget.
//
// A bundle that only one holder uses counts in full. Of a shared bundle, a holder frees the chunks that no other holder
// has. The catalog does not know chunks' sizes, so each is taken to have the mean size of its bundle's.
// Whoever has a patched bundle has what that needs of its carriers. To one who must not learn of the patch, it is a plain bundle.
func Freeable(ctx context.Context, v *catalog.View, holderOf func(catalog.RepoID, catalog.SHA256) uint32, holders map[uint32]Holder) (Freed, error) {
	freed := Freed{map[uint32]int64{}, map[uint32]int64{}}
	ownerOf := func(holder uint32) uint32 { return holders[holder].Owner }
	add := func(to map[uint32]int64, ref bundle.Ref, runs []run) {
		addFreed(to, v, ref, runs, itself)
		addFreed(to, v, ref, runs, ownerOf)
	}
	parts := storedParts(v, files.CommittedRecipes(v, holderOf), func(holder uint32, repo catalog.RepoID) bool {
		other := holders[holderOf(repo, catalog.SHA256{})]
		return other.Public || other.Owner == ownerOf(holder)
	})
	var isPatched bool // of the generation that is visited
	generations := func(yield func(bundle.Ref) bool) {
		isPatched = false
		for ref := range storage.CurrentRefs(v) {
			if !yield(ref) {
				return
			}
		}
		isPatched = true
		for g := range storage.PatchedGenerations(v) {
			if storage.CurrentGeneration(v, g.Ref.Hash).Ref == g.Ref && !yield(g.Ref) {
				return
			}
		}
	}
	err := eachGeneration(ctx, generations, mostRuns(v.Meta()), parts, func(ref bundle.Ref, runs []run) {
		known := revealUnseen(runs)
		if isPatched {
			told := map[uint32]bool{} // the owners who take it for plain
			for _, r := range runs[:known] {
				told[ownerOf(r.holder)] = true
			}
			for seen := range seenByOwners(ref.Chunks(), runs, holders) {
				if told[ownerOf(seen[0].holder)] {
					add(freed.Discreet, ref, seen)
				}
			}
			return
		}
		add(freed.Exact, ref, runs)
		for seen := range seenByOwners(ref.Chunks(), runs[:known], holders) {
			add(freed.Discreet, ref, seen)
		}
	})
	return freed, err
}

// unseen is added to the holder of a part that is not counted in what that holder is told.
const unseen = 1 << 31

// storedParts yields the files' parts of bundles. For a patched bundle it also yields the parts of its carriers.
// Those are unseen if the holder must not learn of the patch, and otherwise the bundle's own part is.
func storedParts(v *catalog.View, recipes iter.Seq2[files.Recipe, uint32], canRead func(holder uint32, _ catalog.RepoID) bool) iter.Seq[part] {
	return func(yield func(part) bool) {
		yieldStored := func(p part) bool {
			patch := patchOf(v, p.bundle)
			if patch == nil {
				return yield(p)
			}
			own := p
			if patch.VisibleTo(func(repo catalog.RepoID) bool { return canRead(p.holder, repo) }) {
				own.holder += unseen
			} else {
				p.holder += unseen
			}
			return yield(own) && !slices.ContainsFunc(patch.Carriers, func(c storage.Carrier) bool { return !yield(part{c.Hash, c.Chunks, p.holder}) })
		}
		for recipe, holder := range recipes {
			if !yieldParts(recipe, holder, yieldStored) {
				return
			}
		}
	}
}

// revealUnseen gives the sorted runs their true holders, in place, and returns how many, from the first, had those already.
func revealUnseen(runs []run) (known int) {
	for known = len(runs); known > 0 && runs[known-1].holder >= unseen; known-- {
		runs[known-1].holder -= unseen
	}
	return known
}

// seenByOwners yields, for each owner of some of a bundle's runs, those runs and what other owners have in public. The latter
// comes as holder 0.
func seenByOwners(chunks int, runs []run, holders map[uint32]Holder) iter.Seq[[]run] {
	owned, public := map[uint32][]run{}, []run{}
	for _, r := range runs {
		h := holders[r.holder]
		owned[h.Owner] = append(owned[h.Owner], r)
		if h.Public {
			public = append(public, r)
		}
	}
	var uses []use
	if len(owned) > 1 {
		uses = usesOf(chunks, public, func(holder uint32) uint32 { return holders[holder].Owner })
	}
	return func(yield func([]run) bool) {
		for _, owner := range slices.Sorted(maps.Keys(owned)) {
			seen := owned[owner]
			for i, u := range uses {
				if u.shared || u.used && u.by != owner {
					seen = append(seen, run{from: uint16(i), to: uint16(i + 1)})
				}
			}
			if !yield(seen) {
				return
			}
		}
	}
}

// A File is one repository's file.
type File struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
}

// mostSingledOut bounds the memory of FreeableFiles. It is 17 TB of full bundles.
const mostSingledOut = 1 << 18

// FreeableFiles is Freeable for one holder, which has these files. It leaves the repositories that are hidden out of account. Unless
// the files are very many, it reads the other files' recipes once and no other generation, which is much faster.
func FreeableFiles(ctx context.Context, v *catalog.View, going []File, hidden func(catalog.RepoID) bool) (int64, error) {
	const staying, leaving, ignored = 0, 1, 2
	goes := map[File]bool{}
	for _, f := range going {
		goes[f] = true
	}
	holderOf := func(repo catalog.RepoID, sum catalog.SHA256) uint32 {
		switch {
		case goes[File{repo, sum}]:
			return leaving
		case hidden(repo):
			return ignored
		}
		return staying
	}
	generations, matters := bundlesOf(v, going)
	recipes := func(yield func(files.Recipe, uint32) bool) {
		for r, holder := range files.CommittedRecipes(v, holderOf) {
			if holder != ignored && slices.ContainsFunc(r.Bundles, matters) && !yield(r, holder) {
				return
			}
		}
	}
	freed := map[uint32]int64{}
	parts := storedParts(v, recipes, func(_ uint32, repo catalog.RepoID) bool { return !hidden(repo) })
	err := eachGeneration(ctx, generations, mostRuns(v.Meta()), parts, func(ref bundle.Ref, runs []run) { addFreed(freed, v, ref, runs, itself) })
	return freed[leaving], err
}

// bundlesOf returns the files' generations and those on which they rest, and a test for the bundles that rest on those. If they are
// very many, it returns all.
func bundlesOf(v *catalog.View, some []File) (iter.Seq[bundle.Ref], func(xet.Hash) bool) {
	theirs := map[xet.Hash]bool{}
	var generations []bundle.Ref
	for _, f := range some {
		for _, hash := range files.BundlesOf(v, f.Repo, f.SHA256) {
			if theirs[hash] {
				continue
			}
			for _, g := range append(storage.Carriers(v, hash), storage.CurrentGeneration(v, hash)) {
				if !theirs[g.Ref.Hash] {
					theirs[g.Ref.Hash], generations = true, append(generations, g.Ref)
				}
			}
		}
		if len(theirs) > mostSingledOut {
			return storage.CurrentRefs(v), func(xet.Hash) bool { return true }
		}
	}
	return slices.Values(generations), func(hash xet.Hash) bool {
		patch := patchOf(v, hash)
		return theirs[hash] || patch != nil && slices.ContainsFunc(patch.Carriers, func(c storage.Carrier) bool { return theirs[c.Hash] })
	}
}

func itself(holder uint32) uint32 { return holder }

// addFreed adds what each holder of the runs would free of one generation. as gives the number under which a holder is counted.
func addFreed(freed map[uint32]int64, v *catalog.View, ref bundle.Ref, runs []run, as func(holder uint32) uint32) {
	if len(runs) == 0 {
		return
	}
	first := as(runs[0].holder)
	if !slices.ContainsFunc(runs, func(r run) bool { return as(r.holder) != first }) {
		freed[first] += int64(ref.BodyLen)
		return
	}
	sole := map[uint32]int{}
	for _, u := range usesOf(ref.Chunks(), runs, as) {
		if u.used && !u.shared {
			sole[u.by]++
		}
	}
	stored := max(ref.Chunks()-storage.ChunksOf(v, ref.Hash).Dropped.Len(), 1)
	for holder, n := range sole {
		freed[holder] += int64(ref.BodyLen) * int64(min(n, stored)) / int64(stored)
	}
}

// use says who has a chunk: nobody, one holder, or several.
type use struct {
	by           uint32
	used, shared bool
}

// usesOf returns the use of each of a bundle's chunks.
func usesOf(chunks int, runs []run, as func(holder uint32) uint32) []use {
	uses := make([]use, chunks)
	for _, r := range runs {
		holder := as(r.holder)
		for i := int(r.from); i < min(int(r.to), chunks); i++ {
			u := uses[i]
			uses[i] = use{holder, true, u.shared || u.used && u.by != holder}
		}
	}
	return uses
}
