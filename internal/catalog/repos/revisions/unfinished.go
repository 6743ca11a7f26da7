package revisions

// This file marks the commits that have only part of an upload. The stock client sends a large folder as several commits,
// so until the last of them the branch has some new files and some old ones. Followers wait for the end, and such a
// commit cannot be released.

import (
	"granary/internal/catalog"
	"granary/internal/format/gitobj"
)

// Unfinished lists the uploads that had begun at a commit and not ended, the oldest first.
type Unfinished []Upload

// Upload is one of those.
type Upload struct {
	User catalog.UserID
	Path string // one of the files that it has written
	Idle bool   // it has changed nothing so far, so the commit is as whole as it would be without it
}

// Path names a file of an upload that has left the commit half changed. It is empty if the commit is whole.
func (u Unfinished) Path() string {
	for _, upload := range u {
		if !upload.Idle {
			return upload.Path
		}
	}
	return ""
}

var unfinished = catalog.NewNamesTable[Unfinished](0xa9).AddedIn(catalog.V6).ByRepo() // repository, commit id

// UnfinishedAt returns the uploads that had not ended at a commit, and whether there are any.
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
