package files

// This file keeps a file readable for a while after nothing names it any more. Package buckets says when, and for how long.
//
// A held file is still committed, and so keeps its references on its bundles. But it is held only for those who could read it
// while it had a name. So the command that gives a repository other readers also ends all its holds, which takes one write.
// From then on those files count as not committed, although their references stay until ReleaseHeld.

import (
	"iter"

	"granary/internal/catalog"
)

// holds is what a repository holds.
type holds struct {
	Bytes int64
	Ended uint64 // a hold that began in this command or earlier is over
}

var holdRows = catalog.NewTable[holds](0xf7).AddedIn(catalog.V6).ByRepo() // repository

// isReadable reports whether the file is committed, and is not merely waiting for ReleaseHeld.
func (r fileRow) isReadable(v *catalog.View, repo catalog.RepoID) bool {
	return r.Committed && (r.Held == 0 || !HoldHasEnded(v, repo, r.Held))
}

// HoldHasEnded reports whether EndHolds has ended the holds that began in a command.
func HoldHasEnded(v *catalog.View, repo catalog.RepoID, command uint64) bool {
	h, _ := holdRows.Get(v, catalog.IDKey(repo))
	return command <= h.Ended
}

// Hold begins to hold a committed file.
func Hold(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) {
	k := Key(repo, sum)
	row, _ := fileRows.Get(tx.View, k)
	row.Held = tx.Meta().LastCommand
	fileRows.Put(tx, k, row)
	addHeldBytes(tx, repo, row.Size)
}

// Unhold is for a file that Commit has accepted, and that has a name again. It does nothing unless the file was held.
func Unhold(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) {
	k := Key(repo, sum)
	if row, _ := fileRows.Get(tx.View, k); row.Held != 0 {
		stopHolding(tx, repo, &row)
		fileRows.Put(tx, k, row)
	}
}

// ReleaseHeld purges a file that nothing names, unless its hold began after the command.
func ReleaseHeld(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256, command uint64) {
	if row, _ := fileRows.Get(tx.View, Key(repo, sum)); row.Held <= command {
		Purge(tx, repo, sum)
	}
}

// stopHolding forgets a file's hold, if it has one. The caller stores the row.
func stopHolding(tx *catalog.Tx, repo catalog.RepoID, row *fileRow) {
	if row.Held == 0 {
		return
	}
	if row.isReadable(tx.View, repo) && holdRows.Has(tx.View, catalog.IDKey(repo)) {
		addHeldBytes(tx, repo, -row.Size)
	}
	row.Held, row.Uploaders = 0, nil
}

func addHeldBytes(tx *catalog.Tx, repo catalog.RepoID, n int64) {
	h, _ := holdRows.Get(tx.View, catalog.IDKey(repo))
	h.Bytes += n
	holdRows.Put(tx, catalog.IDKey(repo), h)
}

// EndHolds makes all the files that a repository holds unreadable.
func EndHolds(tx *catalog.Tx, repo catalog.RepoID) {
	if holdRows.Has(tx.View, catalog.IDKey(repo)) {
		holdRows.Put(tx, catalog.IDKey(repo), holds{Ended: tx.Meta().LastCommand})
		tx.ReposChanged()
		tx.DataChanged()
	}
}

// HeldBytes yields each repository that holds files, with their size.
func HeldBytes(v *catalog.View) iter.Seq2[catalog.RepoID, int64] {
	return func(yield func(catalog.RepoID, int64) bool) {
		for k, h := range holdRows.Scan(v, nil, nil) {
			if h.Bytes > 0 && !yield(catalog.RepoID(k.U64At(0)), h.Bytes) {
				return
			}
		}
	}
}

// EraseHolds deletes that row of a repository that is gone for good. It returns true if the step was spent first.
func EraseHolds(tx *catalog.Tx, repo catalog.RepoID) (more bool) { return holdRows.EraseRepo(tx, repo) }
