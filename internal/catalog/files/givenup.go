package files

// This file lets a pull go on reading a file that a squash or a retention rule has given up, until cleanup deletes it.
// The gateway decides who may: see passes.go in package pullapi.

import "granary/internal/catalog"

// userPurges has the last command by which a user purged any of a repository's files.
var userPurges = catalog.NewTable[uint64](0xab).AddedIn(catalog.V6).ByRepo() // repository

func init() { catalog.RegisterQuery(catalog.V6, "GetGivenUpFile", GetGivenUpFile{}) }

func noteUserPurge(tx *catalog.Tx, repo catalog.RepoID) {
	if tx.Has(catalog.PullsOutlastHistory) {
		userPurges.Put(tx, catalog.IDKey(repo), tx.Meta().LastCommand)
		tx.DataChanged()
	}
}

// UserHasPurgedSince reports whether a user has purged any of the repository's files after the command with this number.
func UserHasPurgedSince(v *catalog.View, repo catalog.RepoID, command uint64) bool {
	return LastUserPurge(v, repo) > command
}

// LastUserPurge returns the last command by which a user purged any of the repository's files, or zero.
func LastUserPurge(v *catalog.View, repo catalog.RepoID) uint64 {
	purged, _ := userPurges.Get(v, catalog.IDKey(repo))
	return purged
}

// EraseUserPurges deletes that row of a repository that is gone for good. It returns true if the step was spent first.
func EraseUserPurges(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return userPurges.EraseRepo(tx, repo)
}

// GetGivenUpFile is GetFile for a file that was still committed after the command numbered Seen, and has been given up since.
// It refuses if a user has purged anything in the repository meanwhile. It may be cached by Versions.Data.
type GetGivenUpFile struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
	Seen   uint64
}

// Run implements Query.
func (q GetGivenUpFile) Run(v *catalog.View) (Located, error) {
	row, _ := fileRows.Get(v, Key(q.Repo, q.SHA256))
	if row.Purged > q.Seen && !UserHasPurgedSince(v, q.Repo, q.Seen) {
		if l, ok := locate(v, q.Repo, row.FileInfo); ok {
			return l, nil
		}
	}
	return Located{}, catalog.Refuse(catalog.NotFound, "the repository has no such file")
}
