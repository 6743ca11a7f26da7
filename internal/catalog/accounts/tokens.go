package accounts

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"granary/internal/catalog"
)

// TokenHash is all that the hub keeps of a token's secret.
type TokenHash [32]byte

// HashToken hashes a token's secret. It needs no salt or stretching, because secrets are long and random.
func HashToken(secret string) TokenHash { return sha256.Sum256([]byte(secret)) }

// Token describes an access token.
type Token struct {
	ID       uint64
	User     catalog.UserID
	Name     string
	ReadOnly bool
	Created  time.Time
	Expires  time.Time `cbor:",omitzero"` // zero for never
	// ScopedID is the id under which the token acts, if it has a scope.
	ScopedID catalog.UserID `cbor:",omitzero" since:"2"`
	// Vouched is set only on a session, which is the token that a sign-in at the provider makes. It is the time until which the
	// hub relies on that sign-in, so any token that the session creates expires by then.
	Vouched time.Time `cbor:",omitzero" since:"2"`
}

// IsSession reports whether the token comes from a sign-in at the provider, so that only a browser has it.
func (t Token) IsSession() bool { return !t.Vouched.IsZero() }

// ExpiredAt reports whether the token has run out by then.
func (t Token) ExpiredAt(now time.Time) bool { return !t.Expires.IsZero() && !now.Before(t.Expires) }

// TokenEnded refuses a command whose token was revoked, or expired, after its request had arrived.
const TokenEnded catalog.Code = "TokenEnded"

// ErrTokenEnded is that refusal.
var ErrTokenEnded = catalog.Refuse(TokenEnded, "the token has expired or been revoked")

const (
	maxTokens    = 1000 // of one user
	maxTokenName = 100
)

var (
	tokens     = catalog.NewNamesTable[Token](0x44)     // hash
	userTokens = catalog.NewNamesTable[TokenHash](0x45) // user, token id
)

func init() {
	tokens.GrantsAccess(nil)
	catalog.RegisterTokenCheck(func(tx *catalog.Tx, hash [32]byte) (catalog.Bearer, error) {
		t, ok := tokens.Get(tx.View, hash[:])
		if tx.Has(catalog.SignInsAreBounded) {
			t = t.withinSessionLife()
		}
		if !ok || t.ExpiredAt(tx.Now) || isSuspended(tx.View, t) {
			return catalog.Bearer{}, ErrTokenEnded
		}
		return catalog.Bearer{User: t.User, Token: t.ID}, nil
	})
	catalog.RegisterCommand(catalog.V1, "CreateToken", CreateToken{})
	catalog.RegisterCommand(catalog.V1, "RevokeToken", RevokeToken{})
	catalog.RegisterCommand(catalog.V1, "RevokeSecrets", RevokeSecrets{})
	catalog.RegisterQuery(catalog.V1, "ListTokens", ListTokens{})
	catalog.RegisterQuery(catalog.V1, "Identify", Identify{})
	catalog.RegisterQuery(catalog.V2, "KnownTokens", KnownTokens{})
}

// addToken stores a new token, and drops the user's expired tokens.
func addToken(tx *catalog.Tx, hash TokenHash, t Token) (Token, error) {
	if len(t.Name) > maxTokenName {
		return t, catalog.Refuse(catalog.Invalid, "a token's name can have at most %d bytes", maxTokenName)
	}
	if user := ByID(tx.View, t.User); user.Disabled {
		return t, catalog.Refuse(catalog.Forbidden, "the account %s is disabled", user.Name)
	}
	if tokens.Has(tx.View, hash[:]) {
		return t, catalog.Refuse(catalog.Exists, "that token exists")
	}
	live := 0
	for _, h := range userTokens.Scan(tx.View, catalog.IDKey(t.User), nil) {
		if old, _ := tokens.Get(tx.View, h[:]); old.ExpiredAt(tx.Now) && !tx.Meta().Timeline.Guessed {
			dropToken(tx, h)
			continue
		}
		live++
		if live == maxTokens {
			return t, catalog.Refuse(catalog.Invalid, "a user can have at most %d tokens: revoke some", maxTokens)
		}
	}
	t.ID, t.Created = tx.NewID(), tx.Now
	tokens.Put(tx, hash[:], t)
	userTokens.Put(tx, catalog.IDKey(t.User).U64(t.ID), hash)
	return t, nil
}

// dropToken ends a token, if there is one with the hash.
func dropToken(tx *catalog.Tx, hash TokenHash) {
	if t, ok := tokens.Get(tx.View, hash[:]); ok {
		tokens.Delete(tx, hash[:])
		userTokens.Delete(tx, catalog.IDKey(t.User).U64(t.ID))
		if t.ScopedID != 0 {
			scopedIDs.Put(tx, catalog.IDKey(t.ScopedID), scopedID{User: t.User})
		}
	}
}

// hasToken reports whether the user still has the token with this id.
func hasToken(v *catalog.View, user catalog.UserID, id uint64) bool {
	return userTokens.Has(v, catalog.IDKey(user).U64(id))
}

// tokenOwner finds the named account, if the user `by` may manage its tokens.
// A person may manage their own, and an operator anyone's.
func tokenOwner(v *catalog.View, by catalog.UserID, name string) (Account, error) {
	caller := IdentityOf(v, by)
	a, err := ByName(v, name)
	switch {
	case by.Scoped():
		return a, catalog.Refuse(catalog.Forbidden, "a scoped token cannot make, list or revoke tokens")
	case !caller.Operator && (err != nil || a.ID != by || a.Kind != Person):
		return a, catalog.Refuse(catalog.Forbidden, "only an operator may manage the tokens of %.100s", name)
	case a.Kind == Organisation:
		return a, catalog.Refuse(catalog.Invalid, "%s is an organisation: add a service account to it, and give that a token", a.Name)
	}
	return a, err
}

// CreateToken gives User a token.
type CreateToken struct {
	By       catalog.UserID
	User     string
	Hash     TokenHash
	Name     string
	ReadOnly bool
	Lifetime time.Duration // zero for no end
}

// Apply implements Command.
func (c CreateToken) Apply(tx *catalog.Tx) (Token, error) { return c.WithScope(tx, nil) }

// WithScope is Apply for a scoped token. It calls scopeFor with the token's user to get the scope. If scopeFor
// is nil, the token has none.
func (c CreateToken) WithScope(tx *catalog.Tx, scopeFor func(user catalog.UserID) (Scope, error)) (Token, error) {
	owner, err := tokenOwner(tx.View, c.By, c.User)
	if err != nil {
		return Token{}, err
	}
	t := Token{User: owner.ID, Name: c.Name, ReadOnly: c.ReadOnly}
	if err := checkMayGetToken(tx.View, owner, c.By); err != nil {
		return t, err
	}
	if c.Lifetime < 0 {
		return t, catalog.Refuse(catalog.Invalid, "a token's lifetime cannot be negative")
	}
	lifetime, err := allowedLifetime(tx, c.Lifetime)
	if err != nil {
		return t, err
	}
	if lifetime > 0 {
		t.Expires = tx.Now.Add(lifetime)
	}
	if scopeFor != nil {
		scope, err := scopeFor(owner.ID)
		if err != nil {
			return t, err
		}
		t.ScopedID = addScopedID(tx, owner.ID, scope)
	}
	return addToken(tx, c.Hash, t)
}

// RevokeToken ends one of User's tokens.
type RevokeToken struct {
	By   catalog.UserID
	User string
	ID   uint64
}

// Apply implements Command.
func (c RevokeToken) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	owner, err := tokenOwner(tx.View, c.By, c.User)
	if err != nil {
		return none, err
	}
	hash, ok := userTokens.Get(tx.View, catalog.IDKey(owner.ID).U64(c.ID))
	if !ok {
		return none, catalog.Refuse(catalog.NotFound, "%s has no token with id %d", owner.Name, c.ID)
	}
	dropToken(tx, hash)
	return none, nil
}

// ListTokens lists User's tokens, oldest first.
type ListTokens struct {
	By   catalog.UserID
	User string
}

// Run implements Query.
func (q ListTokens) Run(v *catalog.View) (out []Token, _ error) {
	owner, err := tokenOwner(v, q.By, q.User)
	if err != nil {
		return nil, err
	}
	for _, hash := range userTokens.Scan(v, catalog.IDKey(owner.ID), nil) {
		t, _ := tokens.Get(v, hash[:])
		out = append(out, t)
	}
	return out, nil
}

// KnownTokens asks which of the hashes are those of tokens.
type KnownTokens struct{ Hashes []TokenHash }

// Run implements Query.
func (q KnownTokens) Run(v *catalog.View) ([]TokenHash, error) {
	return slices.DeleteFunc(slices.Clone(q.Hashes), func(h TokenHash) bool { return !tokens.Has(v, h[:]) }), nil
}

// Identify finds a token's holder. It may be cached by Versions.Names, so the caller checks expiry.
type Identify struct{ Hash TokenHash }

// Bearer is a token and its holder.
type Bearer struct {
	Identity
	Token Token
}

// Run refuses with NotFound if there is no such token, and with Suspended if it may not be used yet.
func (q Identify) Run(v *catalog.View) (Bearer, error) {
	t, ok := tokens.Get(v, q.Hash[:])
	if !ok {
		return Bearer{}, catalog.Refuse(catalog.NotFound, "unknown token")
	} else if isSuspended(v, t) {
		return Bearer{}, ErrSuspended
	}
	return Bearer{IdentityOf(v, cmp.Or(t.ScopedID, t.User)), t.withinSessionLife()}, nil
}

// RevokeSecrets ends tokens on behalf of anyone who has their secrets, such as the finder of a leak.
type RevokeSecrets struct{ Hashes []TokenHash }

// Apply implements Command.
func (c RevokeSecrets) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, hash := range c.Hashes {
		dropToken(tx, hash)
	}
	return struct{}{}, nil
}
