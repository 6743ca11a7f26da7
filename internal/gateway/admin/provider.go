package admin

import (
	"net/http"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/gateway/api"
)

// These routes map the people and groups of the OpenID Connect provider to the hub's users and roles. Only operators
// may change that mapping.
const (
	LinkRoute       Route[Link, struct{}]   = "accounts/link"
	UnlinkRoute     Route[string, struct{}] = "accounts/unlink"
	SetGroupRoute   Route[Group, struct{}]  = "groups/set"
	ListGroupsRoute Route[string, []Group]  = "groups/list"
)

// Link lets one of the provider's subjects sign in as a user.
type Link struct {
	User    string `json:"user"`
	Subject string `json:"subject"`
}

// Group is the role of one of the provider's groups in an organisation: read, write, admin or none.
type Group struct {
	Org   string `json:"org"`
	Group string `json:"group"`
	Role  string `json:"role"`
}

func (s *Server) registerProvider() {
	LinkRoute.handle(s, operator, func(r *http.Request, c api.Caller, in Link) (struct{}, error) {
		if s.auth.Provider == nil {
			return struct{}{}, api.Invalid("this gateway runs without --oidc-issuer")
		}
		return change(s, r, accounts.SetLogin{By: c.ID, User: in.User, Login: accounts.Login{Issuer: s.auth.Provider.Issuer, Subject: in.Subject}})
	})
	UnlinkRoute.handle(s, operator, func(r *http.Request, c api.Caller, user string) (struct{}, error) {
		return change(s, r, accounts.SetLogin{By: c.ID, User: user})
	})
	SetGroupRoute.handle(s, operator, func(r *http.Request, c api.Caller, in Group) (struct{}, error) {
		role, err := parseRole(in.Role)
		if err != nil {
			return struct{}{}, err
		}
		return change(s, r, accounts.SetGroup{By: c.ID, Org: in.Org, Group: in.Group, Access: role})
	})
	ListGroupsRoute.handle(s, signedIn, func(r *http.Request, c api.Caller, name string) ([]Group, error) {
		org, err := s.ownOrg(r, c, name)
		if err != nil {
			return nil, err
		}
		groups, err := remote.Read(r.Context(), s.cluster, accounts.ListGroups{Org: org.ID})
		out := make([]Group, len(groups))
		for i, g := range groups {
			out[i] = Group{org.Name, g.Name, g.Access.String()}
		}
		return out, err
	})
}
