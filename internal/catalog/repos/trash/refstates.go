package trash

// This file ties the undo of a change to a ref to that very change. Commit ids cannot, since a ref may leave a commit and return.
//
// Each change puts its ref into a new *state*, which is named by the change's ID. A change is *current* while its ref is in that state.
// Undoing a current change puts the ref back into the state before, so changes can be undone one after another, the newest first.
// The state is zero if no change to the ref is remembered.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
)

// stateKey is that of a note that belongs to no change. Like any saved row, it outlasts the windows that were open when it was written.
func stateKey(repo catalog.RepoID, ref string) catalog.Key {
	return noteKey(0, stateNote).U64(uint64(repo)).Str(ref)
}

func stateOf(v *catalog.View, c Change) uint64 {
	s, _ := savedRows.Get(v, stateKey(c.Repo, c.Ref.Name))
	return s.State
}

func setState(tx *catalog.Tx, c Change, state uint64) {
	save(tx, stateKey(c.Repo, c.Ref.Name), savedRow{State: state})
}

// enterState completes a new change to a ref.
func enterState(tx *catalog.Tx, c *Change) {
	if c.Ref.Name != "" && tx.Has(catalog.UndosFollowTheirChange) {
		c.From, c.To, c.Earlier = stateOf(tx.View, *c), c.ID, revisions.EarlierCommits(tx.View, c.Repo, c.Ref.Name)
		setState(tx, *c, c.To)
	}
}

// IsCurrent reports whether the ref has not been moved or deleted since the change, or all that has been undone. A commit to the ref
// does not show here, and nor does making a deleted one again.
func (c Change) IsCurrent(v *catalog.View) bool { return stateOf(v, c) == c.To }

// NoteRefUndone ends an undo that has put a ref back under its own name, after SettleRefs. If that has remembered a move, the move
// goes the other way than the undone change, and leads to the same state as the undo.
func NoteRefUndone(tx *catalog.Tx, undone Change, wasCurrent bool) {
	for k, w := range changes.Written(tx) {
		if move := w.Now; w.Old == nil && move != nil && move.Ref.Name == undone.Ref.Name {
			move.Back = !undone.Back
			if wasCurrent {
				move.To = undone.From
			}
			changes.Put(tx, k, *move)
			break
		}
	}
	if wasCurrent {
		setState(tx, undone, undone.From)
	}
}
