package repos

// A catalog that has lost commands cannot know what they made private. So a restore withholds everything: each public repository
// becomes private, and so does each account's default. Somebody who knows better then publishes them again.
// An accepted loss does the same, and counts as a restore in this file.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
)

// asRestored is what a withheld repository was like at the restore. Whatever has been added to it since was never public.
type asRestored struct {
	Name        string
	Commits     uint64
	Discussions int
	RefsChanged uint64
	// Used is set by what the repository's own row does not show: see NoteUsedInPrivate.
	Used bool
}

func (r Repo) asRestored() asRestored {
	return asRestored{Name: r.Name, Commits: r.Commits, Discussions: r.Discussions, RefsChanged: r.RefsChanged}
}

// withheldRepos has the repositories that a restore made private, until their visibility is set again.
var withheldRepos = catalog.NewTable[asRestored](0xcf).AddedIn(catalog.V5) // repository

// lastWithholding has one row: the number of the last command of the latest restore's Withhold.
var lastWithholding = catalog.NewTable[uint64](0xc7).AddedIn(catalog.V5)

func init() {
	catalog.RegisterQuery(catalog.V5, "MayBePublished", MayBePublished{})
	catalog.RegisterCommand(catalog.V5, "KeepPrivate", KeepPrivate{})
	catalog.RegisterCommand(catalog.V5, "Withhold", Withhold{})
	catalog.RegisterCommand(catalog.V5, "Republish", Republish{})
}

// Withholding returns the commands that withhold everything. No other command may come between the view and the last of them.
func Withholding(v *catalog.View) (steps []catalog.Command[struct{}]) {
	var from catalog.RepoID
	rows := 0
	for _, repo := range repoRows.Scan(v, nil, nil) {
		rows++
		if rows%accounts.WithheldInStep == 0 {
			steps, from = append(steps, Withhold{from, repo.ID}), repo.ID
		}
	}
	return append(append(steps, Withhold{From: from}), accounts.Withholding(v)...)
}

// Withhold makes the public repositories in a range private. If Before is zero, the range has no end.
type Withhold struct{ From, Before catalog.RepoID }

// Apply implements Command.
func (c Withhold) Apply(tx *catalog.Tx) (struct{}, error) {
	for k, repo := range repoRows.Scan(tx.View, nil, catalog.IDKey(c.From)) {
		if c.Before != 0 && repo.ID >= c.Before {
			break
		}
		if !repo.Private {
			withheldRepos.Put(tx, k, repo.asRestored())
			repo.Private = true
			Put(tx, repo)
		}
	}
	lastWithholding.Put(tx, nil, tx.Meta().LastCommand)
	ownersInDoubt.Put(tx, nil, struct{}{})
	return struct{}{}, nil
}

// RestoredSince reports whether the hub has been restored since a command. What was public then may have been made private later.
func RestoredSince(v *catalog.View, command uint64) bool {
	last, _ := lastWithholding.Get(v, nil)
	return last > command
}

// Audit implements catalog.Audited.
func (Withhold) Audit(tx *catalog.Tx, _ struct{}) {
	for _, w := range repoRows.Written(tx) {
		tx.Record(w.Now.Act(0, "repo.withhold", "private, because the hub has lost its latest changes"))
	}
}

// NoteUsedInPrivate keeps Republish from publishing a withheld repository, because somebody relies on its being private. They
// have written in a discussion, or asked for a private repository to upload to.
func NoteUsedInPrivate(tx *catalog.Tx, id catalog.RepoID) {
	if was, withheld := withheldRepos.Get(tx.View, catalog.IDKey(id)); withheld {
		was.Used = true
		withheldRepos.Put(tx, catalog.IDKey(id), was)
	}
}

// MayBePublished asks whether a repository is public, or Republish would make it so.
type MayBePublished struct{ Repo catalog.RepoID }

// Run implements Query.
func (q MayBePublished) Run(v *catalog.View) (bool, error) {
	repo, exists := repoRows.Get(v, catalog.IDKey(q.Repo))
	was, withheld := withheldRepos.Get(v, catalog.IDKey(q.Repo))
	return exists && !repo.Private || withheld && repo.asRestored() == was, nil
}

// KeepPrivate is NoteUsedInPrivate for a user who is about to upload.
type KeepPrivate struct {
	User catalog.UserID
	Repo catalog.RepoID
}

// Apply returns the repository, which may have been published already.
func (c KeepPrivate) Apply(tx *catalog.Tx) (Repo, error) {
	repo, err := OpenAnyAs(tx.View, c.User, c.Repo, accounts.Read)
	if err == nil {
		NoteUsedInPrivate(tx, c.Repo)
	}
	return repo, err
}

// release ends the withholding of a repository, and reports whether it was withheld.
func release(tx *catalog.Tx, id catalog.RepoID) bool {
	withheld := withheldRepos.Has(tx.View, catalog.IDKey(id))
	if withheld {
		withheldRepos.Delete(tx, catalog.IDKey(id))
	}
	return withheld
}

// Republish is one step of making public again what a restore withheld from Owner, or from everybody if that is empty. It is for
// operators, and for the admins of Owner. A repository that has changed since the restore is left to its own admins.
type Republish struct {
	By     catalog.UserID
	Owner  string
	From   catalog.RepoID
	DryRun bool
}

// Republished is what one step of Republish did. The lists have display names.
type Republished struct {
	Public, Changed []string
	Next            catalog.RepoID // the From of the next step, or zero after the last
}

// Apply implements Command.
func (c Republish) Apply(tx *catalog.Tx) (out Republished, _ error) {
	owner, err := accounts.ManagedOrAll(tx.View, c.By, c.Owner)
	if err != nil {
		return out, err
	}
	for k, was := range withheldRepos.Scan(tx.View, nil, catalog.IDKey(c.From)) {
		repo, _ := repoRows.Get(tx.View, k)
		switch {
		case tx.Spent():
			out.Next = repo.ID
			return out, nil
		case owner != 0 && repo.Owner != owner:
		case repo.asRestored() != was:
			out.Changed = append(out.Changed, repo.DisplayName())
		default:
			out.Public = append(out.Public, repo.DisplayName())
			if !c.DryRun {
				withheldRepos.Delete(tx, k)
				repo.Private = false
				Put(tx, repo)
			}
		}
	}
	return out, nil
}

// Audit implements catalog.Audited.
func (c Republish) Audit(tx *catalog.Tx, _ Republished) {
	for _, w := range repoRows.Written(tx) {
		tx.Record(w.Now.Act(c.By, "repo.republish", "public, as before the hub lost changes"))
	}
}
