package files

import (
	"iter"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// Finder looks for files on one user's behalf, during one query. Small files
// share their repository and their bundles, so it remembers both.
type Finder struct {
	WithRetired bool // also find what cleanup has retired, or is out of reach: the caller needs these files, and has no choice of others

	v        *catalog.View
	user     catalog.UserID
	canRead  func(catalog.RepoID) bool
	readable map[catalog.RepoID]bool
	bundles  map[xet.Hash]storage.Bundle
}

// NewFinder makes a Finder. canRead says whether the user may read a repository.
func NewFinder(v *catalog.View, user catalog.UserID, canRead func(catalog.RepoID) bool) *Finder {
	return &Finder{v: v, user: user, canRead: canRead, readable: map[catalog.RepoID]bool{}, bundles: map[xet.Hash]storage.Bundle{}}
}

// maxReposSearched bounds the search for a readable repository that has a file or chunk.
const maxReposSearched = 1024

// BySHA256 finds a file that new uploads can build on, in the given repository first.
func (f *Finder) BySHA256(first catalog.RepoID, sum catalog.SHA256) (Located, bool) {
	if l, ok := f.offer(first, sum); ok {
		return l, true
	}
	for k := range atMost(maxReposSearched, filesBySHA.Scan(f.v, sum[:], nil)) {
		if l, ok := f.offer(catalog.RepoID(k.U64At(32)), sum); ok {
			return l, true
		}
	}
	return Located{}, false
}

// ByChunk is BySHA256 for a file that contains a sampled chunk.
func (f *Finder) ByChunk(first catalog.RepoID, chunk xet.Hash) (Located, bool) {
	if sum, ok := samples.Get(f.v, sampleKey(Sample(chunk), first)); ok {
		if l, ok := f.offer(first, sum); ok {
			return l, true
		}
	}
	for k, sum := range atMost(maxReposSearched, samples.Scan(f.v, catalog.IDKey(Sample(chunk)), nil)) {
		if l, ok := f.offer(catalog.RepoID(k.U64At(8)), sum); ok {
			return l, true
		}
	}
	return Located{}, false
}

// MayUseSingle reports whether the user has uploaded a one-chunk bundle, or can see a file that uses it.
func (f *Finder) MayUseSingle(hash xet.Hash) bool {
	if storage.UploadedSingle(f.v, hash, f.user) {
		return true
	}
	for k := range atMost(maxReposSearched, singleFiles.Scan(f.v, hash[:], nil)) {
		if _, ok := f.visible(splitFileKey(k[32:])); ok {
			return true
		}
	}
	return false
}

// IsCopy reports whether a repository's file is committed there already, or
// with the same bundles in another repository that the user can read.
func (f *Finder) IsCopy(repo catalog.RepoID, sum catalog.SHA256) bool {
	if IsCommitted(f.v, repo, sum) {
		return true
	}
	recipe, _ := recipes.Get(f.v, Key(repo, sum))
	for k := range atMost(maxReposSearched, filesBySHA.Scan(f.v, sum[:], nil)) {
		if from := catalog.RepoID(k.U64At(32)); IsCommitted(f.v, from, sum) && f.canRead(from) {
			if source, _ := recipes.Get(f.v, Key(from, sum)); slices.Equal(source.Bundles, recipe.Bundles) {
				return true
			}
		}
	}
	return false
}

// LacksHold reports whether a file is committed, and the user has yet to be recorded as one of its holders.
func (f *Finder) LacksHold(repo catalog.RepoID, sum catalog.SHA256) bool {
	row, _ := fileRows.Get(f.v, Key(repo, sum))
	return row.Committed && row.lacksHolder(f.v, f.user)
}

// Sees reports whether the user can read a repository's file or has uploaded it, whatever the state of its bundles.
func (f *Finder) Sees(repo catalog.RepoID, sum catalog.SHA256) bool {
	_, ok := f.visible(repo, sum)
	return ok
}

// visible finds a file that the user can read, or has uploaded and cleanup has not retired.
func (f *Finder) visible(repo catalog.RepoID, sum catalog.SHA256) (FileInfo, bool) {
	k := Key(repo, sum)
	row, _ := fileRows.Get(f.v, k)
	if !row.isReadable(f.v, repo) {
		state, _ := idleFiles.Get(f.v, k)
		return row.FileInfo, slices.Contains(row.Uploaders, f.user) && (f.WithRetired || !state.IsRetired())
	}
	if _, known := f.readable[repo]; !known {
		f.readable[repo] = f.canRead(repo)
	}
	return row.FileInfo, f.readable[repo]
}

// offer returns a visible file that new uploads can build on.
func (f *Finder) offer(repo catalog.RepoID, sum catalog.SHA256) (Located, bool) {
	info, ok := f.visible(repo, sum)
	if !ok {
		return Located{}, false
	}
	recipe, _ := recipes.Get(f.v, Key(repo, sum))
	// This extra charge bounds the answer, which is larger than the rows that are read for it and must
	// fit in a gateway's memory.
	f.v.Charge(2*catalog.ReadPrice*len(recipe.Bundles) + catalog.GlancePrice*len(recipe.Terms))
	l := Located{File: File{FileInfo: info, Recipe: recipe}, Repo: repo, Refs: make([]bundle.Ref, len(recipe.Bundles))}
	for i, hash := range recipe.Bundles {
		b, known := f.bundles[hash]
		if !known {
			b = storage.BundleByHash(f.v, hash)
			f.bundles[hash] = b
		}
		l.Refs[i] = b.Ref
		if s := b.Standing(); s <= storage.Lost || (b.Retired || s < storage.ToRead) && !f.WithRetired {
			return Located{}, false
		}
	}
	return l, true
}

// atMost ends a scan after n rows, without reading the next.
func atMost[V any](n int, scan iter.Seq2[catalog.Key, V]) iter.Seq2[catalog.Key, V] {
	return func(yield func(catalog.Key, V) bool) {
		seen := 0
		scan(func(k catalog.Key, row V) bool { seen++; return yield(k, row) && seen < n })
	}
}
