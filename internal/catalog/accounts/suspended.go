package accounts

// A backup cannot say which tokens were revoked after it, which members were removed, or which users were disabled. So a restore
// suspends every person and service account: its tokens are refused, and it can neither sign in nor get another. An operator gets
// in with a new token that the cluster's key gives, ends again what had been ended, and then reinstates the accounts.

import (
	"granary/internal/catalog"
)

// suspensions has the last id that was issued before the restore. Tokens with a later one work.
var suspensions = catalog.NewNamesTable[uint64](0x4f).AddedIn(catalog.V8) // account

func init() {
	catalog.RegisterCommand(catalog.V8, "Suspend", Suspend{})
	catalog.RegisterCommand(catalog.V8, "Reinstate", Reinstate{})
}

// Suspended is the code of ErrSuspended.
const Suspended catalog.Code = "Suspended"

// ErrSuspended refuses a token or a sign-in of a suspended account.
var ErrSuspended = catalog.Refuse(Suspended, "the hub has been restored from a backup, and this account is suspended until an operator runs `granary reinstate`. "+
	"An operator gets a token for that with `granary admin-token`")

func isSuspended(v *catalog.View, t Token) bool {
	through, ok := suspensions.Get(v, catalog.IDKey(t.User))
	return ok && t.ID <= through
}

// checkMayGetToken lets a suspended account get a token only if it is an operator's and asks for itself. Without a token that works,
// only the holder of the cluster's key can ask that.
func checkMayGetToken(v *catalog.View, user Account, by catalog.UserID) error {
	if suspensions.Has(v, catalog.IDKey(user.ID)) && (!user.Operator || by != user.ID) {
		return ErrSuspended
	}
	return nil
}

// Suspend is one step of suspending every account. The first has a From of zero.
type Suspend struct{ From catalog.UserID }

// Apply returns the next step's From, or zero after the last.
func (c Suspend) Apply(tx *catalog.Tx) (next catalog.UserID, _ error) {
	seen := 0
	for k, a := range accountRows.Scan(tx.View, nil, catalog.IDKey(c.From)) {
		seen++
		if seen > WithheldInStep {
			return a.ID, nil
		} else if a.Kind != Organisation {
			suspensions.Put(tx, k, tx.Meta().LastID)
		}
	}
	return 0, nil
}

// Audit implements catalog.Audited.
func (c Suspend) Audit(tx *catalog.Tx, _ catalog.UserID) {
	if c.From == 0 {
		tx.Record(catalog.Act{Action: "hub.suspend", Detail: "every account, because the hub has lost its latest changes"})
	}
}

// Reinstate is one step of ending the suspension of User, or of everybody if that is empty. It is for operators.
type Reinstate struct {
	By     catalog.UserID
	User   string
	From   catalog.UserID // Reinstated.Next of the step before
	DryRun bool
}

// Reinstated lists the accounts of one step.
type Reinstated struct {
	Accounts []Standing
	Next     catalog.UserID // zero at the end
}

// Standing is the access that an account gets back.
type Standing struct {
	Name     string   `json:"name"`
	Operator bool     `json:"operator"`
	Disabled bool     `json:"disabled"`
	Tokens   int      `json:"tokens"`
	Roles    []string `json:"roles"` // such as "lab:write"
}

// Apply implements Command.
func (c Reinstate) Apply(tx *catalog.Tx) (out Reinstated, _ error) {
	if err := RequireOperator(tx.View, c.By); err != nil {
		return out, err
	}
	var only catalog.Key
	if c.User != "" {
		user, err := ByName(tx.View, c.User)
		if err != nil {
			return out, err
		}
		only = catalog.IDKey(user.ID)
	}
	for k := range suspensions.Scan(tx.View, only, catalog.IDKey(c.From)) {
		user := catalog.UserID(k.U64At(0))
		if len(out.Accounts) > 0 && (tx.Spent() || len(out.Accounts) == WithheldInStep) {
			out.Next = user
			break
		}
		out.Accounts = append(out.Accounts, standingOf(tx.View, user))
		if !c.DryRun {
			suspensions.Delete(tx, k)
		}
	}
	return out, nil
}

func standingOf(v *catalog.View, user catalog.UserID) Standing {
	i := IdentityOf(v, user)
	s := Standing{Name: i.Name, Operator: i.Operator, Disabled: i.Disabled, Roles: []string{}}
	for range userTokens.Scan(v, catalog.IDKey(user), nil) {
		s.Tokens++
	}
	for _, org := range i.Orgs {
		s.Roles = append(s.Roles, org.Name+":"+org.Access.String())
	}
	return s
}

// Audit implements catalog.Audited.
func (c Reinstate) Audit(tx *catalog.Tx, _ Reinstated) {
	for k := range suspensions.Written(tx) {
		a := ByID(tx.View, catalog.UserID(k.U64At(0)))
		tx.Record(catalog.Act{User: c.By, Action: "user.reinstate", Owner: a.ID, Detail: a.Name})
	}
}
