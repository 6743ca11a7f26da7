package trash

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
)

// Job is the progress of an undo that takes several steps. A repository has at most one.
type Job struct {
	Change  uint64      // the ID of the change that is being undone
	Stepped time.Time   // when it last took a step
	Depth   uint64      // of the stack of objects to restore
	From    catalog.Key // the next note of the change, or the next file of a deleted repository
	// Bytes is the size of the files that have been counted so far, for a deleted repository or for a purge.
	Bytes   int64
	Counted bool // all of a purge's files have been counted, and the owner had room for them

	// For a ref: its tree has been searched for purged files up to the path After, and Repo.Purges was Purges when that search began.
	Purges int
	After  string
}

// undoIdle is how long after its last step a job is given up, in case its gateway has gone. Nothing is lost by that:
// the undo can start again.
const undoIdle = files.WindowExtension

// isIdle reports whether the job should be given up, because nobody is finishing it or its window has closed.
func (j Job) isIdle(tx *catalog.Tx) bool {
	return tx.Now.Sub(j.Stepped).Abs() > undoIdle || !files.IsOpen(tx.View, j.Change)
}

var undoJobs = catalog.NewTable[Job](0xc2).AddedIn(catalog.V2) // repository

func init() { catalog.RegisterCommand(catalog.V2, "AbandonUndo", AbandonUndo{}) }

func isBeingUndone(v *catalog.View, repo catalog.RepoID) bool {
	return undoJobs.Has(v, catalog.IDKey(repo))
}

// awaitsUndo is isBeingUndone, but first gives up an undo that nobody is finishing.
func awaitsUndo(tx *catalog.Tx, repo catalog.RepoID) bool {
	job, busy := undoJobs.Get(tx.View, catalog.IDKey(repo))
	if busy && job.isIdle(tx) {
		dropJob(tx, repo)
		return false
	}
	return busy
}

// dropJob gives up an undo. What it has restored has no references, and so is released again.
// A repository that is still deleted must also give up again the files that were revived.
func dropJob(tx *catalog.Tx, repo catalog.RepoID) {
	undoJobs.Delete(tx, catalog.IDKey(repo))
	if !repos.Exists(tx.View, repo) {
		emptying.Put(tx, catalog.IDKey(repo), nil)
	}
}

// AbandonUndo gives up an undo that has failed. The change can still be undone.
type AbandonUndo struct {
	Repo catalog.RepoID
	ID   uint64
}

// Apply implements Command.
func (c AbandonUndo) Apply(tx *catalog.Tx) (struct{}, error) {
	if job, ok := undoJobs.Get(tx.View, catalog.IDKey(c.Repo)); ok && job.Change == c.ID {
		dropJob(tx, c.Repo)
		tx.NamesChanged() // the leader looks for something to release whenever Versions.Names advances
	}
	return struct{}{}, nil
}

// LastStep is when the undo of a change last took a step, and whether it is under way at all.
func LastStep(v *catalog.View, c Change) (time.Time, bool) {
	job, _ := undoJobs.Get(v, catalog.IDKey(c.Repo))
	return job.Stepped, job.Change == c.ID
}
