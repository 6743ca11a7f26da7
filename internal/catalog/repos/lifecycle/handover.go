package lifecycle

import (
	"cmp"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/policies"
)

func init() { catalog.RegisterCommand(catalog.V2, "HandOver", HandOver{}) }

// HandOver moves a repository of a disabled user to another owner. It is for operators.
// If the new owner cannot use the repository's name, the user's name is put in front of it.
type HandOver struct {
	By       catalog.UserID
	Repo     catalog.RepoID
	From, To catalog.UserID
}

// ChangesRepoNames implements catalog.RepoNamer.
func (HandOver) ChangesRepoNames() {}

// CheckHandOver refuses unless one account's repositories may be handed to the other.
func CheckHandOver(from, to accounts.Account) error {
	switch {
	case !from.Disabled:
		return catalog.Refuse(catalog.Invalid, "only a disabled user's repositories can be handed over: run `granary user disable %s` first", from.Name)
	case to.Disabled:
		return catalog.Refuse(catalog.Invalid, "%s is disabled", to.Name)
	}
	return nil
}

// Apply implements Command.
func (c HandOver) Apply(tx *catalog.Tx) (repos.Repo, error) {
	from, to := accounts.ByID(tx.View, c.From), accounts.ByID(tx.View, c.To)
	if err := cmp.Or(accounts.RequireOperator(tx.View, c.By), CheckHandOver(from, to)); err != nil {
		return repos.Repo{}, err
	}
	repo, _ := repos.ByID(tx.View, c.Repo)
	if repo.Owner != from.ID {
		return repos.Repo{}, repos.ErrNoRepo
	}
	_, name, _ := strings.Cut(repo.Name, "/")
	other, err := repos.GetRepo{Type: repo.Type, Name: to.Name + "/" + name}.Run(tx.View)
	if err == nil && other.ID != repo.ID || wouldPublish(tx.View, repo, to.Name+"/"+name) {
		name = from.Name + "-" + name
	}
	policies.AdoptOwners(tx, repo)
	return move(tx, to.ID, repo, to.Name+"/"+name)
}

// Audit implements catalog.Audited.
func (c HandOver) Audit(tx *catalog.Tx, repo repos.Repo) { MoveRepo{User: c.By}.Audit(tx, repo) }
