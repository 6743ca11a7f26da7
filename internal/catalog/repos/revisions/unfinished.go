package revisions

// This file marks the commits that have only part of an upload. The stock client sends a large folder as several commits,
// so until the last of them the branch has some new files and some old ones. Followers wait for the end, and such a
// commit cannot be released.

import (
	"slices"
	"time"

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

	// ID is the command that made its first commit. It is zero, like the rest, for an upload that began before version 7.
	ID       uint64    `cbor:",omitzero" since:"7"`
	Awaited  []uint64  `cbor:",omitzero" since:"7"` // hashes of the last paths that it has announced and that have not arrived
	Replaces bool      `cbor:",omitzero" since:"7"` // some of the paths that it announced had files
	Time     time.Time `cbor:",omitzero" since:"7"` // of its last commit
}

// Is reports whether two records are of one upload.
func (u Upload) Is(other Upload) bool {
	return u.ID == other.ID && (u.ID != 0 || u.User == other.User && u.Path == other.Path && u.Idle == other.Idle)
}

// Without returns the uploads that are not among the others.
func (u Unfinished) Without(others Unfinished) Unfinished {
	return slices.DeleteFunc(slices.Clone(u), func(one Upload) bool { return slices.ContainsFunc(others, one.Is) })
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
