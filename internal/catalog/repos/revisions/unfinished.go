package revisions

// This file marks the commits that have only part of an upload. The stock client sends a large folder as several commits,
// so until the last of them the branch has some new files and some old ones. Followers wait for the end, and such a
// commit cannot be released.

import (
	"granary/internal/catalog"
	"granary/internal/format/gitobj"
)

// Unfinished describes an upload of which a commit has only a part.
type Unfinished struct {
	User catalog.UserID
	Path string // one of the files that it has written
}

var unfinished = catalog.NewNamesTable[Unfinished](0xa9).AddedIn(catalog.V6).ByRepo() // repository, commit id

// UnfinishedAt returns the upload that had not ended at a commit, and whether there is one.
func UnfinishedAt(v *catalog.View, repo catalog.RepoID, id gitobj.Oid) (Unfinished, bool) {
	return unfinished.Get(v, idKey(repo, id))
}

// MarkUnfinished records that a commit has only a part of an upload.
func MarkUnfinished(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid, upload Unfinished) {
	unfinished.Put(tx, idKey(repo, id), upload)
}

// MarkFinished removes that record, if the commit has it.
func MarkFinished(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid) {
	if unfinished.Has(tx.View, idKey(repo, id)) {
		unfinished.Delete(tx, idKey(repo, id))
	}
}

// InheritUnfinished passes that record on to a commit that was made from another's files.
func InheritUnfinished(tx *catalog.Tx, repo catalog.RepoID, from, to gitobj.Oid) {
	if upload, ok := UnfinishedAt(tx.View, repo, from); ok {
		MarkUnfinished(tx, repo, to, upload)
	}
}
