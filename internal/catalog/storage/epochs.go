package storage

import "granary/internal/catalog"

// A client remembers which bundles it has sent for as long as its casUrl stays the same,
// so that URL contains a dedup epoch. A user's epoch is the hub's plus a count of their own.
// Either can only rise, so a change to either gives the user a casUrl that they have never had.
var userEpochs = catalog.NewNamesTable[uint64](0x28).AddedIn(catalog.V2) // user

func init() {
	catalog.RegisterCommand(catalog.V1, "ForgetBundles", ForgetBundles{})
	catalog.RegisterCommand(catalog.V2, "NewUserEpoch", NewUserEpoch{})
	catalog.RegisterQuery(catalog.V2, "GetUserEpoch", GetUserEpoch{})
}

// GetUserEpoch reads the epoch of one user's casUrl. It may be cached by Versions.Names.
type GetUserEpoch struct{ User catalog.UserID }

// Run implements Query.
func (q GetUserEpoch) Run(v *catalog.View) (uint64, error) {
	own, _ := userEpochs.Get(v, catalog.IDKey(q.User))
	return v.Meta().DedupEpoch + own, nil
}

// NewUserEpoch makes one user's clients forget the bundles that they know, because one
// of them named a bundle that it cannot use, and will not send it again until it forgets.
type NewUserEpoch struct {
	User catalog.UserID
	Seen uint64 // the client's epoch; nothing changes if that one is already past
}

// Apply implements Command.
func (c NewUserEpoch) Apply(tx *catalog.Tx) (struct{}, error) {
	if own, _ := userEpochs.Get(tx.View, catalog.IDKey(c.User)); c.Seen >= tx.Meta().DedupEpoch+own {
		userEpochs.Put(tx, catalog.IDKey(c.User), own+1)
	}
	return struct{}{}, nil
}

// ForgetBundles raises the dedup epoch of all users. Gateways sent it in place of NewUserEpoch
// at version 1, so a log from then may have it.
type ForgetBundles struct {
	Epoch uint64 // the client's epoch; nothing changes if that one is already past
}

// Apply implements Command.
func (c ForgetBundles) Apply(tx *catalog.Tx) (struct{}, error) {
	if c.Epoch >= tx.Meta().DedupEpoch {
		NewDedupEpoch(tx)
	}
	return struct{}{}, nil
}

// NewDedupEpoch makes every client forget which bundles it has sent.
func NewDedupEpoch(tx *catalog.Tx) {
	tx.Meta().DedupEpoch++
	tx.NamesChanged()
}
