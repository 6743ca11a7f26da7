package repos

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
)

// AccessOf is the role that an identity has in a repository. Writers are admins of the repositories that they created.
// A scoped token has no role outside its scope, even in a public repository. Whether a caller
// needs a token at all is for the gateway to check.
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

// OpenAs returns a model or a dataset, and refuses unless the user has the needed role in it. It refuses a bucket, so no
// command that is meant for commits, refs or discussions can run in one.
func OpenAs(v *catalog.View, user catalog.UserID, id catalog.RepoID, need accounts.Access) (Repo, error) {
	repo, err := OpenAnyAs(v, user, id, need)
	if err == nil && repo.Type == Bucket {
		err = repo.HasNoHistory()
	}
	return repo, err
}

// HasNoHistory is the refusal, for a bucket, of something that only models and datasets have.
func (r Repo) HasNoHistory() error {
	return catalog.Refuse(catalog.Invalid, "%s is a bucket, which has no commits, branches or tags", r.Name)
}

// OpenAnyAs is OpenAs for a repository of any type.
func OpenAnyAs(v *catalog.View, user catalog.UserID, id catalog.RepoID, need accounts.Access) (Repo, error) {
	repo, ok := ByID(v, id)
	if !ok {
		return repo, ErrNoRepo
	}
	return repo, Require(accounts.IdentityOf(v, user), repo, need)
}

// MayWrite reports whether the user is one of the repository's writers or admins.
func MayWrite(v *catalog.View, user catalog.UserID, repo Repo) bool {
	return AccessOf(accounts.IdentityOf(v, user), repo) >= accounts.Write
}

func init() { catalog.RegisterQuery(catalog.V1, "GetAccess", GetAccess{}) }

// GetAccess asks for User's role in Repo, which is NoAccess if the repository is gone. It may be cached by Versions.Names.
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
