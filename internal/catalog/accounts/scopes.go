package accounts

import (
	"granary/internal/catalog"
)

// Scope is all that a scoped token opens, as far as its user's roles allow. It holds ids, so it
// follows a repository through renames and moves, and never takes in another that gets the same name.
type Scope struct {
	Owners []catalog.UserID `cbor:",omitzero"` // whatever they own at the time
	Repos  []catalog.RepoID `cbor:",omitzero"`
}

// MaxScope is the most owners and repositories in one scope.
const MaxScope = 100

// scopedID says what a scoped token's id stands for. When the token ends the scope is emptied,
// and the row stays, since records of who did what may hold the id.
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

// Holder is the id of the account for which an id acts: itself, unless it is scoped.
func Holder(v *catalog.View, id catalog.UserID) catalog.UserID {
	if id.Scoped() {
		row, _ := scopedIDs.Get(v, catalog.IDKey(id))
		return row.User
	}
	return id
}
