package catalog

// UserID names an account for ever. Zero is a caller with no token.
type UserID uint64

// RepoID names a repository for ever, whatever it is called.
type RepoID uint64

// Access is a role: what someone may do. Each includes those before it.
type Access uint8

// The roles.
const (
	NoAccess Access = iota
	Read            // download, discuss, open pull requests
	Write           // create repositories, commit, branch, tag, merge, squash, purge
	Admin           // delete, move, publish, manage members
)

var roleNames = []string{"none", "read", "write", "admin"}

func (r Access) String() string { return roleNames[min(r, Admin)] }

// Identity is all that access depends on. The zero value has no token.
type Identity struct {
	Account
	Orgs []Membership
}

func (v *View) identity(user UserID) Identity {
	a, _ := accounts.get(v, idKey(user))
	return Identity{a, v.related(memberships, user)}
}

// AccessIn is the role in a user's or an organisation's namespace.
func (i Identity) AccessIn(owner UserID) Access {
	if i.ID == owner && owner != 0 {
		return Admin
	}
	for _, m := range i.Orgs {
		if m.ID == owner {
			return m.Access
		}
	}
	return NoAccess
}

// AccessTo is the role in one repository. A writer administers the repositories
// they created. Whether a caller needs a token at all is the gateway's to check.
func (i Identity) AccessTo(repo Repo) Access {
	role := i.AccessIn(repo.Owner)
	switch {
	case role == Write && repo.Creator == i.ID:
		return Admin
	case !repo.Private:
		return max(role, Read)
	}
	return role
}

// RepoNotFound refuses a repository that is missing or hidden, without saying which.
const RepoNotFound Code = "RepoNotFound"

// ErrNoRepo is the refusal with that code.
var ErrNoRepo = refuse(RepoNotFound, "Repository not found")

// Require refuses unless the identity has the role in the repository.
func (i Identity) Require(repo Repo, need Access) error {
	switch role := i.AccessTo(repo); {
	case role == NoAccess:
		return ErrNoRepo
	case role < need:
		return refuse(Forbidden, "you need %s access to %s", need, repo.Name)
	}
	return nil
}

// open returns a repository in which the user has the role.
func (v *View) open(user UserID, id RepoID, need Access) (Repo, error) {
	repo, ok := repos.get(v, idKey(id))
	if !ok {
		return repo, ErrNoRepo
	}
	return repo, v.identity(user).Require(repo, need)
}

// canRead reports whether the repository exists and the user may read it.
func (v *View) canRead(user UserID, repo RepoID) bool {
	_, err := v.open(user, repo, Read)
	return err == nil
}

func init() { registerQuery(V1, "GetAccess", GetAccess{}) }

// GetAccess is User's role in Repo: NoAccess if it is gone. It may be cached by Versions.Names.
type GetAccess struct {
	User UserID
	Repo RepoID
}

// Run implements Query.
func (q GetAccess) Run(v *View) (Access, error) {
	if repo, ok := repos.get(v, idKey(q.Repo)); ok {
		return v.identity(q.User).AccessTo(repo), nil
	}
	return NoAccess, nil
}
