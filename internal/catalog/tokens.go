package catalog

import (
	"crypto/sha256"
	"slices"
	"time"
)

// TokenHash is all that the hub keeps of a token's secret.
type TokenHash [32]byte

// HashToken needs no salt or stretching, because secrets are long and random.
func HashToken(secret string) TokenHash { return sha256.Sum256([]byte(secret)) }

// Token describes an access token.
type Token struct {
	ID       uint64
	User     UserID
	Name     string
	ReadOnly bool
	Created  time.Time
	Expires  time.Time `cbor:",omitzero"` // zero for never
}

// ExpiredAt reports whether the token has run out by then.
func (t Token) ExpiredAt(now time.Time) bool { return !t.Expires.IsZero() && !now.Before(t.Expires) }

const (
	maxTokens    = 1000 // of one user
	maxTokenName = 100
)

var (
	tokens     = newNamesTable[Token](0x44)     // hash
	userTokens = newNamesTable[TokenHash](0x45) // user, token id
)

func init() {
	registerCommand(V1, "CreateToken", CreateToken{})
	registerCommand(V1, "RevokeToken", RevokeToken{})
	registerQuery(V1, "ListTokens", ListTokens{})
	registerQuery(V1, "Identify", Identify{})
	registerQuery(V2, "KnownTokens", KnownTokens{})
}

// addToken also drops the user's expired tokens.
func (tx *Tx) addToken(hash TokenHash, t Token) (Token, error) {
	if len(t.Name) > maxTokenName {
		return t, refuse(Invalid, "a token's name can have at most %d bytes", maxTokenName)
	}
	if tokens.has(tx.View, hash[:]) {
		return t, refuse(Exists, "that token exists")
	}
	live := 0
	for k, h := range userTokens.scan(tx.View, idKey(t.User), nil) {
		if old, _ := tokens.get(tx.View, h[:]); old.ExpiredAt(tx.Now) {
			tokens.delete(tx, h[:])
			userTokens.delete(tx, k)
		} else if live++; live == maxTokens {
			return t, refuse(Invalid, "a user can have at most %d tokens: revoke some", maxTokens)
		}
	}
	t.ID, t.Created = tx.newID(), tx.Now
	tokens.put(tx, hash[:], t)
	userTokens.put(tx, idKey(t.User).u64(t.ID), hash)
	return t, nil
}

// tokenOwner finds the account whose tokens by wants to manage: a person's own, or anyone's for an operator.
func (v *View) tokenOwner(by UserID, name string) (Account, error) {
	caller := v.identity(by)
	a, err := v.account(name)
	switch {
	case !caller.Operator && (err != nil || a.ID != by || a.Kind != Person):
		return a, refuse(Forbidden, "only an operator may manage the tokens of %.100s", name)
	case a.Kind == Organisation:
		return a, refuse(Invalid, "%s is an organisation: add a service account to it, and give that a token", a.Name)
	}
	return a, err
}

// CreateToken gives User a token.
type CreateToken struct {
	By       UserID
	User     string
	Hash     TokenHash
	Name     string
	ReadOnly bool
	Lifetime time.Duration // zero for no end
}

// Apply implements Command.
func (c CreateToken) Apply(tx *Tx) (Token, error) {
	owner, err := tx.tokenOwner(c.By, c.User)
	if err != nil {
		return Token{}, err
	}
	t := Token{User: owner.ID, Name: c.Name, ReadOnly: c.ReadOnly}
	if c.Lifetime < 0 {
		return t, refuse(Invalid, "a token's lifetime cannot be negative")
	} else if c.Lifetime > 0 {
		t.Expires = tx.Now.Add(c.Lifetime)
	}
	return tx.addToken(c.Hash, t)
}

// RevokeToken ends one of User's tokens.
type RevokeToken struct {
	By   UserID
	User string
	ID   uint64
}

// Apply implements Command.
func (c RevokeToken) Apply(tx *Tx) (none struct{}, _ error) {
	owner, err := tx.tokenOwner(c.By, c.User)
	if err != nil {
		return none, err
	}
	k := idKey(owner.ID).u64(c.ID)
	hash, ok := userTokens.get(tx.View, k)
	if !ok {
		return none, refuse(NotFound, "%s has no token with id %d", owner.Name, c.ID)
	}
	userTokens.delete(tx, k)
	tokens.delete(tx, hash[:])
	return none, nil
}

// ListTokens lists User's tokens, oldest first.
type ListTokens struct {
	By   UserID
	User string
}

// Run implements Query.
func (q ListTokens) Run(v *View) (out []Token, _ error) {
	owner, err := v.tokenOwner(q.By, q.User)
	if err != nil {
		return nil, err
	}
	for _, hash := range userTokens.scan(v, idKey(owner.ID), nil) {
		t, _ := tokens.get(v, hash[:])
		out = append(out, t)
	}
	return out, nil
}

// KnownTokens keeps the hashes that belong to tokens.
type KnownTokens struct{ Hashes []TokenHash }

// Run implements Query.
func (q KnownTokens) Run(v *View) ([]TokenHash, error) {
	return slices.DeleteFunc(slices.Clone(q.Hashes), func(h TokenHash) bool { return !tokens.has(v, h[:]) }), nil
}

// Identify finds a token's holder. It may be cached by Versions.Names, so the caller checks expiry.
type Identify struct{ Hash TokenHash }

// Bearer is a token and its holder.
type Bearer struct {
	Identity
	Token Token
}

// Run refuses with NotFound.
func (q Identify) Run(v *View) (Bearer, error) {
	t, ok := tokens.get(v, q.Hash[:])
	if !ok {
		return Bearer{}, refuse(NotFound, "unknown token")
	}
	return Bearer{v.identity(t.User), t}, nil
}
