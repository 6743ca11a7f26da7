package trees

// This file handles pages and blobs one at a time, for those who copy, release or restore a repository's objects.
// Apart from storing and deleting them it does nothing: the caller keeps the reference counts right.

import (
	"iter"

	"granary/internal/catalog"
)

// A blob is the bytes of an Inline file, or the metadata of a card.
var blobs = catalog.NewTable[[]byte](0x53).ByRepo() // repository, SHA-256

// RevisionNotFound refuses a revision that does not exist, or no longer does.
const RevisionNotFound catalog.Code = "RevisionNotFound"

// ErrRevisionRemoved refuses a request for part of a revision that has been released since the caller learned of it.
var ErrRevisionRemoved = catalog.Refuse(RevisionNotFound, "the revision has been removed")

func blobKey(repo catalog.RepoID, sum catalog.SHA256) catalog.Key {
	return catalog.IDKey(repo).Bytes(sum[:])
}

// ReadBlob returns a blob's bytes, or refuses with ErrRevisionRemoved.
func ReadBlob(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) ([]byte, error) {
	content, ok := blobs.Get(v, blobKey(repo, sum))
	if !ok {
		return nil, ErrRevisionRemoved
	}
	return content, nil
}

// AddBlob stores a blob unless the repository has it. The same command must go on to retain it.
func AddBlob(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256, content []byte) {
	if k := blobKey(repo, sum); !blobs.Has(tx.View, k) {
		blobs.Put(tx, k, content)
	}
}

// PutBlob stores a blob that the repository does not have.
func PutBlob(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256, content []byte) {
	blobs.Put(tx, blobKey(repo, sum), content)
}

// DeleteBlob removes a blob that nothing refers to.
func DeleteBlob(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) {
	blobs.Delete(tx, blobKey(repo, sum))
}

// HasPage reports whether the repository has the page.
func HasPage(v *catalog.View, repo catalog.RepoID, id PageID) bool {
	return pages.Has(v, pageKey(repo, id))
}

// ReadPage returns a page, and whether the repository has it.
func ReadPage(v *catalog.View, repo catalog.RepoID, id PageID) (Page, bool) {
	return pages.Get(v, pageKey(repo, id))
}

// PutPage stores a page that the repository does not have.
func PutPage(tx *catalog.Tx, repo catalog.RepoID, id PageID, p Page) {
	pages.Put(tx, pageKey(repo, id), p)
}

// DeletePage removes a page that nothing refers to, and returns it.
func DeletePage(tx *catalog.Tx, repo catalog.RepoID, id PageID) Page {
	p, _ := ReadPage(tx.View, repo, id)
	pages.Delete(tx, pageKey(repo, id))
	return p
}

// Pages yields every page of every revision of a repository.
func Pages(v *catalog.View, repo catalog.RepoID) iter.Seq2[PageID, Page] {
	return PagesFrom(v, repo, PageID{})
}

// PagesFrom yields those by id, from the given one on.
func PagesFrom(v *catalog.View, repo catalog.RepoID, from PageID) iter.Seq2[PageID, Page] {
	return func(yield func(PageID, Page) bool) {
		for k, p := range pages.Scan(v, catalog.IDKey(repo), pageKey(repo, from)) {
			if !yield(PageID(k[8:]), p) {
				return
			}
		}
	}
}

// Erase deletes the pages and blobs of a repository that is gone for good. It returns true if the step was spent first.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return pages.EraseRepo(tx, repo) || blobs.EraseRepo(tx, repo)
}
