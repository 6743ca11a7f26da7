package admin

import (
	"net/http"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/gateway/api"
)

// Operators manage accounts. People manage their own tokens too, and an
// organisation's admins its members; the catalog decides.
const (
	AddAccountRoute   Route[Account, Account]     = "accounts/add"
	ListAccountsRoute Route[struct{}, []Account]  = "accounts/list"
	SetMemberRoute    Route[Membership, struct{}] = "members/set"
	ListMembersRoute  Route[string, []Membership] = "members/list"
	CreateTokenRoute  Route[NewToken, Token]      = "tokens/create"
	ListTokensRoute   Route[string, []Token]      = "tokens/list"
	RevokeTokenRoute  Route[Token, struct{}]      = "tokens/revoke"
)

// Account is a user, a service account or an organisation.
type Account struct {
	Name     string               `json:"name"`
	Kind     accounts.AccountKind `json:"kind"`
	Operator bool                 `json:"operator"`
}

// Membership is a user's role in an organisation: read, write, admin or none.
type Membership struct {
	Org  string `json:"org"`
	User string `json:"user"`
	Role string `json:"role"`
}

var roles = map[string]accounts.Access{"none": accounts.NoAccess, "read": accounts.Read, "write": accounts.Write, "admin": accounts.Admin}

// NewToken asks for a token.
type NewToken struct {
	User     string        `json:"user"`
	Name     string        `json:"name"`
	ReadOnly bool          `json:"read_only"`
	Lifetime time.Duration `json:"lifetime_ns"` // zero for no end
}

// Token describes a token. Only the reply that creates it has the secret.
type Token struct {
	ID       uint64    `json:"id"`
	User     string    `json:"user"`
	Name     string    `json:"name"`
	ReadOnly bool      `json:"read_only"`
	Created  time.Time `json:"created"`
	Expires  time.Time `json:"expires,omitzero"`
	Secret   string    `json:"secret,omitempty"`
}

func describeToken(user string, t accounts.Token, secret string) Token {
	return Token{t.ID, user, t.Name, t.ReadOnly, t.Created, t.Expires, secret}
}

func (s *Server) registerAccounts() {
	AddAccountRoute.handle(s, operator, func(r *http.Request, c api.Caller, in Account) (Account, error) {
		_, err := remote.Do(r.Context(), s.cluster, accounts.AddAccount{By: c.ID, Name: in.Name, Kind: in.Kind, Operator: in.Operator})
		return in, err
	})
	ListAccountsRoute.handle(s, observer, s.listAccounts)
	SetMemberRoute.handle(s, writer, s.SetMember)
	ListMembersRoute.handle(s, anyone, s.ListMembers)
	CreateTokenRoute.handle(s, writer, func(r *http.Request, c api.Caller, in NewToken) (Token, error) {
		secret := api.NewToken()
		t, err := remote.Do(r.Context(), s.cluster, accounts.CreateToken{By: c.ID, User: in.User,
			Hash: accounts.HashToken(secret), Name: in.Name, ReadOnly: in.ReadOnly, Lifetime: c.Lifetime(in.Lifetime)})
		return describeToken(in.User, t, secret), err
	})
	ListTokensRoute.handle(s, anyone, func(r *http.Request, c api.Caller, user string) ([]Token, error) {
		tokens, err := remote.Read(r.Context(), s.cluster, accounts.ListTokens{By: c.ID, User: user})
		out := []Token{}
		for _, t := range tokens {
			out = append(out, describeToken(user, t, ""))
		}
		return out, err
	})
	RevokeTokenRoute.handle(s, writer, func(r *http.Request, c api.Caller, in Token) (struct{}, error) {
		return remote.Do(r.Context(), s.cluster, accounts.RevokeToken{By: c.ID, User: in.User, ID: in.ID})
	})
}

func (s *Server) listAccounts(r *http.Request, _ api.Caller, _ struct{}) (out []Account, _ error) {
	for q := (accounts.ListAccounts{}); ; {
		page, err := remote.Read(r.Context(), s.cluster, q)
		for _, a := range page {
			out, q.After = append(out, Account{a.Name, a.Kind, a.Operator}), a.Name
		}
		if len(page) < accounts.MaxAccountPage {
			return out, err
		}
	}
}

// SetMember gives a user a role in an organisation, for a caller who may make changes.
func (s *Server) SetMember(r *http.Request, c api.Caller, in Membership) (struct{}, error) {
	role, ok := roles[in.Role]
	if !ok {
		return struct{}{}, api.Invalid("the role must be read, write, admin or none")
	}
	return api.Do(api.Lookup{Request: r, Cluster: s.cluster}, accounts.SetMember{By: c.ID, Org: in.Org, User: in.User, Access: role})
}

// ListMembers lists an organisation's members to one of them, or to an operator.
func (s *Server) ListMembers(r *http.Request, c api.Caller, name string) ([]Membership, error) {
	org, err := api.Read(api.Lookup{Request: r, Cluster: s.cluster}, accounts.GetAccount{Name: name})
	switch {
	case err != nil:
		return nil, err
	case org.Kind != accounts.Organisation:
		return nil, api.Invalid("%s is not an organisation", org.Name)
	case !c.Operator && c.AccessIn(org.ID) == accounts.NoAccess:
		return nil, api.Errorf(http.StatusForbidden, "only a member of %s may list its members", org.Name)
	}
	out := []Membership{}
	for _, m := range org.Members {
		out = append(out, Membership{org.Name, m.Name, m.Access.String()})
	}
	return out, nil
}
