package repos

import (
	"cmp"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
)

func init() { catalog.RegisterCommand(catalog.V2, "HandOver", HandOver{}) }

// HandOver is an operator's command. It moves a repository of a disabled user to another owner.
// If that owner has one of the same name, the user's name is put in front.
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
func (c HandOver) Apply(tx *catalog.Tx) (Repo, error) {
	from, to := accounts.ByID(tx.View, c.From), accounts.ByID(tx.View, c.To)
	if err := cmp.Or(accounts.RequireOperator(tx.View, c.By), CheckHandOver(from, to)); err != nil {
		return Repo{}, err
	}
	repo, _ := ByID(tx.View, c.Repo)
	if repo.Owner != from.ID {
		return Repo{}, ErrNoRepo
	}
	_, name, _ := strings.Cut(repo.Name, "/")
	if other, err := (GetRepo{repo.Type, to.Name + "/" + name}).Run(tx.View); err == nil && other.ID != repo.ID || wouldPublish(tx.View, repo, to.Name+"/"+name) {
		name = from.Name + "-" + name
	}
	keepSafeguards(tx, repo)
	return move(tx, to.ID, repo, to.Name+"/"+name)
}

// keepSafeguards makes the owner's protections and retention rule the repository's own. The operator cannot
// see them, and the new owner's rule could purge what they kept.
func keepSafeguards(tx *catalog.Tx, repo Repo) {
	rule, _ := RuleOf(tx.View, repo)
	rules.Put(tx, catalog.IDKey(repo.ID), rule)
	for _, p := range protectionsOf(tx.View, Repo{Owner: repo.Owner}) {
		p.Owner = 0
		protectionRows.Put(tx, catalog.IDKey(repo.ID).Str(p.Pattern), p)
	}
}

// Audit implements catalog.Audited.
func (c HandOver) Audit(tx *catalog.Tx, repo Repo) { MoveRepo{User: c.By}.Audit(tx, repo) }
