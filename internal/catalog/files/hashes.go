package files

// This file finds a file for a client that knows only its Xet hash.
//
// The same bytes have another Xet hash if they are cut into other chunks, and a repository keeps one record of them. So it also
// remembers the other hashes under which they have been uploaded. That is rare, and the rows stay as long as the repository.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/xet"
)

var otherHashes = catalog.NewTable[catalog.SHA256](0xf6).AddedIn(catalog.V6).ByRepo() // repository, Xet hash

// healedHashes has the hashes that committed files had until an upload in other chunks healed them. Trees still list those, also in
// later duplicates, so the rows belong to no repository and stay for ever.
var healedHashes = catalog.NewTable[catalog.SHA256](0xe2).AddedIn(catalog.V7) // Xet hash

// sumOfListed returns the SHA-256 of the file that a repository lists with a Xet hash.
func sumOfListed(v *catalog.View, repo catalog.RepoID, hash xet.Hash) (_ catalog.SHA256, found bool) {
	if sum, found := filesByHash.Get(v, hashRepoKey(hash, repo)); found {
		return sum, true
	}
	return healedHashes.Get(v, hash[:])
}

// noteOtherHash is called before a user's upload is recorded over a row.
func noteOtherHash(tx *catalog.Tx, repo catalog.RepoID, recorded, uploaded FileInfo) {
	if recorded.Hash != uploaded.Hash {
		otherHashes.Put(tx, catalog.IDKey(repo).Bytes(recorded.Hash[:]), recorded.SHA256)
		otherHashes.Put(tx, catalog.IDKey(repo).Bytes(uploaded.Hash[:]), recorded.SHA256)
	}
}

// EraseOtherHashes deletes those rows of a repository that is gone for good. It returns true if the step was spent first.
func EraseOtherHashes(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return otherHashes.EraseRepo(tx, repo)
}

func init() { catalog.RegisterQuery(catalog.V6, "FindByHash", FindByHash{}) }

// FindByHash looks for Xet hashes among the files that Repo has committed, and those that User has uploaded to it.
// The caller checks that the user may read the repository.
type FindByHash struct {
	User   catalog.UserID
	Repo   catalog.RepoID
	Hashes []xet.Hash
}

// Run answers in order, with the zero FileInfo where there is none.
func (q FindByHash) Run(v *catalog.View) ([]FileInfo, error) {
	out := make([]FileInfo, len(q.Hashes))
	for i, hash := range q.Hashes {
		sum, found := sumOfListed(v, q.Repo, hash)
		if !found {
			sum, _ = otherHashes.Get(v, catalog.IDKey(q.Repo).Bytes(hash[:]))
		}
		if row, _ := fileRows.Get(v, Key(q.Repo, sum)); row.mayCommit(v, q.Repo, q.User) || slices.Contains(row.Holders, q.User) {
			out[i] = row.FileInfo
		}
	}
	return out, nil
}
