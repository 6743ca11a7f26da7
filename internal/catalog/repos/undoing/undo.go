// Package undoing has the command that undoes a change which package trash remembers. It decides whether the change
// may be undone, and what is to happen if the repository has changed since.
//
// An undo takes bounded steps. The ref or the repository's name that it brings back is set only in the last of them, so nobody
// sees a history that is half restored. If the undo is given up, what it has restored is released again. Purged files are the
// exception: each can be read as soon as it is back, and stays.
package undoing

import (
	"fmt"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterCommand(catalog.V2, "Undo", Undo{}) }

// Undo is one bounded step of undoing a change. The caller sends it again until it is Done.
type Undo struct {
	User catalog.UserID
	Repo catalog.RepoID
	ID   uint64
	// As is another name for the branch or tag, or for the repository under the same owner.
	As string
	// Force moves a branch or tag back although it has changed since. That can be undone in turn.
	Force bool
}

// ChangesRepoNames implements catalog.RepoNamer.
func (Undo) ChangesRepoNames() {}

// Undone says whether an undo is finished. Action and Result are set if the step did something that users can see.
type Undone struct {
	Done   bool
	Action string
	Result string
}

// ErrNotUndoable refuses a change that is unknown, hidden from the caller, already undone or too old.
var ErrNotUndoable = catalog.Refuse(catalog.NotFound,
	"there is nothing like that for you to undo: it takes an admin of the repository, and is possible for --gc-grace. `granary undo list` shows what is")

// step is one step of an undo. Its methods report whether they are done, which they are not if the step is spent.
type step struct {
	Undo
	*trash.Restorer
	tx     *catalog.Tx
	result string
}

// Apply implements Command.
func (c Undo) Apply(tx *catalog.Tx) (Undone, error) {
	ch, open := trash.OpenChange(tx.View, c.ID)
	repo, may := ch.RepoFor(tx.View, accounts.IdentityOf(tx.View, c.User))
	if !open || !may || ch.Repo != c.Repo || files.MayHaveClosed(tx.View, c.ID, tx.Now) {
		return Undone{}, ErrNotUndoable
	}
	if trash.HelpPurges(tx, c.Repo) {
		return Undone{}, nil
	}
	restorer, err := trash.Resume(tx, ch, repo)
	if err != nil {
		return Undone{}, err
	}
	u := &step{Undo: c, Restorer: restorer, tx: tx}
	// A file may have been uploaded again since, with another Xet hash than its tree entries give. Gateways look for that only
	// in a repository that has had a purge, so make it count as having had one.
	u.Row.Purges = max(repo.Purges, 1)
	run := u.undoRef
	if ch.Deleted != nil {
		run = u.undelete
	} else if ch.Action == trash.PurgeAction {
		run = u.unpurge
	}
	done, err := run()
	if err != nil {
		return Undone{}, err
	}
	if ch.Deleted == nil || done { // a deleted repository has no row until the last step
		stored, _ := repos.ByID(tx.View, c.Repo)
		quota, _ := quotas.GetQuota{Owner: repo.Owner}.Run(tx.View)
		roomForProposed := quota.HasRoomForProposed(u.Proposed)
		if err := quotas.AdmitRestored(tx, repo.ForQuota(), u.Row.Bytes-stored.Bytes, u.Proposed); err != nil {
			if !roomForProposed && ch.Action != trash.PurgeAction {
				err = catalog.Refuse(quotas.OverQuota, "%v. Or bring it back as a branch, which counts as the owner's, with --as", err)
			}
			return Undone{}, err
		}
		repos.NoteRefsChanged(tx, &u.Row)
		repos.Put(tx, u.Row)
	}
	if !done {
		u.Pause()
		// Purged files can be read as soon as they are back, and stay even if no step follows, so the trail must show them.
		if ch.Action == trash.PurgeAction && u.Row.Bytes > repo.Bytes {
			return Undone{false, ch.Action, fmt.Sprintf("some of the purged files are back: bytes %d", u.Row.Bytes-repo.Bytes)}, nil
		}
		return Undone{}, nil
	}
	u.Finish()
	if ch.Action == trash.PurgeAction {
		trash.NoteFinished(tx, ch, u.result)
	}
	return Undone{true, ch.Action, u.result}, nil
}

// RestsOn implements recovery.Resting. It lists the bundles that the undo may bring back, if commands that may have deleted
// them have been lost since the change. It lists none once the undo has taken a step since that loss.
func (c Undo) RestsOn(v *catalog.View) []xet.Hash {
	ch, open := trash.OpenChange(v, c.ID)
	stepped, underWay := trash.LastStep(v, ch)
	begun := underWay && stepped.After(storage.LastGap(v).Time)
	if !open || begun || !files.PrecedesGap(v, c.ID) {
		return nil
	}
	return files.RevivableBundles(v, ch.Repo, ch.Command)
}

// Audit implements catalog.Audited.
func (c Undo) Audit(tx *catalog.Tx, out Undone) {
	if out.Result != "" {
		repos.Record(tx, c.User, c.Repo, "undo."+out.Action, "%s", out.Result)
	}
}
