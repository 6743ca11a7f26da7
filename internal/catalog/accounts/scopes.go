package accounts

import (
	"granary/internal/catalog"
)

// Scope is all that a scoped token gives access to, and only as far as its user's roles allow. It is made of ids, so
// it follows a repository through renames and moves, and never includes another that is later given the same name.
type Scope struct {
	Owners []catalog.UserID `cbor:",omitzero"` // whatever they own at the time
	Repos  []catalog.RepoID `cbor:",omitzero"`
}

// MaxScope is the most owners and repositories in one scope.
const MaxScope = 100

// A scoped token acts under a user id of its own, so that every check of access sees its scope. scopedID says which
// user and which scope such an id stands for. When the token ends, the scope is emptied but the row stays,
// since records of who did what may contain the id.
type scopedID struct {
	User  catalog.UserID
	Scope Scope
}

var scopedIDs = catalog.NewNamesTable[scopedID](0xc8).AddedIn(catalog.V2) // scoped id

func init() { scopedIDs.GrantsAccess(nil) }

// addScopedID makes the id under which a new token of the user will act.
func addScopedID(tx *catalog.Tx, user catalog.UserID, scope Scope) catalog.UserID {
	for {
		if id := user.WithScope(tx.NewID()); !scopedIDs.Has(tx.View, catalog.IDKey(id)) {
			scopedIDs.Put(tx, catalog.IDKey(id), scopedID{user, scope})
			return id
		}
	}
}

// Holder returns the id of the account that an id acts for. That is the id itself, unless it is a scoped token's.
func Holder(v *catalog.View, id catalog.UserID) catalog.UserID {
	if id.Scoped() {
		row, _ := scopedIDs.Get(v, catalog.IDKey(id))
		return row.User
	}
	return id
}
