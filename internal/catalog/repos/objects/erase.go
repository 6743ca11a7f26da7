package objects

import (
	"granary/internal/catalog"
)

// The functions in this file delete the rows of a repository that is gone for good. They ignore the counts,
// since nothing outside a repository refers to its objects. Each stops when the step is spent, and then returns true.

// EraseFiles forgets the repository's files, referenced or not, and calls purge for each.
func EraseFiles(tx *catalog.Tx, repo catalog.RepoID, purge func(catalog.SHA256)) (more bool) {
	for k := range fileCounts.Erasing(tx, catalog.IDKey(repo)) {
		if k == nil {
			return true
		}
		purge(catalog.SHA256(k[8:]))
	}
	for k := range unreferenced.Erasing(tx, catalog.IDKey(repo).Bytes([]byte{File})) {
		if k == nil {
			return true
		}
		purge(catalog.SHA256(Object(k[8:]).ID()))
	}
	return false
}

// EraseCounts forgets the repository's other objects.
func EraseCounts(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return objectCounts.EraseRepo(tx, repo) || unreferenced.EraseRepo(tx, repo) || left.EraseRepo(tx, repo)
}

// EraseCopyQueue forgets what an abandoned duplicate had yet to copy.
func EraseCopyQueue(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return uncopied.EraseRepo(tx, repo)
}
