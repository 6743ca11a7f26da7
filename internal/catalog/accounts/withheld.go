package accounts

// A restore loses the private repositories that were created after its backup, and a job that uploads to one
// creates it anew. So the restore makes new repositories private by default, for every account. So does an accepted loss.

import (
	"granary/internal/catalog"
)

// withheldDefaults has the accounts whose default a restore made private, until it is set again.
var withheldDefaults = catalog.NewTable[struct{}](0xcd).AddedIn(catalog.V5) // account

func init() {
	catalog.RegisterCommand(catalog.V5, "WithholdDefaults", WithholdDefaults{})
	catalog.RegisterCommand(catalog.V5, "ReleaseDefaults", ReleaseDefaults{})
}

// WithheldInStep is how many accounts or repositories one command of a withholding looks at.
const WithheldInStep = 256

// Withholding returns the commands that make every account private by default.
func Withholding(v *catalog.View) (steps []catalog.Command[struct{}]) {
	var from catalog.UserID
	rows := 0
	for _, a := range accountRows.Scan(v, nil, nil) {
		rows++
		if rows%WithheldInStep == 0 {
			steps, from = append(steps, WithholdDefaults{from, a.ID}), a.ID
		}
	}
	return append(steps, WithholdDefaults{From: from})
}

// WithholdDefaults makes the accounts in a range private by default. If Before is zero, the range has no end.
type WithholdDefaults struct{ From, Before catalog.UserID }

// Apply implements Command.
func (c WithholdDefaults) Apply(tx *catalog.Tx) (struct{}, error) {
	for k, a := range accountRows.Scan(tx.View, nil, catalog.IDKey(c.From)) {
		if c.Before != 0 && a.ID >= c.Before {
			break
		}
		if !a.PrivateByDefault {
			withheldDefaults.Put(tx, k, struct{}{})
			a.PrivateByDefault = true
			accountRows.Put(tx, k, a)
		}
	}
	return struct{}{}, nil
}

// Audit implements catalog.Audited.
func (WithholdDefaults) Audit(tx *catalog.Tx, _ struct{}) { auditDefaults(tx, 0) }

// ManagedOrAll finds an owner whose settings the user may change. An empty name means every
// owner, which is for operators, and gives the id zero.
func ManagedOrAll(v *catalog.View, by catalog.UserID, owner string) (catalog.UserID, error) {
	if owner == "" {
		return 0, RequireOperator(v, by)
	}
	a, err := managed(v, by, owner)
	return a.ID, err
}

// ReleaseDefaults is one step of undoing WithholdDefaults for Owner, or for everybody if that is empty.
type ReleaseDefaults struct {
	By    catalog.UserID
	Owner string
}

// Apply reports whether this was the last step.
func (c ReleaseDefaults) Apply(tx *catalog.Tx) (done bool, _ error) {
	owner, err := ManagedOrAll(tx.View, c.By, c.Owner)
	if err != nil {
		return false, err
	}
	var only catalog.Key
	if owner != 0 {
		only = catalog.IDKey(owner)
	}
	for k := range withheldDefaults.Scan(tx.View, only, nil) {
		if tx.Spent() {
			return false, nil
		}
		a, _ := accountRows.Get(tx.View, k)
		a.PrivateByDefault = false
		accountRows.Put(tx, k, a)
		withheldDefaults.Delete(tx, k)
	}
	return true, nil
}

// Audit implements catalog.Audited.
func (c ReleaseDefaults) Audit(tx *catalog.Tx, _ bool) { auditDefaults(tx, c.By) }

func auditDefaults(tx *catalog.Tx, by catalog.UserID) {
	for _, w := range accountRows.Written(tx) {
		SetPrivateByDefault{By: by}.Audit(tx, *w.Now)
	}
}
