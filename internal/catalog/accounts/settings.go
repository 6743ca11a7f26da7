package accounts

import (
	"strconv"

	"granary/internal/catalog"
)

func init() {
	catalog.RegisterCommand(catalog.V2, "SetDisabled", SetDisabled{})
	catalog.RegisterCommand(catalog.V2, "SetOperator", SetOperator{})
	catalog.RegisterCommand(catalog.V2, "RestoreAdmin", RestoreAdmin{})
	catalog.RegisterCommand(catalog.V2, "SetPrivateByDefault", SetPrivateByDefault{})
}

// RequireOperator refuses unless the user is an operator.
func RequireOperator(v *catalog.View, by catalog.UserID) error {
	if !IdentityOf(v, by).Operator {
		return catalog.Refuse(catalog.Forbidden, "only an operator may do this")
	}
	return nil
}

// userFor finds a user or a service account that the operator `by` is about to change.
func userFor(v *catalog.View, by catalog.UserID, name string) (Account, error) {
	if err := RequireOperator(v, by); err != nil {
		return Account{}, err
	}
	a, err := ByName(v, name)
	if a.Kind == Organisation {
		err = catalog.Refuse(catalog.Invalid, "%s is an organisation", a.Name)
	}
	return a, err
}

// errOwnAccount refuses operators who would disable or demote themselves. That leaves the hub with at least one operator who
// can get in: whoever removes another has just used a token that works, and commands run one at a time.
var errOwnAccount = catalog.Refuse(catalog.Invalid, "you cannot do this to your own account, since that could lock out the last operator: ask another operator")

// putAccount stores an account only if it has changed, since a write makes gateways look everything up again.
func putAccount(tx *catalog.Tx, a Account) {
	if a != ByID(tx.View, a.ID) {
		accountRows.Put(tx, catalog.IDKey(a.ID), a)
	}
}

// SetDisabled disables or enables User. It is for operators. Disabling ends all the user's tokens, and with them every
// credential that was derived from one. Enabling brings none of them back. Roles and repositories stay as they are.
type SetDisabled struct {
	By       catalog.UserID
	User     string
	Disabled bool
}

// Apply implements Command.
func (c SetDisabled) Apply(tx *catalog.Tx) (Account, error) {
	a, err := userFor(tx.View, c.By, c.User)
	if err != nil {
		return a, err
	}
	a.Disabled = c.Disabled
	if c.Disabled {
		if a.ID == c.By {
			return a, errOwnAccount
		}
		for _, hash := range userTokens.Scan(tx.View, catalog.IDKey(a.ID), nil) {
			dropToken(tx, hash)
		}
		denyApprovals(tx, a.ID)
	}
	putAccount(tx, a)
	return a, nil
}

// Audit implements catalog.Audited.
func (c SetDisabled) Audit(tx *catalog.Tx, a Account) {
	action := "user.enable"
	if c.Disabled {
		action = "user.disable"
	}
	tx.Record(catalog.Act{User: c.By, Action: action, Owner: a.ID, Detail: a.Name})
}

// SetOperator makes User an operator, or stops them being one. It is for operators.
type SetOperator struct {
	By       catalog.UserID
	User     string
	Operator bool
}

// Apply implements Command.
func (c SetOperator) Apply(tx *catalog.Tx) (Account, error) {
	a, err := userFor(tx.View, c.By, c.User)
	if err != nil {
		return a, err
	}
	a.Operator = c.Operator
	if !c.Operator && a.ID == c.By {
		return a, errOwnAccount
	}
	putAccount(tx, a)
	return a, nil
}

// Audit implements catalog.Audited.
func (c SetOperator) Audit(tx *catalog.Tx, a Account) {
	action := "operator.remove"
	if c.Operator {
		action = "operator.add"
	}
	tx.Record(catalog.Act{User: c.By, Action: action, Owner: a.ID, Detail: a.Name})
}

// RestoreAdmin makes the account `admin` an enabled operator again, for whoever has the cluster's key.
type RestoreAdmin struct{}

// Apply implements Command.
func (RestoreAdmin) Apply(tx *catalog.Tx) (Account, error) {
	a, err := ByName(tx.View, "admin")
	if err == nil {
		a.Operator, a.Disabled = true, false
		putAccount(tx, a)
	}
	return a, err
}

// Audit implements catalog.Audited.
func (RestoreAdmin) Audit(tx *catalog.Tx, a Account) {
	tx.Record(catalog.Act{Action: "operator.add", Owner: a.ID, Detail: a.Name + ", enabled with the cluster's key"})
}

// SetPrivateByDefault sets Account.PrivateByDefault. It is for operators, and for the admins of Owner.
type SetPrivateByDefault struct {
	By      catalog.UserID
	Owner   string
	Private bool
}

// Apply implements Command.
func (c SetPrivateByDefault) Apply(tx *catalog.Tx) (Account, error) {
	a, err := managed(tx.View, c.By, c.Owner)
	if err != nil {
		return a, err
	}
	a.PrivateByDefault = c.Private
	putAccount(tx, a)
	withheldDefaults.Delete(tx, catalog.IDKey(a.ID))
	return a, nil
}

// managed finds an owner whose settings the user may change.
func managed(v *catalog.View, by catalog.UserID, owner string) (Account, error) {
	a, err := ByName(v, owner)
	if err == nil && !IdentityOf(v, by).manages(a.ID) {
		err = catalog.Refuse(catalog.Forbidden, "only an admin of %s may change its settings", a.Name)
	}
	return a, err
}

// Audit implements catalog.Audited.
func (c SetPrivateByDefault) Audit(tx *catalog.Tx, a Account) {
	tx.Record(catalog.Act{User: c.By, Action: "org.set", Owner: a.ID, Detail: a.Name + ": private by default is " + strconv.FormatBool(c.Private)})
}
