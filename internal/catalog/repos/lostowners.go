package repos

// A name is the upstream hub's if no account here has it. A catalog that has lost commands may have lost accounts too, and
// a stranger's files would then be served under their names. So nothing is mirrored until an operator has added them again.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/storage"
)

// ownersInDoubt has one row from a Withhold until ConfirmOwners.
var ownersInDoubt = catalog.NewNamesTable[struct{}](0x6d).AddedIn(catalog.V7)

func init() {
	catalog.RegisterQuery(catalog.V7, "MayLackOwners", MayLackOwners{})
	catalog.RegisterCommand(catalog.V7, "ConfirmOwners", ConfirmOwners{})
	catalog.OnReaching(catalog.LossesPauseMirrors, func(tx *catalog.Tx) {
		if storage.LossAwaitsOperator(tx.View) { // it may have been accepted in the middle of the upgrade
			ownersInDoubt.Put(tx, nil, struct{}{})
		}
	})
}

// MayLackOwners asks whether accounts may have been lost and not added again. It may be cached by Versions.Names.
type MayLackOwners struct{}

// Run implements Query.
func (MayLackOwners) Run(v *catalog.View) (bool, error) { return ownersInDoubt.Has(v, nil), nil }

// ConfirmOwners is an operator's word that every lost user and organisation has been added again.
type ConfirmOwners struct{ By catalog.UserID }

// Apply implements Command.
func (c ConfirmOwners) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	if err := accounts.RequireOperator(tx.View, c.By); err != nil {
		return none, err
	}
	ownersInDoubt.Delete(tx, nil)
	return none, nil
}

// Audit implements catalog.Audited.
func (c ConfirmOwners) Audit(tx *catalog.Tx, _ struct{}) {
	tx.Record(catalog.Act{User: c.By, Action: "hub.confirm-owners", Detail: "no account is missing, so other names are the upstream hub's"})
}
