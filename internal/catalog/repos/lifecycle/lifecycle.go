// Package lifecycle creates, moves, duplicates and deletes whole repositories, and erases them once they are gone for good.
// It also decides what happens to a name when a repository gives it up.
package lifecycle

import (
	"cmp"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
	"granary/internal/frozen"
)

func init() {
	catalog.RegisterCommand(catalog.V1, "CreateRepo", CreateRepo{})
	catalog.RegisterCommand(catalog.V1, "DeleteRepo", DeleteRepo{})
	catalog.RegisterCommand(catalog.V1, "MoveRepo", MoveRepo{})
}

// CreateRepo makes a repository with one commit on main.
type CreateRepo struct {
	User    catalog.UserID
	Type    repos.RepoType
	Name    string // owner/name
	Private bool
	// Attributes is the text of the commit's only file, .gitattributes. Without it, the commit is empty.
	Attributes string `cbor:",omitzero" since:"2"`
}

// Apply implements Command.
func (c CreateRepo) Apply(tx *catalog.Tx) (repos.Repo, error) {
	repo := repos.Repo{ID: catalog.RepoID(tx.NewID()), Type: c.Type, Creator: accounts.Holder(tx.View, c.User), Private: c.Private, Created: tx.Now, Refs: 1}
	if c.Type != repos.Model && c.Type != repos.Dataset {
		return repo, catalog.Refuse(catalog.Invalid, "unknown repository type %.20q", c.Type)
	}
	if err := repos.AssignName(tx.View, c.User, &repo, c.Name); err != nil {
		return repo, err
	}
	if err := c.commitFirst(tx, &repo); err != nil {
		return repo, err
	}
	publish(tx, repo)
	return repo, nil
}

func (c CreateRepo) commitFirst(tx *catalog.Tx, repo *repos.Repo) error {
	if c.Attributes == "" {
		committing.Append(tx, repo, c.User, refname.MainRef, revisions.EmptyCommit())
		return nil
	}
	attributes := trees.Change{Path: trees.AttributesPath, Kind: trees.Inline, Content: []byte(c.Attributes)}
	draft := committing.Draft{User: c.User, Ref: refname.MainRef, Next: revisions.EmptyCommit(), Changes: []trees.Change{attributes}, AddRules: true}
	_, err := draft.Write(tx, repo)
	return err
}

// Audit implements catalog.Audited.
func (c CreateRepo) Audit(tx *catalog.Tx, repo repos.Repo) {
	tx.Record(repo.Act(c.User, "repo.create", repos.Visibility(repo.Private)))
}

// DeleteRepo removes a repository at once. What it contained is given up in the background.
type DeleteRepo struct {
	User catalog.UserID
	Repo catalog.RepoID
}

// ChangesRepoNames implements catalog.RepoNamer.
func (DeleteRepo) ChangesRepoNames() {}

// Apply implements Command.
func (c DeleteRepo) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	repo, err := repos.OpenAnyAs(tx.View, c.User, c.Repo, accounts.Admin)
	if err = cmp.Or(err, policies.MayRemove(tx.View, c.User, repo)); err != nil {
		return none, err
	}
	for _, name := range append(repo.Former, repo.Name) {
		forgetName(tx, repo, name)
	}
	repos.Delete(tx, c.Repo)
	trash.RememberDeleted(tx, c.User, repo)
	return none, nil
}

// Audit implements catalog.Audited.
func (c DeleteRepo) Audit(tx *catalog.Tx, _ struct{}) {
	repo := repos.BeforeCommand(tx)
	detail := "main was at " + repo.Head.String()
	if repo.Type == repos.Bucket {
		detail = frozen.Sprintf("bytes %d", repo.Bytes)
	}
	tx.Record(repo.Act(c.User, "repo.delete", detail))
}

// MoveRepo renames a repository, perhaps to another owner.
type MoveRepo struct {
	User catalog.UserID
	Repo catalog.RepoID
	To   string
}

// ChangesRepoNames implements catalog.RepoNamer.
func (MoveRepo) ChangesRepoNames() {}

// Apply implements Command.
func (c MoveRepo) Apply(tx *catalog.Tx) (repos.Repo, error) {
	repo, err := repos.OpenAnyAs(tx.View, c.User, c.Repo, accounts.Admin)
	if err = cmp.Or(err, policies.MayRemove(tx.View, c.User, repo), refuseToMoveMirror(tx.View, repo)); err != nil {
		return repo, err
	}
	return move(tx, c.User, repo, c.To)
}

// maxFormerNames is how many of a repository's earlier names go on leading to it.
const maxFormerNames = 16

// move renames a repository, if the user may take the new name. The old name goes on leading to it.
func move(tx *catalog.Tx, user catalog.UserID, repo repos.Repo, to string) (repos.Repo, error) {
	former, owner := append(repo.Former, repo.Name), repo.Owner
	repos.NoteFreed(tx, repo, repo.Name)
	for _, name := range former {
		if holder, _ := repos.IDByName(tx.View, repo.Type, name); holder == repo.ID {
			revisions.NoteNameGivenUp(tx, repo, name)
		}
	}
	if err := repos.AssignName(tx.View, user, &repo, to); err != nil {
		return repo, err
	}
	if err := RefusePrivateName(tx.View, repo, "choose another name, or make it private for the move"); err != nil {
		return repo, err
	}
	if repo.Owner != owner {
		if err := quotas.CheckMove(tx.View, repo.ForQuota(), repo.Bytes); err != nil {
			return repo, err
		}
		repo.Creator = accounts.Holder(tx.View, user)
		repos.NoteRefsChanged(tx, &repo) // the new owner may protect other refs
		policies.KeepHistoryOnMove(tx, repo, owner)
	}
	repo.Former = slices.DeleteFunc(former, func(name string) bool { return frozen.EqualFold(name, repo.Name) })
	if len(repo.Former) > maxFormerNames {
		forgetName(tx, repo, repo.Former[0])
		repo.Former = repo.Former[1:]
	}
	publish(tx, repo)
	return repo, nil
}

// Audit implements catalog.Audited. A move to another owner also leaves an entry under the old name.
func (c MoveRepo) Audit(tx *catalog.Tx, repo repos.Repo) {
	old := repos.BeforeCommand(tx)
	if old.Owner != repo.Owner {
		left := old.Act(c.User, "repo.leave", "to "+repo.Name)
		left.Repo = 0 // it is for the admins of the old owner, who are no longer the repository's
		tx.Record(left)
	}
	tx.Record(repo.Act(c.User, "repo.move", "from "+old.Name))
}

// publish stores a repository's row, and makes its name lead to it. The name may have been a former name of another.
func publish(tx *catalog.Tx, repo repos.Repo) {
	repos.Put(tx, repo)
	if id, taken := repos.IDByName(tx.View, repo.Type, repo.Name); taken && id != repo.ID {
		freshness.NoteNameReassigned(tx, repo.Type, repo.Name)
		former, _ := repos.ByID(tx.View, id)
		revisions.NoteNameGivenUp(tx, former, repo.Name)
	}
	repos.BindName(tx, repo, repo.Name)
}

// forgetName frees a present or former name of the repository, unless another has taken it.
func forgetName(tx *catalog.Tx, repo repos.Repo, name string) {
	if id, _ := repos.IDByName(tx.View, repo.Type, name); id == repo.ID {
		repos.FreeName(tx, repo.Type, name)
		freshness.NoteNameReassigned(tx, repo.Type, name)
		repos.NoteFreed(tx, repo, name)
		revisions.NoteNameGivenUp(tx, repo, name)
	}
}

// Republish is publish for a repository whose deletion is being undone.
// It also gives back those of its former names that are still free, and that it may have.
func Republish(tx *catalog.Tx, repo *repos.Repo) {
	repo.Former = slices.DeleteFunc(repo.Former, func(name string) bool {
		if frozen.EqualFold(name, repo.Name) {
			return true
		}
		_, taken := repos.IDByName(tx.View, repo.Type, name)
		return taken || wouldPublish(tx.View, *repo, name)
	})
	for _, name := range repo.Former {
		repos.BindName(tx, *repo, name)
	}
	mirrors.NoteUndeleted(tx, repo.ID)
	publish(tx, *repo)
}
