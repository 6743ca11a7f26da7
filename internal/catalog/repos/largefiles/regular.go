package largefiles

// This file sets Row.Regular where earlier releases did not: the first never did, and no undo before version 5 did.
// It reads all of a repository's pages once, before the repository's first purge.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/repos/trees"
)

// A search is how far a repository's pages have been read.
type search struct {
	Next trees.PageID
	Done bool
}

var searches = catalog.NewTable[search](0x8f).AddedIn(catalog.V5).ByRepo() // repository

// FindRegular does one step of that work, and reports whether any was left. Once none is, Row.Regular can be relied on.
func FindRegular(tx *catalog.Tx, repo catalog.RepoID) (worked bool) {
	s, _ := searches.Get(tx.View, catalog.IDKey(repo))
	if s.Done {
		return false
	}
	next := search{Done: true}
	for id, page := range trees.PagesFrom(tx.View, repo, s.Next) {
		if tx.Spent() {
			next = search{Next: id}
			break
		}
		for _, e := range page.Entries {
			if e.Kind == trees.Stored {
				NoteRegular(tx, repo, e.SHA256)
			}
		}
	}
	searches.Put(tx, catalog.IDKey(repo), next)
	return true
}

// EraseSearch deletes that record of a repository that is gone for good. It returns true if the step was spent first.
func EraseSearch(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return searches.EraseRepo(tx, repo)
}
