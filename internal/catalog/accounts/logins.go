package accounts

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"reflect"
	"time"

	"granary/internal/catalog"
	"granary/internal/frozen"
)

// Login identifies a person at an OpenID Connect provider. An account is found only by these two fields,
// and never by a name or an address that the provider gives, since those can be chosen, changed and reused.
type Login struct{ Issuer, Subject string }

func (l Login) key() catalog.Key {
	sum := sha256.Sum256(fmt.Appendf(nil, "%+q%+q", l.Issuer, l.Subject)) // unlike %+q, plain %q depends on Go's Unicode tables
	return sum[:]
}

var (
	loginUsers = catalog.NewTable[catalog.UserID](0xc9).AddedIn(catalog.V2) // Login.key
	userLogins = catalog.NewTable[Login](0xca).AddedIn(catalog.V2)          // user
	// signInCommands has the number of the command by which each user last signed in.
	signInCommands = catalog.NewTable[uint64](0xce).AddedIn(catalog.SignInsAreOrdered) // user
)

func init() {
	catalog.RegisterCommand(catalog.V2, "SignIn", SignIn{})
	catalog.RegisterCommand(catalog.V2, "SetLogin", SetLogin{})
}

// mayLink reports whether the token may link an account. A link gives access for good, and so would outlive a token that expires.
func (t Token) mayLink() bool { return !t.ReadOnly && t.Expires.IsZero() }

var errBriefLink = catalog.Refuse(catalog.Forbidden, "a link lasts, so it takes a token that can write and never expires")

// link makes a login sign in as the user. Each user can have one login, and each login one user.
func link(tx *catalog.Tx, user Account, l Login) error {
	switch {
	case l.Issuer == "" || l.Subject == "" || len(l.Issuer)+len(l.Subject) > 1000:
		return catalog.Refuse(catalog.Invalid, "an issuer and a subject are needed, of at most 1,000 bytes together")
	case user.Kind != Person:
		return catalog.Refuse(catalog.Invalid, "%s is not a person's account", user.Name)
	case loginUsers.Has(tx.View, l.key()):
		return catalog.Refuse(catalog.Exists, "that person at the provider is linked to an account already")
	case userLogins.Has(tx.View, catalog.IDKey(user.ID)):
		return catalog.Refuse(catalog.Exists, "%s is linked already. An operator can run: granary user unlink %[1]s", user.Name)
	}
	loginUsers.Put(tx, l.key(), user.ID)
	userLogins.Put(tx, catalog.IDKey(user.ID), l)
	return nil
}

// SignIn starts a browser's session for a person whom the provider has just vouched for, and
// gives them the roles of their groups. It adds their account if one of those groups has a role.
type SignIn struct {
	Login  Login
	Groups []string
	Name   string // for a new account
	// LinkTo, if set, is an existing account that Login is to be linked to. The browser has signed in to it with a token.
	LinkTo catalog.UserID
	Hash   TokenHash
	// The session lasts for Lifetime. Any tokens that it creates expire no later than TokenLife from now.
	Lifetime, TokenLife time.Duration

	// A gateway sends Proof. The leader takes it out, and fills in Checked, Login, Groups, Name and the lifetimes.
	Proof   Proof        `cbor:",omitzero" since:"3"`
	Checked CheckedProof `cbor:",omitzero" since:"3"`

	// Began, if set, is the number of the latest command when the browser left for the provider.
	Began uint64 `cbor:",omitzero" since:"5"`
}

// Apply implements Command.
func (c SignIn) Apply(tx *catalog.Tx) (Token, error) {
	if !tx.Has(catalog.SignInsAreBounded) {
		return c.startSession(tx)
	}
	if !sendersToken(tx).mayLink() && c.LinkTo != 0 {
		return Token{}, errBriefLink
	}
	if err := c.Checked.spend(tx); err != nil {
		return Token{}, err
	}
	session, err := c.startSession(tx)
	if err != nil {
		return session, err
	}
	noteSignIn(tx, session.User)
	return session, c.takeTurn(tx, session.User)
}

// takeTurn refuses a sign-in that has changed the user's groups, if another of theirs has ended since it began. The provider
// may have read the groups at any time during a sign-in, so the hub cannot tell which of the two is the newer.
func (c SignIn) takeTurn(tx *catalog.Tx, user catalog.UserID) error {
	if last, _ := signInCommands.Get(tx.View, catalog.IDKey(user)); c.Began != 0 && c.Began < last {
		for _, w := range groupMembers.Written(tx) {
			if !reflect.DeepEqual(w.Old, w.Now) {
				return catalog.Refuse(catalog.Forbidden, "You have signed in with other groups since this sign-in began. Sign in again.")
			}
		}
	}
	signInCommands.Put(tx, catalog.IDKey(user), tx.Meta().LastCommand)
	return nil
}

// startSession finds, links or adds the person's account, sets the roles of their groups, and makes the session's token.
func (c SignIn) startSession(tx *catalog.Tx) (Token, error) {
	groups := groupsWithRoles(tx.View, c.Groups)
	id, known := loginUsers.Get(tx.View, c.Login.key())
	var err error
	switch {
	case c.LinkTo != 0 && c.LinkTo != id:
		id, err = c.LinkTo, c.linkOwn(tx)
	case !known && len(groups) == 0:
		err = catalog.Refuse(catalog.Forbidden, "You are in no group that may use this hub. An operator can add one with `granary org add-group`, "+
			"or link you to an account with `granary user link NAME %.255q`.", c.Login.Subject)
	case !known:
		id, err = c.join(tx)
	}
	if err != nil {
		return Token{}, err
	}
	if err := checkMayGetToken(tx.View, ByID(tx.View, id), 0); err != nil {
		return Token{}, err
	}
	if err := setGroups(tx, id, groups); err != nil {
		return Token{}, err
	}
	return addToken(tx, c.Hash, Token{User: id, Name: "browser", Expires: tx.Now.Add(min(c.Lifetime, c.TokenLife)), Vouched: tx.Now.Add(c.TokenLife)})
}

// linkOwn links the login to the account LinkTo, if that account may manage its own tokens.
func (c SignIn) linkOwn(tx *catalog.Tx) error {
	user, err := tokenOwner(tx.View, c.LinkTo, ByID(tx.View, c.LinkTo).Name)
	if err != nil {
		return err
	}
	return link(tx, user, c.Login)
}

// join adds an account for a person who signs in for the first time.
func (c SignIn) join(tx *catalog.Tx) (catalog.UserID, error) {
	user, err := addAccount(tx, c.Name, Person, false)
	if err != nil {
		return 0, catalog.Refuse(catalog.CodeOf(err), "The hub cannot add an account for you: %v. If you have one, sign in with its token, and link it on the "+
			"page of your tokens. Or an operator can link you to an account with `granary user link NAME %.255q`.", err, c.Login.Subject)
	}
	return user.ID, link(tx, user, c.Login)
}

// Audit implements catalog.Audited.
func (SignIn) Audit(tx *catalog.Tx, t Token) {
	for range accountRows.Written(tx) {
		AddAccount{By: t.User}.Audit(tx, ByID(tx.View, t.User))
	}
	auditLogins(tx, t.User)
	auditMembers(tx, t.User, ", by their groups")
	auditTokens(tx, 0, ", by signing in at the provider")
}

// SetLogin links User to Login. It is for operators. With the zero Login it unlinks the
// user, which ends their browsers' sessions and the roles that groups gave them.
type SetLogin struct {
	By    catalog.UserID
	User  string
	Login Login
}

// Apply implements Command.
func (c SetLogin) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	user, err := userFor(tx.View, c.By, c.User)
	if err != nil {
		return none, err
	}
	if c.Login != (Login{}) {
		if tx.Has(catalog.LinksNeedALastingToken) && !sendersToken(tx).mayLink() {
			return none, catalog.Refuse(catalog.Forbidden, "%v, such as one from `granary admin-token`", errBriefLink)
		}
		return none, link(tx, user, c.Login)
	}
	old, linked := userLogins.Get(tx.View, catalog.IDKey(user.ID))
	if !linked {
		return none, catalog.Refuse(catalog.NotFound, "%s is not linked", user.Name)
	}
	loginUsers.Delete(tx, old.key())
	userLogins.Delete(tx, catalog.IDKey(user.ID))
	for _, hash := range userTokens.Scan(tx.View, catalog.IDKey(user.ID), nil) {
		if t, _ := tokens.Get(tx.View, hash[:]); t.IsSession() {
			dropToken(tx, hash)
		}
	}
	return none, setGroups(tx, user.ID, nil)
}

// Audit implements catalog.Audited.
func (c SetLogin) Audit(tx *catalog.Tx, _ struct{}) {
	auditLogins(tx, c.By)
	auditMembers(tx, c.By, ", as they are unlinked")
	auditTokens(tx, c.By, "")
}

func auditLogins(tx *catalog.Tx, by catalog.UserID) {
	for k, w := range userLogins.Written(tx) {
		user, l, action := ByID(tx.View, catalog.UserID(k.U64At(0))), cmp.Or(w.Now, w.Old), "user.link"
		if w.Now == nil {
			action = "user.unlink"
		}
		tx.Record(catalog.Act{User: by, Action: action, Owner: user.ID, Detail: frozen.Sprintf("%s: %q at %s", user.Name, l.Subject, l.Issuer)})
	}
}
