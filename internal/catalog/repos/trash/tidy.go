package trash

import (
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/objects"
)

var (
	// emptying lists the deleted repositories whose files have not all been given up, each with the next file's SHA-256.
	emptying = catalog.NewTable[catalog.Key](0xc1).AddedIn(catalog.V2) // repository
	// discarded lists the repositories that can never come back, and whose rows have yet to be erased.
	discarded = catalog.NewTable[struct{}](0x54) // repository
)

// Discard gives up for good a repository that has no row.
func Discard(tx *catalog.Tx, repo catalog.RepoID) {
	discarded.Put(tx, catalog.IDKey(repo), struct{}{})
	unreported.Delete(tx, catalog.IDKey(repo))
}

// Erase deletes this package's rows of a repository that is gone for good. It returns true if the step was spent first.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return doomed.EraseRepo(tx, repo) || finishedUndos.EraseRepo(tx, repo) || reports.EraseRepo(tx, repo)
}

// Tidy is the background work of this package, apart from ReclaimAll. It reports whether it stopped because the step was spent.
// erase must delete a discarded repository's rows until the step is spent, and report whether any may be left.
func Tidy(tx *catalog.Tx, erase func(*catalog.Tx, catalog.RepoID) (more bool)) (spent bool) {
	if repo, found := IdlePurge(tx.View, tx.Now); found {
		return HelpPurges(tx, repo)
	}
	if dropIdleJobs(tx) || emptyDeleted(tx) || forgetClosed(tx) {
		return true
	}
	for k := range discarded.Scan(tx.View, nil, nil) {
		if erase(tx, catalog.RepoID(k.U64At(0))) {
			return true
		}
		discarded.Delete(tx, k)
	}
	return false
}

// dropIdleJobs gives up the undos that nobody is finishing.
func dropIdleJobs(tx *catalog.Tx) (spent bool) {
	for k, job := range undoJobs.Scan(tx.View, nil, nil) {
		if tx.Spent() {
			return true
		}
		if job.isIdle(tx) {
			dropJob(tx, catalog.RepoID(k.U64At(0)))
		}
	}
	return false
}

// emptyDeleted gives up the files of deleted repositories. Their bytes stay for as long as the deletion's window is open.
func emptyDeleted(tx *catalog.Tx) (spent bool) {
	purged := false
	for k, from := range emptying.Scan(tx.View, nil, nil) {
		repo := catalog.RepoID(k.U64At(0))
		for sum := range objects.Files(tx.View, repo, k.Bytes(from)) {
			if tx.Spent() || purged && tx.SpentOnScattered() {
				emptying.Put(tx, k, sum[:])
				return true
			}
			files.Purge(tx, repo, sum)
			purged = true
		}
		emptying.Delete(tx, k)
		if tx.Spent() {
			return true
		}
	}
	return false
}

// forgetClosed deletes the changes and the saved rows that are older than every open window.
func forgetClosed(tx *catalog.Tx) (spent bool) {
	oldest := files.OldestWindow(tx.View)
	for _, c := range changes.Scan(tx.View, nil, nil) {
		if c.ID >= oldest || tx.Spent() {
			break
		}
		forget(tx, c)
		if c.Deleted != nil {
			undoJobs.Delete(tx, catalog.IDKey(c.Repo))
			Discard(tx, c.Repo)
		}
	}
	for k := range savedOrder.Scan(tx.View, nil, nil) {
		if k.U64At(0) >= oldest || tx.Spent() {
			break
		}
		// An object that was restored and released again has been saved anew, under a later LastID.
		if s, _ := savedRows.Get(tx.View, k[8:]); s.LastID < oldest {
			savedRows.Delete(tx, k[8:])
		}
		savedOrder.Delete(tx, k)
	}
	return tx.Spent()
}
