package trash

// This file remembers for a while which purges have been undone. Several runs of one undo share its steps, and
// only one takes the last. To the others the change is gone, just as if its grace had ended.

import (
	"time"

	"granary/internal/catalog"
)

type finishedUndo struct {
	Time   time.Time
	Result string
}

var finishedUndos = catalog.NewTable[finishedUndo](0x90).AddedIn(catalog.V5).ByRepo() // repository, Change.ID

// keepFinished is far longer than a gateway waits between two steps.
const keepFinished = time.Hour

func init() { catalog.RegisterQuery(catalog.V5, "FinishedUndo", FinishedUndo{}) }

// NoteFinished remembers what the undo of a change has answered, and forgets some of the repository's old answers.
func NoteFinished(tx *catalog.Tx, c Change, result string) {
	const mostSeen = 16
	seen := 0
	for k, old := range finishedUndos.Scan(tx.View, catalog.IDKey(c.Repo), nil) {
		seen++
		if seen > mostSeen {
			break
		} else if tx.Now.Sub(old.Time).Abs() > keepFinished {
			finishedUndos.Delete(tx, k)
		}
	}
	finishedUndos.Put(tx, catalog.IDKey(c.Repo).U64(c.ID), finishedUndo{tx.Now, result})
}

// FinishedUndo asks whether a purge has lately been undone.
type FinishedUndo struct {
	Repo catalog.RepoID
	ID   uint64
}

// Run answers as the undo did, or with "".
func (q FinishedUndo) Run(v *catalog.View) (string, error) {
	done, _ := finishedUndos.Get(v, catalog.IDKey(q.Repo).U64(q.ID))
	return done.Result, nil
}
