package catalog

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// AccountKind says what an account is. All kinds share one namespace.
type AccountKind string

// The kinds of account.
const (
	Person       AccountKind = "user"
	Service      AccountKind = "service" // a job's identity: it cannot issue tokens for itself
	Organisation AccountKind = "org"     // owns repositories and has members, but no tokens
)

// Account is a user, a service account or an organisation.
type Account struct {
	ID       UserID
	Name     string
	Kind     AccountKind
	Operator bool // may run the hub and manage accounts; it opens no private repository
	Created  time.Time
}

// Membership is a role in an organisation, seen from either side.
type Membership struct {
	ID     UserID // of the other side
	Name   string
	Access Access
}

var (
	accounts     = newNamesTable[Account](0x40) // id
	accountNames = newNamesTable[UserID](0x41)  // name in lower case
	memberships  = newNamesTable[Access](0x42)  // user, organisation
	members      = newNamesTable[Access](0x43)  // organisation, user
)

func init() {
	registerCommand(V1, "Found", Found{})
	registerCommand(V1, "AddAccount", AddAccount{})
	registerCommand(V1, "SetMember", SetMember{})
	registerQuery(V1, "GetAccount", GetAccount{})
	registerQuery(V1, "ListAccounts", ListAccounts{})
}

func idKey[ID ~uint64](id ID) key { return key{}.u64(uint64(id)) }

var namePattern = regexp.MustCompile(`^\w([\w.-]{0,94}\w)?$`)

// checkName applies the stock client's rule for each half of a repository id.
func checkName(name string) error {
	if !namePattern.MatchString(name) || strings.Contains(name, "--") || strings.Contains(name, "..") || strings.HasSuffix(strings.ToLower(name), ".git") {
		return refuse(Invalid, "%.100q is not a valid name: use 1 to 96 letters, digits, '_', '-' and '.', "+
			"with no '-' or '.' at either end, no '--' or '..', and no '.git' at the end", name)
	}
	return nil
}

// reservedNames start the gateway's own URLs.
var reservedNames = []string{
	"api", "assets", "cas", "datasets", "healthz", "kernels", "lfs", "login", "logout", "metrics", "models", "new",
	"oauth", "readyz", "search", "settings", "spaces", "static", "status", "v1", "v2", "xet",
}

func (v *View) account(name string) (Account, error) {
	id, ok := accountNames.get(v, key(strings.ToLower(name)))
	if !ok {
		return Account{}, refuse(NotFound, "there is no user or organisation named %.100q", name)
	}
	a, _ := accounts.get(v, idKey(id))
	return a, nil
}

func (tx *Tx) addAccount(name string, kind AccountKind, operator bool) (Account, error) {
	lower := strings.ToLower(name)
	if err := checkName(name); err != nil {
		return Account{}, err
	}
	if slices.Contains(reservedNames, lower) {
		return Account{}, refuse(Invalid, "the name %q is reserved", name)
	}
	if accountNames.has(tx.View, key(lower)) {
		return Account{}, refuse(Exists, "the name %q is taken", name)
	}
	a := Account{UserID(tx.newID()), name, kind, operator, tx.Now}
	accounts.put(tx, idKey(a.ID), a)
	accountNames.put(tx, key(lower), a.ID)
	return a, nil
}

// Found makes the operator `admin` with one token, if no account exists yet.
type Found struct{ Token TokenHash }

// Apply reports whether it did.
func (c Found) Apply(tx *Tx) (bool, error) {
	for range accounts.scan(tx.View, nil, nil) {
		return false, nil
	}
	admin, err := tx.addAccount("admin", Person, true)
	if err != nil {
		return false, err
	}
	_, err = tx.addToken(c.Token, Token{User: admin.ID, Name: "founding"})
	return true, err
}

// AddAccount is an operator's command. By becomes a new organisation's first admin.
type AddAccount struct {
	By       UserID
	Name     string
	Kind     AccountKind
	Operator bool
}

// Apply implements Command.
func (c AddAccount) Apply(tx *Tx) (Account, error) {
	if !tx.identity(c.By).Operator {
		return Account{}, refuse(Forbidden, "only an operator may add accounts")
	}
	if c.Kind != Person && c.Kind != Service && (c.Kind != Organisation || c.Operator) {
		return Account{}, refuse(Invalid, "cannot make an account of kind %.20q with these settings", c.Kind)
	}
	a, err := tx.addAccount(c.Name, c.Kind, c.Operator)
	if err == nil && c.Kind == Organisation {
		tx.setRole(a.ID, c.By, Admin)
	}
	return a, err
}

// maxMemberships bounds the work of identifying a caller.
const maxMemberships = 1000

// SetMember gives User a role in Org, or removes them with NoAccess. By must be
// an operator or one of the organisation's admins.
type SetMember struct {
	By        UserID
	Org, User string
	Access    Access
}

// Apply implements Command.
func (c SetMember) Apply(tx *Tx) (none struct{}, _ error) {
	org, err := tx.account(c.Org)
	if err != nil {
		return none, err
	}
	user, err := tx.account(c.User)
	if err != nil {
		return none, err
	}
	switch by := tx.identity(c.By); {
	case !by.Operator && by.AccessIn(org.ID) != Admin:
		return none, refuse(Forbidden, "only an admin of %s may change its members", org.Name)
	case org.Kind != Organisation:
		return none, refuse(Invalid, "%s is not an organisation", org.Name)
	case user.Kind == Organisation:
		return none, refuse(Invalid, "%s is an organisation and cannot be a member of one", user.Name)
	case c.Access > Admin:
		return none, refuse(Invalid, "unknown role")
	}
	tx.setRole(org.ID, user.ID, c.Access)
	if len(tx.identity(user.ID).Orgs) > maxMemberships {
		return none, refuse(Invalid, "a user can be in at most %d organisations", maxMemberships)
	}
	return none, nil
}

func (tx *Tx) setRole(org, user UserID, role Access) {
	byUser, byOrg := idKey(user).u64(uint64(org)), idKey(org).u64(uint64(user))
	if role == NoAccess {
		memberships.delete(tx, byUser)
		members.delete(tx, byOrg)
		return
	}
	memberships.put(tx, byUser, role)
	members.put(tx, byOrg, role)
}

func (v *View) related(t table[Access], id UserID) (out []Membership) {
	for k, role := range t.scan(v, idKey(id), nil) {
		other, _ := accounts.get(v, k[8:])
		out = append(out, Membership{other.ID, other.Name, role})
	}
	return out
}

// GetAccount looks a name up. It may be cached by Versions.Names.
type GetAccount struct{ Name string }

// Profile is an account with its organisations or its members.
type Profile struct {
	Account
	Orgs, Members []Membership
}

// Run implements Query.
func (q GetAccount) Run(v *View) (Profile, error) {
	a, err := v.account(q.Name)
	return Profile{a, v.related(memberships, a.ID), v.related(members, a.ID)}, err
}

// MaxAccountPage is the most that ListAccounts returns.
const MaxAccountPage = 10_000

// ListAccounts lists accounts by name, starting after the given one.
type ListAccounts struct{ After string }

// Run implements Query.
func (q ListAccounts) Run(v *View) (out []Account, _ error) {
	for _, id := range accountNames.scan(v, nil, key(strings.ToLower(q.After)+"\x00")) {
		a, _ := accounts.get(v, idKey(id))
		if out = append(out, a); len(out) == MaxAccountPage {
			break
		}
	}
	return out, nil
}
