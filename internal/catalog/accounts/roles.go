package accounts

import (
	"cmp"
	"slices"

	"granary/internal/catalog"
)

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

// Identity is an account with its roles in organisations. The zero Identity is a caller with no token.
// The identity of a scoped token has the token's scoped id as its ID, and is never an operator.
type Identity struct {
	Account
	Orgs []Membership

	ScopedUser catalog.UserID `cbor:",omitzero" since:"2"` // the account's id, if ID is scoped
	Scope      Scope          `cbor:",omitzero" since:"2"`
}

// IdentityOf reads a user's account and roles.
func IdentityOf(v *catalog.View, user catalog.UserID) Identity {
	if !user.Scoped() {
		return Identity{Account: ByID(v, user), Orgs: membershipsIn(v, memberships, user)}
	}
	row, _ := scopedIDs.Get(v, catalog.IDKey(user))
	i := IdentityOf(v, row.User)
	i.ID, i.Operator, i.ScopedUser, i.Scope = user, false, row.User, row.Scope
	return i
}

// HolderID is the id of the identity's account. It differs from ID only for a scoped token.
func (i Identity) HolderID() catalog.UserID { return cmp.Or(i.ScopedUser, i.ID) }

// AccessTo is the role that the identity has in a repository by being its owner, or a member of its owner. It returns
// NoAccess and false if the repository is outside a scoped token's scope. A repo of zero asks about the owner itself.
func (i Identity) AccessTo(owner catalog.UserID, repo catalog.RepoID) (_ Access, inScope bool) {
	if i.ID.Scoped() && !slices.Contains(i.Scope.Owners, owner) && !slices.Contains(i.Scope.Repos, repo) {
		return NoAccess, false
	}
	if i.HolderID() == owner && owner != 0 {
		return Admin, true
	}
	for _, m := range i.Orgs {
		if m.ID == owner {
			return m.Access, true
		}
	}
	return NoAccess, true
}

// AccessIn is the role in a user's or an organisation's namespace.
func (i Identity) AccessIn(owner catalog.UserID) Access {
	role, _ := i.AccessTo(owner, 0)
	return role
}

// OrgsInScope is Orgs without those that a scoped token must not learn of.
func (i Identity) OrgsInScope() []Membership {
	return slices.DeleteFunc(slices.Clone(i.Orgs), func(m Membership) bool { return i.AccessIn(m.ID) == NoAccess })
}

// SeesMembersOf reports whether the identity may know who is in an organisation.
func (i Identity) SeesMembersOf(org catalog.UserID) bool {
	return i.Operator || i.AccessIn(org) != NoAccess
}

// manages reports whether the identity may change an account's members and settings.
func (i Identity) manages(owner catalog.UserID) bool {
	return i.Operator || !i.ID.Scoped() && i.AccessIn(owner) == Admin
}
