// Package trash removes what a repository has given up, and keeps for a while what is needed to bring it back.
//
// Some changes can be undone: deleting a repository, deleting, moving or squashing a ref, closing an outsider's pull
// request, and purging files. Such a change takes effect as if it were final. Its commits and files cannot be read,
// and count towards no quota. But three things are kept until its grace period ends:
//
//   - A Change, which says what was done.
//   - The bytes of its files. The change opens an undo window (see files.OpenWindow), and cleanup deletes
//     nothing that was given up after the oldest open window was opened.
//   - A copy of each commit, page and blob that is released. The catalog does not know which change an object
//     was released for, so a copy stays until every window that was open when it was made has closed.
//
// A deleted repository needs no copies, since its rows stay where they are until its window closes.
//
// Restorer brings these things back. Package undoing has the command that uses it.
package trash

import (
	"iter"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// Change records something that can be undone while its window is open.
type Change struct {
	ID      uint64 // its window's number
	Command uint64 // the command that made it, or the first of them
	Time    time.Time
	User    catalog.UserID // zero for a retention rule
	Action  string         // as in the audit trail
	Repo    catalog.RepoID

	Deleted *repos.Repo `cbor:",omitzero"` // a deleted repository's row

	Ref    revisions.Ref `cbor:",omitzero"` // the ref as it was before
	Left   gitobj.Oid    `cbor:",omitzero"` // the commit to which the change moved it, or zero if it was deleted
	Purges int           `cbor:",omitzero"` // Repo.Purges at the time

	From, To uint64       `cbor:",omitzero" since:"8"` // the ref's states before and after: see refstates.go
	Earlier  []gitobj.Oid `cbor:",omitzero" since:"8"` // the commits that a tag had left, once the change was made
	Back     bool         `cbor:",omitzero" since:"8"` // it was a rollback, or the undo of anything else

	Proposal quotas.Proposal `cbor:",omitzero" since:"5"` // of a pull request that was closed

	Request uint64 `cbor:",omitzero"` // tells the steps of one purge from those of another
	Files   int    `cbor:",omitzero"` // how many the purge has taken
}

// PurgeAction is the Action of a purge.
const PurgeAction = "files.purge"

var (
	changes     = catalog.NewTable[Change](0xbd).AddedIn(catalog.V2)   // ID
	changeIndex = catalog.NewTable[struct{}](0xbe).AddedIn(catalog.V2) // subject, inverted ID
)

// everyChange is the subject under which changeIndex lists all changes.
var everyChange = catalog.Subject{'a'}

// indexKeys lists the change under its repository or, if that was deleted, under the name that it had.
func (c Change) indexKeys() []catalog.Key {
	subject := catalog.OfRepo(c.Repo)
	if c.Deleted != nil {
		subject = catalog.OfRepoName(c.Deleted.TypedName())
	}
	return []catalog.Key{everyChange.Key(c.ID), subject.Key(c.ID)}
}

// remember opens a window for the change, and stores it.
func remember(tx *catalog.Tx, c Change) Change {
	c.ID, c.Command, c.Time = files.OpenWindow(tx), tx.Meta().LastCommand, tx.Now
	enterState(tx, &c)
	changes.Put(tx, catalog.IDKey(c.ID), c)
	for _, k := range c.indexKeys() {
		changeIndex.Put(tx, k, struct{}{})
	}
	return c
}

func forget(tx *catalog.Tx, c Change) {
	changes.Delete(tx, catalog.IDKey(c.ID))
	for _, k := range c.indexKeys() {
		changeIndex.Delete(tx, k)
	}
}

// OpenChange finds a change whose window is still open.
func OpenChange(v *catalog.View, id uint64) (Change, bool) {
	c, ok := changes.Get(v, catalog.IDKey(id))
	return c, ok && files.IsOpen(v, id)
}

// RepoFor returns the change's repository, and whether the user may undo the change now.
func (c Change) RepoFor(v *catalog.View, user accounts.Identity) (repos.Repo, bool) {
	repo, ok := repos.ByID(v, c.Repo)
	if c.Deleted != nil {
		repo, ok = *c.Deleted, true
	}
	return repo, ok && (user.Operator || repos.AccessOf(user, repo) == accounts.Admin)
}

// LastDeleted returns the repository that was deleted last under a name, if that is still remembered.
// The name is in the form of repos.Repo.TypedName.
func LastDeleted(v *catalog.View, typedName string) (repos.Repo, bool) {
	for _, id := range catalog.Newest(v, changeIndex, 0, 1, catalog.OfRepoName(typedName)) {
		if c, _ := changes.Get(v, catalog.IDKey(id)); c.Deleted != nil {
			return *c.Deleted, true
		}
	}
	return repos.Repo{}, false
}

// RememberDeleted takes over a repository whose row has just been deleted. Tidy gives up its files in the
// background, and discards the rest once the deletion can no longer be undone.
func RememberDeleted(tx *catalog.Tx, user catalog.UserID, repo repos.Repo) {
	if !tx.Has(catalog.ChangesCanBeUndone) {
		Discard(tx, repo.ID)
		return
	}
	remember(tx, Change{User: user, Action: "repo.delete", Repo: repo.ID, Deleted: &repo})
	undoJobs.Delete(tx, catalog.IDKey(repo.ID))
	emptying.Put(tx, catalog.IDKey(repo.ID), nil)
}

// SettleRefs must end every command that may delete a ref, or move one other than by committing to it. It looks at the
// refs that the command has written. It refuses if a protected one has lost history, and otherwise remembers where each was.
// moved is the verb for a move in the change's Action, such as "squash".
func SettleRefs(tx *catalog.Tx, user catalog.UserID, id catalog.RepoID, moved string) error {
	if !tx.Has(catalog.ChangesCanBeUndone) {
		return nil
	}
	repo, _ := repos.ByID(tx.View, id)
	var pulls []revisions.Ref
	var made Change
	for w := range revisions.WrittenRefs(tx) {
		if w.Old == nil || w.Now != nil && *w.Now == *w.Old {
			continue
		}
		kind, _ := refname.Split(w.Old.Name)
		if kind == "pull" && w.Now == nil {
			pulls = append(pulls, *w.Old)
			continue
		}
		if err := policies.CheckRefChange(tx, repo, *w.Old, w.Now); err != nil {
			return err
		}
		c := Change{User: user, Action: kind + ".delete", Repo: id, Ref: *w.Old, Purges: repo.Purges}
		if w.Now != nil {
			c.Action, c.Left = kind+"."+moved, w.Now.Commit
		}
		made = remember(tx, c)
		if kind == "branch" {
			revisions.NoteLeft(tx, id, w.Old.Commit)
		}
	}
	// A squash also deletes the refs of some pull requests. They come back with the branch.
	for _, pull := range pulls {
		save(tx, noteKey(made.ID, pullNote).Str(pull.Name), savedRow{Ref: pull})
	}
	return nil
}

// RememberRelease stands in for SettleRefs after a release has moved a tag, which has checked the protections itself.
func RememberRelease(tx *catalog.Tx, user catalog.UserID, id catalog.RepoID, old revisions.Ref, to gitobj.Oid, back bool) {
	repo, _ := repos.ByID(tx.View, id)
	remember(tx, Change{User: user, Action: "tag.move", Repo: id, Ref: old, Left: to, Purges: repo.Purges, Back: back && tx.Has(catalog.UndosFollowTheirChange)})
}

// RememberClosedPull remembers the ref of a pull request that has given up its commits on being closed.
func RememberClosedPull(tx *catalog.Tx, user catalog.UserID, repo repos.Repo, ref revisions.Ref, had quotas.Proposal) {
	c := Change{User: user, Action: "pull.close", Repo: repo.ID, Ref: ref, Purges: repo.Purges}
	if tx.Has(catalog.ProposalsFollowTheirFiles) {
		c.Proposal = had
	}
	remember(tx, c)
}

// purgeOf finds the change that earlier steps of the same purge have made, or else makes one.
// A purge whose request is zero has only one step.
func purgeOf(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, request uint64) Change {
	// Only this many of the repository's newest changes are searched. If more than that came between two steps of a purge, the
	// purge goes on as a new change.
	const mostBetweenSteps = 16
	for _, id := range catalog.Newest(tx.View, changeIndex, 0, mostBetweenSteps, catalog.OfRepo(repo)) {
		if c, ok := OpenChange(tx.View, id); ok && request != 0 && c.Request == request && c.User == user && !closesPurge(tx, c) {
			return c
		}
	}
	return remember(tx, Change{User: user, Action: PurgeAction, Repo: repo, Request: request})
}

// closesPurge reports whether an undo under way keeps more files from joining the change, since it would miss them.
func closesPurge(tx *catalog.Tx, c Change) bool {
	job, busy := undoJobs.Get(tx.View, catalog.IDKey(c.Repo))
	return busy && (job.Change == c.ID || !tx.Has(catalog.PurgesIgnoreOtherUndos))
}

// RememberPurged adds the files that the running command has purged to the change for their purge.
func RememberPurged(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, request uint64) {
	rememberPurged(tx, user, repo, request, largefiles.JustPurged(tx))
}

func rememberPurged(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, request uint64, sums iter.Seq[catalog.SHA256]) {
	var c Change
	for sum := range sums {
		if c.ID == 0 {
			c = purgeOf(tx, user, repo, request)
		}
		c.Files++
		save(tx, noteKey(c.ID, purgeNote).Bytes(sum[:]), savedRow{File: sum})
	}
	if c.ID != 0 {
		changes.Put(tx, catalog.IDKey(c.ID), c)
	}
}

// RememberDropped adds the paths that a purge has deleted from a branch to the change for that purge. But if another
// purge has doomed or taken a file, as before a rerun, its paths join that one, so that one undo brings back both.
func RememberDropped(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, request uint64, branch string, dropped []trees.Change) {
	byPurge := map[doom]uint64{}
	changeOf := func(sum catalog.SHA256) uint64 {
		purge := doom{User: user, Request: request}
		switch {
		case !tx.Has(catalog.RerunsCompletePurges):
		case IsDoomed(tx.View, repo, sum):
			d, _ := doomed.Get(tx.View, files.Key(repo, sum))
			purge = doom{User: d.User, Request: d.Request}
		case !files.IsCommitted(tx.View, repo, sum):
			if id, _ := (FindUndo{repo, sum}).Run(tx.View); id != 0 {
				return id
			}
		}
		if byPurge[purge] == 0 {
			byPurge[purge] = purgeOf(tx, purge.User, repo, purge.Request).ID
		}
		return byPurge[purge]
	}
	byFile := map[catalog.SHA256]uint64{}
	for _, f := range dropped {
		if byFile[f.SHA256] == 0 {
			byFile[f.SHA256] = changeOf(f.SHA256)
		}
		notePaths(tx, byFile[f.SHA256], branch, f)
	}
}

// RememberDroppedLater is RememberDropped for a purge that is over. It does nothing if that can no longer be undone.
func RememberDroppedLater(tx *catalog.Tx, change uint64, branch string, dropped []trees.Change) {
	if _, open := OpenChange(tx.View, change); open {
		notePaths(tx, change, branch, dropped...)
	}
}

func notePaths(tx *catalog.Tx, change uint64, branch string, dropped ...trees.Change) {
	for _, f := range dropped {
		save(tx, noteKey(change, pathNote).Str(branch+"\x00"+f.Path), savedRow{File: f.SHA256, Branch: branch, Path: f.Path})
	}
}
