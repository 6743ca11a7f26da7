package largefiles

// This file handles one file's rows as a whole, for those who copy, release or restore a repository's objects.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/files"
)

// Rows returns both of a file's rows, each nil if it does not exist.
func Rows(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) (*Row, *Removal) {
	k := files.Key(repo, sum)
	return rowOrNil(v, largeFiles, k), rowOrNil(v, removals, k)
}

// rowOrNil reads a row that may not exist.
func rowOrNil[V any](v *catalog.View, t catalog.Table[V], k catalog.Key) *V {
	if row, ok := t.Get(v, k); ok {
		return &row
	}
	return nil
}

// Restore stores what Rows returned.
func Restore(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256, row *Row, removal *Removal) {
	k := files.Key(repo, sum)
	if row != nil {
		largeFiles.Put(tx, k, *row)
	}
	if removal != nil {
		removals.Put(tx, k, *removal)
	}
}

// Delete removes a file that no page names any more, and gives up its bytes. It may be a regular file.
func Delete(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) Freed {
	k := files.Key(repo, sum)
	largeFiles.Delete(tx, k)
	if removals.Has(tx.View, k) {
		removals.Delete(tx, k)
	}
	return purgeFile(tx, repo, sum)
}

// Copy gives a duplicate one of its source's files in bundles. If the file has been purged, it copies the reason.
func Copy(tx *catalog.Tx, user catalog.UserID, source, duplicate catalog.RepoID, sum catalog.SHA256) error {
	from, to := files.Key(source, sum), files.Key(duplicate, sum)
	copied, err := files.Copy(tx, user, source, duplicate, sum)
	if !copied {
		if why, ok := removals.Get(tx.View, from); ok {
			removals.Put(tx, to, why)
		}
	} else if row, ok := largeFiles.Get(tx.View, from); ok {
		largeFiles.Put(tx, to, row)
	}
	return err
}

// EraseRows deletes the Rows of a repository that is gone for good. It returns true if the step was spent first.
func EraseRows(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return largeFiles.EraseRepo(tx, repo)
}

// EraseRemovals does the same for its Removals.
func EraseRemovals(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return removals.EraseRepo(tx, repo)
}
