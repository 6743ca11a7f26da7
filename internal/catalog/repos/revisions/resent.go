package revisions

// This file records the files that a request has named although it changed nothing. Such a request makes no commit, but it may be
// a part of an upload that does, or its user's word that the files belong together. Releases go by that.

import (
	"cmp"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/trees"
)

// maxResent is how many files a commit's Resent lists at most.
const maxResent = 256

// Resent has the largest of the files that were sent again while a commit was the head.
type Resent struct {
	Files []ResentFile // the largest first
	// LeftOut is the size of the largest file for which the list had no room.
	LeftOut int64 `cbor:",omitzero"`
}

// ResentFile is one of those.
type ResentFile struct {
	Path   PathHash
	Size   int64
	Upload uint64 `cbor:",omitzero"` // as in Commit, of the last request that named it
}

// NoteResent records the files of a request that has left the head as it was.
func NoteResent(tx *catalog.Tx, repo catalog.RepoID, head Commit, upload uint64, sent []trees.Change) {
	var files []ResentFile
	named := map[PathHash]bool{}
	add := func(f ResentFile) {
		if !named[f.Path] {
			files, named[f.Path] = append(files, f), true
		}
	}
	for _, change := range sent {
		if change.Kind != trees.NoEntry {
			add(ResentFile{HashPath(change.Path), max(change.Size, int64(len(change.Content))), upload})
		}
	}
	for _, f := range head.Resent.Files {
		add(f)
	}
	slices.SortStableFunc(files, func(a, b ResentFile) int { return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.Path, b.Path)) })
	now := Resent{files[:min(len(files), maxResent)], head.Resent.LeftOut}
	if len(files) > maxResent {
		now.LeftOut = max(now.LeftOut, files[maxResent].Size)
	}
	if now.LeftOut != head.Resent.LeftOut || !slices.Equal(now.Files, head.Resent.Files) {
		head.Resent = now
		commits.Put(tx, idKey(repo, head.ID), head)
	}
}

// MayHave reports whether a file of this size was sent again by an upload, or may have been. Zero stands for any request.
func (r Resent) MayHave(path PathHash, size int64, upload uint64) bool {
	return slices.ContainsFunc(r.Files, func(f ResentFile) bool {
		return (upload == 0 || f.Upload == upload) && (f.Path == path || size <= r.LeftOut)
	})
}
