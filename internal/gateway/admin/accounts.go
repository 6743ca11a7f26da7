package admin

import (
	"cmp"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/gateway/api"
)

// Operators manage accounts. People manage their own tokens too, and an
// organisation's admins its members; the catalog decides.
const (
	AddAccountRoute   Route[Account, Account]     = "accounts/add"
	ListAccountsRoute Route[struct{}, []Account]  = "accounts/list"
	SetDisabledRoute  Route[Switch, struct{}]     = "accounts/disabled"
	SetOperatorRoute  Route[Switch, struct{}]     = "accounts/operator"
	SetPrivateRoute   Route[Switch, struct{}]     = "accounts/private-by-default"
	HandOverRoute     Route[Transfer, []Transfer] = "accounts/hand-over"
	SetMemberRoute    Route[Membership, struct{}] = "members/set"
	ListMembersRoute  Route[string, []Membership] = "members/list"
	CreateTokenRoute  Route[NewToken, Token]      = "tokens/create"
	// Scoped tokens have a route of their own. An older gateway then refuses the request, instead of ignoring the
	// scope.
	CreateScopedTokenRoute Route[NewToken, Token] = "tokens/create-scoped"
	ListTokensRoute        Route[string, []Token] = "tokens/list"
	RevokeTokenRoute       Route[Token, struct{}] = "tokens/revoke"
)

// Account is a user, a service account or an organisation.
type Account struct {
	Name     string               `json:"name"`
	Kind     accounts.AccountKind `json:"kind"`
	Operator bool                 `json:"operator"`

	// These two appear in listings, and are ignored when an account is added.
	Disabled         bool `json:"disabled"`
	PrivateByDefault bool `json:"private_by_default"`
}

// Switch turns one of an account's settings on or off.
type Switch struct {
	Name string `json:"name"`
	On   bool   `json:"on"`
}

// Transfer, in a request, names the account that gives up its repositories and the one that gets them. In a reply it
// gives one repository's old name and its new one.
type Transfer struct {
	From    string `json:"from"`
	To      string `json:"to"`
	Problem string `json:"problem,omitempty"` // why the repository has not moved
}

// Membership is a user's role in an organisation: read, write, admin or none.
type Membership struct {
	Org  string `json:"org"`
	User string `json:"user"`
	Role string `json:"role"`
	// Was, in a request, is the role that the user has as far as the caller knows. If they have another, nothing changes.
	Was string `json:"was,omitempty"`
}

var roles = map[string]accounts.Access{"none": accounts.NoAccess, "read": accounts.Read, "write": accounts.Write, "admin": accounts.Admin}

func parseRole(name string) (accounts.Access, error) {
	role, ok := roles[name]
	if !ok {
		return role, api.Invalid("the role must be read, write, admin or none")
	}
	return role, nil
}

func (s *Server) registerAccounts() {
	AddAccountRoute.handle(s, operator, func(r *http.Request, c api.Caller, in Account) (Account, error) {
		_, err := remote.Do(r.Context(), s.cluster, accounts.AddAccount{By: c.ID, Name: in.Name, Kind: in.Kind, Operator: in.Operator})
		return in, err
	})
	ListAccountsRoute.handle(s, observer, s.listAccounts)
	SetDisabledRoute.handle(s, operator, func(r *http.Request, c api.Caller, in Switch) (struct{}, error) {
		return change(s, r, accounts.SetDisabled{By: c.ID, User: in.Name, Disabled: in.On})
	})
	SetOperatorRoute.handle(s, operator, func(r *http.Request, c api.Caller, in Switch) (struct{}, error) {
		return change(s, r, accounts.SetOperator{By: c.ID, User: in.Name, Operator: in.On})
	})
	SetPrivateRoute.handle(s, writer, func(r *http.Request, c api.Caller, in Switch) (struct{}, error) {
		return change(s, r, accounts.SetPrivateByDefault{By: c.ID, Owner: in.Name, Private: in.On})
	})
	RepublishRoute.handleSlow(s, writer, s.republish)
	ReinstateRoute.handleSlow(s, writer, s.reinstate)
	HandOverRoute.handleSlow(s, operator, s.handOver)
	SetMemberRoute.handle(s, writer, s.SetMember)
	ListMembersRoute.handle(s, signedIn, s.ListMembers)
	CreateTokenRoute.handle(s, tokenMaker, s.CreateToken)
	CreateScopedTokenRoute.handle(s, tokenMaker, s.CreateToken)
	ListTokensRoute.handle(s, signedIn, s.ListTokens)
	RevokeTokenRoute.handle(s, writer, func(r *http.Request, c api.Caller, in Token) (struct{}, error) {
		return remote.Do(r.Context(), s.cluster, accounts.RevokeToken{By: c.ID, User: in.User, ID: in.ID})
	})
}

// change runs a command whose result the reply leaves out.
func change[R any](s *Server, r *http.Request, cmd catalog.Command[R]) (struct{}, error) {
	_, err := remote.Do(r.Context(), s.cluster, cmd)
	return struct{}{}, err
}

// handOver moves the repositories one by one, and goes on past those that the catalog refuses.
func (s *Server) handOver(r *http.Request, c api.Caller, in Transfer) ([]Transfer, error) {
	l := s.lookup(r)
	from, errFrom := api.Fresh(l, accounts.GetAccount{Name: in.From})
	to, errTo := api.Fresh(l, accounts.GetAccount{Name: in.To})
	if err := cmp.Or(errFrom, errTo, lifecycle.CheckHandOver(from.Account, to.Account)); err != nil {
		return nil, err
	}
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	var owned []*repos.Repo
	err := api.EachRepo(ctx, s.cluster, func(repo *repos.Repo) {
		if repo.Owner == from.ID {
			owned = append(owned, repo)
		}
	})
	if err != nil {
		return nil, err
	}
	out := make([]Transfer, len(owned))
	for i, repo := range owned {
		out[i].From = repo.DisplayName()
		switch moved, err := api.Do(l, lifecycle.HandOver{By: c.ID, Repo: repo.ID, From: from.ID, To: to.ID}); {
		case err == nil:
			out[i].To = moved.DisplayName()
		case catalog.CodeOf(err) != "":
			out[i].Problem = err.Error()
		default:
			return nil, err
		}
	}
	return out, nil
}

func (s *Server) listAccounts(r *http.Request, _ api.Caller, _ struct{}) (out []Account, _ error) {
	for q := (accounts.ListAccounts{}); ; {
		page, err := remote.Read(r.Context(), s.cluster, q)
		for _, a := range page {
			out, q.After = append(out, Account{a.Name, a.Kind, a.Operator, a.Disabled, a.PrivateByDefault}), a.Name
		}
		if len(page) < accounts.MaxAccountPage {
			return out, err
		}
	}
}

// ownOrg finds an organisation for one of its members, or for an operator.
func (s *Server) ownOrg(r *http.Request, c api.Caller, name string) (accounts.Profile, error) {
	org, err := api.Read(s.lookup(r), accounts.GetAccount{Name: name})
	switch {
	case err != nil:
	case org.Kind != accounts.Organisation:
		err = api.Invalid("%s is not an organisation", org.Name)
	case !c.SeesMembersOf(org.ID):
		err = api.Errorf(http.StatusForbidden, "only a member of %s may list its members", org.Name)
	}
	return org, err
}

// SetMember gives a user a role in an organisation, for a caller who may make changes.
func (s *Server) SetMember(r *http.Request, c api.Caller, in Membership) (struct{}, error) {
	role, err := parseRole(in.Role)
	if err != nil {
		return struct{}{}, err
	}
	cmd := accounts.SetMember{By: c.ID, Org: in.Org, User: in.User, Access: role}
	if in.Was != "" {
		was, err := parseRole(in.Was)
		if err != nil {
			return struct{}{}, err
		}
		cmd.Was = &was
	}
	return api.Do(s.lookup(r), cmd)
}

// ListMembers lists an organisation's members to one of them, or to an operator.
func (s *Server) ListMembers(r *http.Request, c api.Caller, name string) ([]Membership, error) {
	org, err := s.ownOrg(r, c, name)
	if err != nil {
		return nil, err
	}
	out := []Membership{}
	for _, m := range org.Members {
		out = append(out, Membership{Org: org.Name, User: m.Name, Role: m.Access.String()})
	}
	return out, nil
}
