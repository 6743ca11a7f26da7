// Package accounts is the part of the catalog that says who a caller is: users,
// organisations and their members, access tokens and their scopes, device logins,
// and the logins and groups of an OpenID Connect provider.
//
// The catalog keeps only a hash of each token. Accounts are never deleted, and
// their ids are never reused.
package accounts

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/frozen"
)

// AccountKind says what an account is. All kinds share one namespace.
type AccountKind string

// The kinds of account.
const (
	Person       AccountKind = "user"
	Service      AccountKind = "service" // an automated job's account, which cannot issue tokens for itself
	Organisation AccountKind = "org"     // owns repositories and has members, but no tokens
)

// Account is a user, a service account or an organisation.
type Account struct {
	ID       catalog.UserID
	Name     string
	Kind     AccountKind
	Operator bool // an operator runs the hub and manages accounts, but gains no access to private repositories
	Created  time.Time
	// Disabled means that the account has no tokens, and can be given none.
	Disabled bool `cbor:",omitzero" since:"2"`
	// PrivateByDefault makes new repositories under the account private, unless their creator says otherwise.
	PrivateByDefault bool `cbor:",omitzero" since:"2"`
}

// Membership is a role in an organisation. It appears both in the user's list of organisations and in the
// organisation's list of members.
type Membership struct {
	ID     catalog.UserID // the organisation's in a user's list, and the member's in an organisation's
	Name   string
	Access Access
}

var (
	accountRows  = catalog.NewNamesTable[Account](0x40)        // id
	accountNames = catalog.NewNamesTable[catalog.UserID](0x41) // name in lower case
	memberships  = catalog.NewNamesTable[Access](0x42)         // user, organisation
	members      = catalog.NewNamesTable[Access](0x43)         // organisation, user
)

func init() {
	accountRows.GrantsAccess(nil)
	memberships.GrantsAccess(nil)
	catalog.RegisterCommand(catalog.V1, "Found", Found{})
	catalog.RegisterCommand(catalog.V1, "AddAccount", AddAccount{})
	catalog.RegisterCommand(catalog.V1, "SetMember", SetMember{})
	catalog.RegisterQuery(catalog.V1, "GetAccount", GetAccount{})
	catalog.RegisterQuery(catalog.V1, "ListAccounts", ListAccounts{})
}

var namePattern = regexp.MustCompile(`^\w([\w.-]{0,94}\w)?$`)

// CheckName refuses a name that the stock client would not accept as either half of owner/name.
func CheckName(name string) error {
	if !namePattern.MatchString(name) || strings.Contains(name, "--") || strings.Contains(name, "..") || strings.HasSuffix(frozen.ToLower(name), ".git") {
		return catalog.Refuse(catalog.Invalid, "%.100q is not a valid name: use 1 to 96 letters, digits, '_', '-' and '.', "+
			"with no '-' or '.' at either end, no '--' or '..', and no '.git' at the end", name)
	}
	return nil
}

// reservedNames cannot be accounts' names, because the gateway's own URLs start with them.
var reservedNames = []string{
	"api", "assets", "cas", "datasets", "healthz", "kernels", "lfs", "login", "logout", "metrics", "models", "new",
	"oauth", "readyz", "search", "settings", "spaces", "static", "status", "v1", "v2", "xet",
}

// clientWords cannot be either, because huggingface_hub or the JavaScript client would read
// them as a type of repository, a page or a host, and not as an owner.
var clientWords = []string{
	"bucket", "buckets", "collections", "dataset", "docs", "hf.co", "hub-ci.huggingface.co", "huggingface.co", "kernel", "model", "papers", "space",
}

// Me cannot be either, because the client calls the caller so in the URLs of buckets.
const Me = "me"

// IsReserved reports whether a URL that starts with the name is about something other than an owner.
func IsReserved(name string) bool {
	lower := frozen.ToLower(name)
	return slices.Contains(reservedNames, lower) || slices.Contains(clientWords, lower) || lower == Me
}

// ByName finds an account by its name in any case, or refuses with NotFound.
func ByName(v *catalog.View, name string) (Account, error) {
	id, ok := accountNames.Get(v, catalog.Key(frozen.ToLower(name)))
	if !ok {
		return Account{}, catalog.Refuse(catalog.NotFound, "there is no user or organisation named %.100q", name)
	}
	return ByID(v, id), nil
}

// ByID finds an account, or returns the zero Account. For a scoped token's id it returns the account of the token's user.
func ByID(v *catalog.View, id catalog.UserID) Account {
	a, _ := accountRows.Get(v, catalog.IDKey(Holder(v, id)))
	return a
}

func addAccount(tx *catalog.Tx, name string, kind AccountKind, operator bool) (Account, error) {
	lower := frozen.ToLower(name)
	if err := CheckName(name); err != nil {
		return Account{}, err
	}
	if slices.Contains(reservedNames, lower) || slices.Contains(clientWords, lower) && tx.Has(catalog.UnusableNamesAreRefused) ||
		lower == Me && tx.Has(catalog.BucketsExist) {
		return Account{}, catalog.Refuse(catalog.Invalid, "the name %q is reserved", name)
	}
	if accountNames.Has(tx.View, catalog.Key(lower)) {
		return Account{}, catalog.Refuse(catalog.Exists, "the name %q is taken", name)
	}
	a := Account{ID: catalog.UserID(tx.NewID()), Name: name, Kind: kind, Operator: operator, Created: tx.Now}
	accountRows.Put(tx, catalog.IDKey(a.ID), a)
	accountNames.Put(tx, catalog.Key(lower), a.ID)
	return a, nil
}

// Found founds the hub: it makes the operator `admin` with one token, if no account exists yet.
type Found struct{ Token TokenHash }

// Apply reports whether it made the operator.
func (c Found) Apply(tx *catalog.Tx) (bool, error) {
	if _, founded := accountRows.First(tx.View, nil); founded {
		return false, nil
	}
	admin, err := addAccount(tx, "admin", Person, true)
	if err != nil {
		return false, err
	}
	_, err = addToken(tx, c.Token, Token{User: admin.ID, Name: "founding"})
	return true, err
}

// AddAccount adds a user, a service account or an organisation. By must be an operator, and becomes a new organisation's first admin.
type AddAccount struct {
	By       catalog.UserID
	Name     string
	Kind     AccountKind
	Operator bool
}

// Apply implements Command.
func (c AddAccount) Apply(tx *catalog.Tx) (Account, error) {
	if !IdentityOf(tx.View, c.By).Operator {
		return Account{}, catalog.Refuse(catalog.Forbidden, "only an operator may add accounts")
	}
	if c.Kind != Person && c.Kind != Service && (c.Kind != Organisation || c.Operator) {
		return Account{}, catalog.Refuse(catalog.Invalid, "cannot make an account of kind %.20q with these settings", c.Kind)
	}
	a, err := addAccount(tx, c.Name, c.Kind, c.Operator)
	if err == nil && c.Kind == Organisation {
		setRole(tx, a.ID, c.By, Admin)
	}
	return a, err
}

// maxMemberships is the most organisations that one user can be in. It bounds the work of identifying a caller.
const maxMemberships = 1000

// SetMember gives User a role in Org, or removes them with NoAccess. By must be
// an operator or one of the organisation's admins.
type SetMember struct {
	By        catalog.UserID
	Org, User string
	Access    Access
	// Was, if set, is the role that the sender believes User to have: NoAccess for someone who is being added.
	Was *Access `cbor:",omitzero" since:"3"`
}

// Apply implements Command.
func (c SetMember) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	org, err := ByName(tx.View, c.Org)
	if err != nil {
		return none, err
	}
	user, err := ByName(tx.View, c.User)
	if err != nil {
		return none, err
	}
	switch {
	case !IdentityOf(tx.View, c.By).manages(org.ID):
		return none, catalog.Refuse(catalog.Forbidden, "only an admin of %s may change its members", org.Name)
	case org.Kind != Organisation:
		return none, catalog.Refuse(catalog.Invalid, "%s is not an organisation", org.Name)
	case user.Kind == Organisation:
		return none, catalog.Refuse(catalog.Invalid, "%s is an organisation and cannot be a member of one", user.Name)
	case c.Access > Admin:
		return none, catalog.Refuse(catalog.Invalid, "unknown role")
	}
	if err := c.checkPresentRole(tx.View, org, user); err != nil {
		return none, err
	}
	if tx.Has(catalog.AddingAMemberKeepsTheirRole) && c.isDone(tx.View, org, user) {
		return none, nil
	}
	if tx.Has(catalog.OrganisationsKeepAnAdmin) && c.By == user.ID && !user.Operator && c.Access != Admin && !hasOtherAdmin(tx.View, org.ID, user.ID) {
		return none, catalog.Refuse(catalog.Invalid, "you are the last admin of %s: make somebody else an admin first", org.Name)
	}
	setRole(tx, org.ID, user.ID, c.Access)
	if k := memberKey(org.ID, user.ID); groupMembers.Has(tx.View, k) {
		groupMembers.Delete(tx, k) // the role is now one that was set by hand
	}
	return none, checkMemberships(tx.View, user.ID)
}

// checkPresentRole refuses a change if the user's role is not what the sender believed, or if the sender would set their own
// role by hand while it comes from their groups, which would keep it from ever lapsing. An operator may do the latter. A
// removal is never refused.
func (c SetMember) checkPresentRole(v *catalog.View, org, user Account) error {
	if !v.Has(catalog.RoleChangesAreChecked) || c.Access == NoAccess {
		return nil
	}
	k := memberKey(org.ID, user.ID)
	role, _ := members.Get(v, k)
	switch {
	case c.By == user.ID && !user.Operator && groupMembers.Has(v, k): // a role that is set by hand never lapses
		return catalog.Refuse(catalog.Forbidden, "your role in %s comes from your groups, so only another admin may set it by hand", org.Name)
	case c.Was == nil || *c.Was == role || c.Access == role:
		return nil
	case role == NoAccess:
		return catalog.Refuse(catalog.Exists, "%s is no longer a member of %s, so nothing was changed", user.Name, org.Name)
	}
	return catalog.Refuse(catalog.Exists, "%s has the role %s in %s, so nothing was changed", user.Name, role, org.Name)
}

// isDone reports whether the user has the role already, although the sender believed otherwise. That sender has not asked
// to change the present role, so one that comes from a group must stay so.
func (c SetMember) isDone(v *catalog.View, org, user Account) bool {
	role, _ := members.Get(v, memberKey(org.ID, user.ID))
	return c.Was != nil && *c.Was != role && c.Access == role
}

// hasOtherAdmin reports whether the organisation has an admin besides the user, whose account is not disabled.
func hasOtherAdmin(v *catalog.View, org, user catalog.UserID) bool {
	for k, role := range members.Scan(v, catalog.IDKey(org), nil) {
		if other := catalog.UserID(k.U64At(8)); role == Admin && other != user && !ByID(v, other).Disabled {
			return true
		}
	}
	return false
}

func checkMemberships(v *catalog.View, user catalog.UserID) error {
	if len(IdentityOf(v, user).Orgs) > maxMemberships {
		return catalog.Refuse(catalog.Invalid, "a user can be in at most %d organisations", maxMemberships)
	}
	return nil
}

func setRole(tx *catalog.Tx, org, user catalog.UserID, role Access) {
	byUser, byOrg := catalog.IDKey(user).U64(uint64(org)), memberKey(org, user)
	if role == NoAccess {
		memberships.Delete(tx, byUser)
		members.Delete(tx, byOrg)
		return
	}
	memberships.Put(tx, byUser, role)
	members.Put(tx, byOrg, role)
}

func membershipsIn(v *catalog.View, t catalog.Table[Access], id catalog.UserID) (out []Membership) {
	for k, role := range t.Scan(v, catalog.IDKey(id), nil) {
		other, _ := accountRows.Get(v, k[8:])
		out = append(out, Membership{other.ID, other.Name, role})
	}
	return out
}

// GetAccount finds an account by its name. It may be cached by Versions.Names.
type GetAccount struct{ Name string }

// Profile is an account with its organisations or its members.
type Profile struct {
	Account
	Orgs, Members []Membership
}

// Run implements Query.
func (q GetAccount) Run(v *catalog.View) (Profile, error) {
	a, err := ByName(v, q.Name)
	return Profile{a, membershipsIn(v, memberships, a.ID), membershipsIn(v, members, a.ID)}, err
}

// MaxAccountPage is the most that ListAccounts returns.
const MaxAccountPage = 10_000

// ListAccounts lists accounts by name, starting after the given one.
type ListAccounts struct{ After string }

// Run implements Query.
func (q ListAccounts) Run(v *catalog.View) (out []Account, _ error) {
	for _, id := range accountNames.Scan(v, nil, catalog.Key(frozen.ToLower(q.After)+"\x00")) {
		if out = append(out, ByID(v, id)); len(out) == MaxAccountPage {
			break
		}
	}
	return out, nil
}
