package catalog

// A user's epoch is the hub's plus a count of their own. Either can only rise, so a
// change to either gives the user a casUrl that they have never had.
var userEpochs = newNamesTable[uint64](0x28).addedIn(V2) // user

func init() {
	registerCommand(V2, "NewUserEpoch", NewUserEpoch{})
	registerQuery(V2, "GetUserEpoch", GetUserEpoch{})
}

// GetUserEpoch reads the epoch of one user's casUrl. It may be cached by Versions.Names.
type GetUserEpoch struct{ User UserID }

// Run implements Query.
func (q GetUserEpoch) Run(v *View) (uint64, error) {
	own, _ := userEpochs.get(v, idKey(q.User))
	return v.Meta().Epoch + own, nil
}

// NewUserEpoch makes one user's clients forget the bundles that they know, because one
// of them named a bundle that it cannot use, and will not send it again until it forgets.
// It replaces ForgetBundles, which let any uploader do that to everyone.
type NewUserEpoch struct {
	User UserID
	Seen uint64 // the client's epoch; nothing changes if that one is already past
}

// Apply implements Command.
func (c NewUserEpoch) Apply(tx *Tx) (struct{}, error) {
	if own, _ := userEpochs.get(tx.View, idKey(c.User)); c.Seen >= tx.meta.Epoch+own {
		userEpochs.put(tx, idKey(c.User), own+1)
	}
	return struct{}{}, nil
}
