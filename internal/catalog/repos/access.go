package repos

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
)

// AccessOf is the role in one repository. A writer administers the repositories
// they created, and a scoped token has no role outside its scope, even in a public repository.
// Whether a caller needs a token at all is the gateway's to check.
func AccessOf(i accounts.Identity, repo Repo) accounts.Access {
	role, inScope := i.AccessTo(repo.Owner, repo.ID)
	switch {
	case role == accounts.Write && repo.Creator == i.HolderID():
		return accounts.Admin
	case !repo.Private && inScope:
		return max(role, accounts.Read)
	}
	return role
}

// RepoNotFound refuses a repository that is missing or hidden, without saying which.
const RepoNotFound catalog.Code = "RepoNotFound"

// ErrNoRepo is the refusal with that code.
var ErrNoRepo = catalog.Refuse(RepoNotFound, "Repository not found")

// Require refuses unless the identity has the role in the repository.
func Require(i accounts.Identity, repo Repo, need accounts.Access) error {
	switch role := AccessOf(i, repo); {
	case role == accounts.NoAccess:
		return ErrNoRepo
	case role < need:
		return catalog.Refuse(catalog.Forbidden, "you need %s access to %s", need, repo.Name)
	}
	return nil
}

// openRepo returns a repository in which the user has the role.
func openRepo(v *catalog.View, user catalog.UserID, id catalog.RepoID, need accounts.Access) (Repo, error) {
	repo, ok := ByID(v, id)
	if !ok {
		return repo, ErrNoRepo
	}
	return repo, Require(accounts.IdentityOf(v, user), repo, need)
}

func init() { catalog.RegisterQuery(catalog.V1, "GetAccess", GetAccess{}) }

// GetAccess is User's role in Repo: NoAccess if it is gone. It may be cached by Versions.Names.
type GetAccess struct {
	User catalog.UserID
	Repo catalog.RepoID
}

// Run implements Query.
func (q GetAccess) Run(v *catalog.View) (accounts.Access, error) {
	if repo, ok := ByID(v, q.Repo); ok {
		return AccessOf(accounts.IdentityOf(v, q.User), repo), nil
	}
	return accounts.NoAccess, nil
}
