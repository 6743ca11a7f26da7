package files

import (
	"iter"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func init() {
	catalog.RegisterQuery(catalog.V1, "GetFile", GetFile{})
	catalog.RegisterQuery(catalog.V1, "KnownFiles", KnownFiles{})
	catalog.RegisterQuery(catalog.V1, "WeakBundles", WeakBundles{})
	catalog.RegisterQuery(catalog.V1, "LostFiles", LostFiles{})
	catalog.RegisterQuery(catalog.V1, "NewHashes", NewHashes{})
}

// Located is a file with the current generation of each of its bundles.
type Located struct {
	File
	Repo catalog.RepoID
	Refs []bundle.Ref // in the order of Bundles
	// Unheld says that the user must record the file, or a push that relies on it fails if it is given up. Only FindFiles sets it.
	Unheld bool `cbor:",omitzero" since:"5"`
	// Unreadable says that FindFiles has left the rest empty only because the file's bytes cannot be read now.
	Unreadable bool `cbor:",omitzero" since:"7"`
}

// locate adds the recipe and its generations to a file. It fails if cleanup has taken one of an uncommitted file's bundles.
func locate(v *catalog.View, repo catalog.RepoID, info FileInfo) (Located, bool) {
	recipe, _ := recipes.Get(v, Key(repo, info.SHA256))
	l := Located{File: File{FileInfo: info, Recipe: recipe}, Repo: repo, Refs: make([]bundle.Ref, len(recipe.Bundles))}
	for i, hash := range recipe.Bundles {
		l.Refs[i] = storage.CurrentGeneration(v, hash).Ref
		if l.Refs[i].Gen == 0 {
			return Located{}, false
		}
	}
	return l, true
}

// ListCommitted yields the committed files of one repository, or of all if
// repo is zero, from the given one up.
func ListCommitted(v *catalog.View, repo, fromRepo catalog.RepoID, from catalog.SHA256) iter.Seq2[catalog.RepoID, FileInfo] {
	var prefix catalog.Key
	if repo != 0 {
		prefix, fromRepo = catalog.IDKey(repo), repo
	}
	return func(yield func(catalog.RepoID, FileInfo) bool) {
		for k, row := range fileRows.Scan(v, prefix, Key(fromRepo, from)) {
			if row.Committed && !yield(catalog.RepoID(k.U64At(0)), row.FileInfo) {
				return
			}
		}
	}
}

// Generations yields each bundle of a file, with the zero Generation for one that is gone.
func Generations(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) iter.Seq2[xet.Hash, storage.Generation] {
	return func(yield func(xet.Hash, storage.Generation) bool) {
		recipe, _ := recipes.Get(v, Key(repo, sum))
		for _, hash := range recipe.Bundles {
			if !yield(hash, storage.CurrentGeneration(v, hash)) {
				return
			}
		}
	}
}

// GetFile reads a committed file of one repository, by SHA256 or else by Hash.
// The caller checks access. It may be cached by Versions.Data.
type GetFile struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
	Hash   xet.Hash
}

// Run implements Query.
func (q GetFile) Run(v *catalog.View) (Located, error) {
	if q.SHA256 == (catalog.SHA256{}) {
		q.SHA256, _ = sumOfListed(v, q.Repo, q.Hash)
	}
	if info, ok := Committed(v, q.Repo, q.SHA256); ok {
		if l, ok := locate(v, q.Repo, info); ok {
			return l, nil
		}
	}
	return Located{}, catalog.Refuse(catalog.NotFound, "the repository has no such file")
}

// KnownFiles gives the SHA-256 of files that were verified before, in any
// repository. It is for a caller that has proved it holds all their chunks.
type KnownFiles struct{ Hashes []xet.Hash }

// Run answers in order, with zero where the file is new.
func (q KnownFiles) Run(v *catalog.View) ([]catalog.SHA256, error) {
	out := make([]catalog.SHA256, len(q.Hashes))
	for i, hash := range q.Hashes {
		for _, sum := range filesByHash.Scan(v, hash[:], nil) {
			out[i] = sum
			break
		}
	}
	return out, nil
}

// WeakBundles lists the bundles of these files for which a commit would be refused as NotDurable. For a patched one
// it lists the weak carriers. A bundle may be listed twice.
type WeakBundles struct {
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
}

// Run implements Query.
func (q WeakBundles) Run(v *catalog.View) (weak []storage.Bundle, _ error) {
	seen := map[xet.Hash]bool{} // true if it was judged as a sent bundle
	for sum := range distinct(q.SHA256s) {
		recipe, _ := recipes.Get(v, Key(q.Repo, sum))
		var row fileRow
		if v.AnyDown() {
			row, _ = fileRows.Get(v, Key(q.Repo, sum))
		}
		v.Charge(catalog.GlancePrice * len(recipe.Bundles))
		for i, hash := range recipe.Bundles {
			sent := row.Sent.Has(i)
			if asSent, known := seen[hash]; known && (asSent || !sent) {
				continue
			}
			seen[hash] = sent
			for _, b := range storage.BundleByHash(v, hash).Plain() {
				if b.Ref.Gen != 0 && b.Standing() < Uploaded.needs(v, sent) {
					weak = append(weak, b)
				}
			}
		}
	}
	return weak, nil
}

// distinct yields each sum once, in order.
func distinct(sums []catalog.SHA256) iter.Seq[catalog.SHA256] {
	return func(yield func(catalog.SHA256) bool) {
		seen := map[catalog.SHA256]bool{}
		for _, sum := range sums {
			if !seen[sum] && !yield(sum) {
				return
			}
			seen[sum] = true
		}
	}
}

// LostFiles asks, of a repository's files, whether too few pieces count, or are within reach, to read each.
type LostFiles struct {
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
	// ForGood leaves out the files that can be read once the nodes that are down return.
	ForGood bool `cbor:",omitzero" since:"7"`
}

// Run answers with the files that are lost.
func (q LostFiles) Run(v *catalog.View) (map[catalog.SHA256]bool, error) {
	lost, needed := map[catalog.SHA256]bool{}, storage.ToRead
	if q.ForGood {
		needed = storage.OutOfReach
	}
	for sum := range distinct(q.SHA256s) {
		if recipe, _ := recipes.Get(v, Key(q.Repo, sum)); !storage.AllStand(v, recipe.Bundles, needed) {
			lost[sum] = true
		}
	}
	return lost, nil
}

// NewHashes asks which files now have another Xet hash than the one in their tree entries. That happens when a file is purged,
// and then pushed again by a client that cuts its chunks in other places. It may be cached by Versions.Names.
type NewHashes struct {
	Repo   catalog.RepoID
	Listed map[xet.Hash]catalog.SHA256
}

// Run maps each listed hash that is out of date to the present one.
func (q NewHashes) Run(v *catalog.View) (map[xet.Hash]xet.Hash, error) {
	out := map[xet.Hash]xet.Hash{}
	for listed, sum := range q.Listed {
		if info, ok := Committed(v, q.Repo, sum); ok && info.Hash != listed {
			out[listed] = info.Hash
		}
	}
	return out, nil
}
