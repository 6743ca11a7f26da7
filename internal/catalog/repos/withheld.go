package repos

// A restored catalog cannot know what was made private after its backup. So the restore withholds everything: each
// public repository becomes private, and so does each account's default. Somebody who knows better then publishes them again.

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
	// Discussed is set when a discussion is added to or edited, which the repository's own row does not show.
	Discussed bool
}

func (r Repo) asRestored() asRestored {
	return asRestored{Name: r.Name, Commits: r.Commits, Discussions: r.Discussions, RefsChanged: r.RefsChanged}
}

// withheldRepos has the repositories that a restore made private, until their visibility is set again.
var withheldRepos = catalog.NewTable[asRestored](0xcf).AddedIn(catalog.V5) // repository

func init() {
	catalog.RegisterCommand(catalog.V5, "Withhold", Withhold{})
	catalog.RegisterCommand(catalog.V5, "Republish", Republish{})
}

// Withhold is one step of making every public repository private.
type Withhold struct{ From catalog.RepoID }

// Apply returns the From of the next step, or zero after the last.
func (c Withhold) Apply(tx *catalog.Tx) (catalog.RepoID, error) {
	for k, repo := range repoRows.Scan(tx.View, nil, catalog.IDKey(c.From)) {
		if tx.Spent() {
			return repo.ID, nil
		}
		if !repo.Private {
			withheldRepos.Put(tx, k, repo.asRestored())
			repo.Private = true
			Put(tx, repo)
		}
	}
	return 0, nil
}

// Audit implements catalog.Audited.
func (Withhold) Audit(tx *catalog.Tx, _ catalog.RepoID) {
	for _, w := range repoRows.Written(tx) {
		tx.Record(w.Now.Act(0, "repo.withhold", "private, because the hub was restored"))
	}
}

// NoteDiscussed keeps Republish from publishing what has just been written in a discussion, if the repository is withheld.
func NoteDiscussed(tx *catalog.Tx, id catalog.RepoID) {
	if was, withheld := withheldRepos.Get(tx.View, catalog.IDKey(id)); withheld {
		was.Discussed = true
		withheldRepos.Put(tx, catalog.IDKey(id), was)
	}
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
		tx.Record(w.Now.Act(c.By, "repo.republish", "public, as before the restore"))
	}
}
