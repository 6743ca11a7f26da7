package accounts

import "granary/internal/catalog"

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
type Identity struct {
	Account
	Orgs []Membership
}

// IdentityOf reads a user's account and roles.
func IdentityOf(v *catalog.View, user catalog.UserID) Identity {
	return Identity{ByID(v, user), membershipsIn(v, memberships, user)}
}

// AccessIn is the role in a user's or an organisation's namespace.
func (i Identity) AccessIn(owner catalog.UserID) Access {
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

// manages reports whether the identity may change an account's members and settings.
func (i Identity) manages(owner catalog.UserID) bool { return i.Operator || i.AccessIn(owner) == Admin }
