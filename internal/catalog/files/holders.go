package files

// This file lets a push finish although its repository gives a file up between the upload and the commit.
//
// A file's holders are the users who have uploaded it, or have been told that they need not, before or while it was committed.
// Each has had its bytes or could read them. They stay when the file is released or a retention rule takes it, and go when a user purges it.

import (
	"slices"

	"granary/internal/catalog"
)

// withUser puts the user last in a list of at most maxUploaders.
func withUser(users []catalog.UserID, user catalog.UserID) []catalog.UserID {
	others := slices.DeleteFunc(slices.Clone(users), func(u catalog.UserID) bool { return u == user })
	return append(others[max(len(others)+1-maxUploaders, 0):], user)
}

// lacksHolder reports whether the user has yet to be recorded as a holder.
func (r fileRow) lacksHolder(v *catalog.View, user catalog.UserID) bool {
	return v.Has(catalog.PushesOutlastHistory) && user != 0 && !slices.Contains(r.Holders, user)
}

// addHolder reports whether it has changed the row. The caller stores it.
func (r *fileRow) addHolder(v *catalog.View, user catalog.UserID) bool {
	lacks := r.lacksHolder(v, user)
	if lacks {
		r.Holders = withUser(r.Holders, user)
	}
	return lacks
}

// Readmit makes a holder of a file that has been given up one of its uploaders, and reports whether it has.
// The caller has checked that the user may write to the repository, and goes on to Commit the file.
func Readmit(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, sum catalog.SHA256) bool {
	k := Key(repo, sum)
	row, _ := fileRows.Get(tx.View, k)
	if row.mayCommit(tx.View, repo, user) || !slices.Contains(row.Holders, user) {
		return false
	}
	row.Uploaders = withUser(row.Uploaders, user)
	fileRows.Put(tx, k, row)
	return true
}

// ForgetHolders sees to it that only a new upload or an undo brings back a file that a user has purged.
func ForgetHolders(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) {
	noteUserPurge(tx, repo)
	k := Key(repo, sum)
	if row, _ := fileRows.Get(tx.View, k); len(row.Holders) > 0 {
		row.Holders = nil
		fileRows.Put(tx, k, row)
	}
}
