package catalog

import (
	"iter"
	"slices"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func init() {
	registerQuery(V1, "GetFile", GetFile{})
	registerQuery(V1, "FindFiles", FindFiles{})
	registerQuery(V1, "FindChunk", FindChunk{})
	registerQuery(V1, "KnownFiles", KnownFiles{})
	registerQuery(V1, "WeakBundles", WeakBundles{})
	registerQuery(V1, "LostFiles", LostFiles{})
	registerQuery(V1, "NewHashes", NewHashes{})
}

// Located is a file with the current generation of each of its bundles.
type Located struct {
	File
	Repo RepoID
	Refs []bundle.Ref // in the order of Bundles
	// Promise is the latest made of its terms. Only GetFile fills it in.
	Promise Promise
}

// locate fails if cleanup has taken one of an uncommitted file's bundles.
func (v *View) locate(repo RepoID, info FileInfo) (Located, bool) {
	recipe, _ := recipes.get(v, fileKey(repo, info.SHA256))
	l := Located{File: File{info, recipe}, Repo: repo, Refs: make([]bundle.Ref, len(recipe.Bundles))}
	for i, hash := range recipe.Bundles {
		if l.Refs[i] = v.current(hash).Ref; l.Refs[i].Gen == 0 {
			return Located{}, false
		}
	}
	return l, true
}

// finder looks for files on one user's behalf. Small files share their
// repository and their bundles, so it remembers both.
type finder struct {
	*View
	user     UserID
	readable map[RepoID]bool
	bundles  map[xet.Hash]Bundle
	retired  bool // include what cleanup has retired
}

func (v *View) finder(user UserID) finder {
	return finder{View: v, user: user, readable: map[RepoID]bool{}, bundles: map[xet.Hash]Bundle{}}
}

// visible finds a file that the user can read, or has uploaded and cleanup has not retired.
func (f finder) visible(repo RepoID, sum SHA256) (FileInfo, bool) {
	k := fileKey(repo, sum)
	row, _ := files.get(f.View, k)
	if !row.Committed {
		state, _ := idleFiles.get(f.View, k)
		return row.FileInfo, slices.Contains(row.Uploaders, f.user) && (f.retired || !state.retired())
	}
	if _, known := f.readable[repo]; !known {
		f.readable[repo] = f.canRead(f.user, repo)
	}
	return row.FileInfo, f.readable[repo]
}

// offer returns a visible file that new uploads can build on.
func (f finder) offer(repo RepoID, sum SHA256) (Located, bool) {
	info, ok := f.visible(repo, sum)
	if !ok {
		return Located{}, false
	}
	recipe, _ := recipes.get(f.View, fileKey(repo, sum))
	// The answer is larger than what is read for it, and a gateway has to hold it.
	f.charge(2*readPrice*len(recipe.Bundles) + glancePrice*len(recipe.Terms))
	l := Located{File: File{info, recipe}, Repo: repo, Refs: make([]bundle.Ref, len(recipe.Bundles))}
	for i, hash := range recipe.Bundles {
		b, known := f.bundles[hash]
		if !known {
			b = f.Bundle(hash)
			f.bundles[hash] = b
		}
		if l.Refs[i] = b.Ref; b.Retired && !f.retired || !b.Health.Readable() {
			return Located{}, false
		}
	}
	return l, true
}

// CommittedFiles yields the committed files of one repository, or of all if
// repo is zero, from the given one up.
func (v *View) CommittedFiles(repo, fromRepo RepoID, from SHA256) iter.Seq2[RepoID, FileInfo] {
	var prefix key
	if repo != 0 {
		prefix, fromRepo = key{}.u64(uint64(repo)), repo
	}
	return func(yield func(RepoID, FileInfo) bool) {
		for k, row := range files.scan(v, prefix, fileKey(fromRepo, from)) {
			if row.Committed && !yield(RepoID(k.u64At(0)), row.FileInfo) {
				return
			}
		}
	}
}

// GetFile reads a committed file of one repository, by SHA256 or else by Hash.
// The caller checks access. It may be cached by Versions.Data.
type GetFile struct {
	Repo   RepoID
	SHA256 SHA256
	Hash   xet.Hash
}

// Run implements Query.
func (q GetFile) Run(v *View) (Located, error) {
	if q.SHA256 == (SHA256{}) {
		q.SHA256, _ = filesByHash.get(v, key(q.Hash[:]).u64(uint64(q.Repo)))
	}
	if row, _ := files.get(v, fileKey(q.Repo, q.SHA256)); row.Committed {
		if l, ok := v.locate(q.Repo, row.FileInfo); ok {
			l.Promise, _ = promises.get(v, fileKey(q.Repo, q.SHA256))
			return l, nil
		}
	}
	return Located{}, refuse(NotFound, "the repository has no such file")
}

// FindFiles looks for each SHA-256 among the files that User can read or has
// uploaded, in Repo first. One found elsewhere must be recorded in Repo before a commit.
type FindFiles struct {
	User    UserID
	Repo    RepoID
	SHA256s []SHA256
	// Retired includes those that a cleanup pass has retired, for an upload that was under way.
	Retired bool
}

// Run answers in order, with the zero Located where there is none.
func (q FindFiles) Run(v *View) ([]Located, error) {
	out, f := make([]Located, len(q.SHA256s)), v.finder(q.User)
	f.retired = q.Retired
	for i, sum := range q.SHA256s {
		l, ok := f.offer(q.Repo, sum)
		if !ok {
			n := 0
			for k := range filesBySHA.scan(v, sum[:], nil) {
				l, ok = f.offer(RepoID(k.u64At(32)), sum)
				if n++; ok || n == maxHolders {
					break
				}
			}
		}
		if ok {
			out[i] = l
		}
	}
	return out, nil
}

// FindChunk looks for a file with a sampled chunk among those that User can
// read or has uploaded, in Repo first.
type FindChunk struct {
	User  UserID
	Repo  RepoID
	Chunk xet.Hash
}

// Run refuses with NotFound if there is none.
func (q FindChunk) Run(v *View) (Located, error) {
	prefix, f := key{}.u64(Sample(q.Chunk)), v.finder(q.User)
	if sum, ok := samples.get(v, prefix.u64(uint64(q.Repo))); ok {
		if l, ok := f.offer(q.Repo, sum); ok {
			return l, nil
		}
	}
	n := 0
	for k, sum := range samples.scan(v, prefix, nil) {
		if l, ok := f.offer(RepoID(k.u64At(8)), sum); ok {
			return l, nil
		}
		if n++; n == maxHolders {
			break
		}
	}
	return Located{}, refuse(NotFound, "unknown chunk")
}

// KnownFiles gives the SHA-256 of files that were verified before, in any
// repository. It is for a caller that has proved it holds all their chunks.
type KnownFiles struct{ Hashes []xet.Hash }

// Run answers in order, with zero where the file is new.
func (q KnownFiles) Run(v *View) ([]SHA256, error) {
	out := make([]SHA256, len(q.Hashes))
	for i, hash := range q.Hashes {
		for _, sum := range filesByHash.scan(v, hash[:], nil) {
			out[i] = sum
			break
		}
	}
	return out, nil
}

// WeakBundles lists the bundles of these files for which a commit would be refused as NotDurable.
type WeakBundles struct {
	Repo    RepoID
	SHA256s []SHA256
}

// Run implements Query.
func (q WeakBundles) Run(v *View) (weak []Bundle, _ error) {
	seen := map[xet.Hash]bool{}
	for sum := range distinct(q.SHA256s) {
		recipe, _ := recipes.get(v, fileKey(q.Repo, sum))
		v.charge(glancePrice * len(recipe.Bundles))
		for _, hash := range recipe.Bundles {
			if !seen[hash] {
				seen[hash] = true
				if b := v.Bundle(hash); b.Ref.Gen != 0 && !b.Health.Durable() {
					weak = append(weak, b)
				}
			}
		}
	}
	return weak, nil
}

// distinct yields each sum once, in order.
func distinct(sums []SHA256) iter.Seq[SHA256] {
	return func(yield func(SHA256) bool) {
		seen := map[SHA256]bool{}
		for _, sum := range sums {
			if !seen[sum] && !yield(sum) {
				return
			}
			seen[sum] = true
		}
	}
}

// LostFiles asks, of a repository's files, whether too few pieces count to read each.
type LostFiles struct {
	Repo    RepoID
	SHA256s []SHA256
}

// Run answers with those that are lost.
func (q LostFiles) Run(v *View) (map[SHA256]bool, error) {
	lost := map[SHA256]bool{}
	for sum := range distinct(q.SHA256s) {
		if recipe, _ := recipes.get(v, fileKey(q.Repo, sum)); !v.all(recipe.Bundles, Health.Readable) {
			lost[sum] = true
		}
	}
	return lost, nil
}

// NewHashes asks which files have another Xet hash than their entries say,
// having been purged and then pushed by a client that cuts chunks elsewhere.
type NewHashes struct {
	Repo   RepoID
	Listed map[xet.Hash]SHA256
}

// Run maps each listed hash that is out of date to the present one.
func (q NewHashes) Run(v *View) (map[xet.Hash]xet.Hash, error) {
	out := map[xet.Hash]xet.Hash{}
	for listed, sum := range q.Listed {
		if row, _ := files.get(v, fileKey(q.Repo, sum)); row.Committed && row.Hash != listed {
			out[listed] = row.Hash
		}
	}
	return out, nil
}
