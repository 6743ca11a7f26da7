package admin

import (
	"net/http"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
)

// NewToken asks for a token.
type NewToken struct {
	User     string        `json:"user"`
	Name     string        `json:"name"`
	ReadOnly bool          `json:"read_only"`
	Lifetime time.Duration `json:"lifetime_ns"`     // zero for no end
	Scope    []string      `json:"scope,omitempty"` // empty for all that the user can reach
}

// Token describes a token. Only the reply that creates it has the secret.
type Token struct {
	ID       uint64    `json:"id"`
	User     string    `json:"user"`
	Name     string    `json:"name"`
	ReadOnly bool      `json:"read_only"`
	Created  time.Time `json:"created"`
	Expires  time.Time `json:"expires,omitzero"`
	Scope    []string  `json:"scope,omitempty"`
	Secret   string    `json:"secret,omitempty"`
}

func describeToken(user string, t accounts.Token) Token {
	return Token{ID: t.ID, User: user, Name: t.Name, ReadOnly: t.ReadOnly, Created: t.Created, Expires: t.Expires}
}

// tokenMaker refuses a browser's session, which makes a token only after the provider has confirmed the person again.
func tokenMaker(c api.Caller) error {
	if c.Token.IsSession() {
		return api.Errorf(http.StatusForbidden, "a browser's session makes tokens only at /settings/tokens")
	}
	return c.MayChange()
}

// CreateToken answers CreateTokenRoute. Its caller has checked Caller.MayChange.
func (s *Server) CreateToken(r *http.Request, c api.Caller, in NewToken) (Token, error) {
	secret := api.NewToken()
	plain := accounts.CreateToken{By: c.ID, User: in.User, Hash: accounts.HashToken(secret), Name: in.Name,
		ReadOnly: in.ReadOnly, Lifetime: c.Lifetime(in.Lifetime)}
	var cmd catalog.Command[accounts.Token] = plain
	if len(in.Scope) > 0 {
		cmd = repos.CreateScopedToken{Token: plain, Scope: in.Scope}
	}
	t, err := api.Do(s.lookup(r), cmd)
	out := describeToken(in.User, t)
	out.Scope, out.Secret = in.Scope, secret
	return out, err
}

// ListTokens answers ListTokensRoute.
func (s *Server) ListTokens(r *http.Request, c api.Caller, user string) ([]Token, error) {
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	tokens, err := remote.Read(ctx, s.cluster, accounts.ListTokens{By: c.ID, User: user})
	out := make([]Token, len(tokens))
	var scoped []*Token
	var ids []catalog.UserID
	for i, t := range tokens {
		out[i] = describeToken(user, t)
		if t.ScopedID != 0 {
			scoped, ids = append(scoped, &out[i]), append(ids, t.ScopedID)
		}
	}
	if len(ids) == 0 {
		return out, err
	}
	scopes, err := remote.ReadEach(ctx, s.cluster, ids, func(some []catalog.UserID) catalog.Query[[][]string] { return repos.NameScopes{IDs: some} })
	for i, scope := range scopes {
		scoped[i].Scope = scope
	}
	return out, err
}
