package storage

// This file counts the leaders that have died in a piece of background work, so that the next does not begin it at once.

import "granary/internal/catalog"

var unfinishedWork = catalog.NewTable[int](0x3b).AddedIn(catalog.V7) // the work's name

func init() { catalog.RegisterCommand(catalog.V7, "NoteWork", NoteWork{}) }

// UnfinishedTries is how often some work has been begun since a leader last lived to its end.
func UnfinishedTries(v *catalog.View, work string) int {
	tries, _ := unfinishedWork.Get(v, catalog.Key(work))
	return tries
}

// NoteWork sets UnfinishedTries.
type NoteWork struct {
	Name            string
	UnfinishedTries int
}

// Apply implements Command.
func (c NoteWork) Apply(tx *catalog.Tx) (struct{}, error) {
	if c.UnfinishedTries > 0 {
		unfinishedWork.Put(tx, catalog.Key(c.Name), c.UnfinishedTries)
	} else {
		unfinishedWork.Delete(tx, catalog.Key(c.Name))
	}
	return struct{}{}, nil
}
