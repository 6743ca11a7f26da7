package hub

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/gateway/api"
)

func accountJSON(id catalog.UserID, name, kind string) object {
	return object{"type": kind, "id": catalog.ObjectID(id), "_id": catalog.ObjectID(id), "name": name, "fullname": name, "avatarUrl": "", "isPro": false}
}

// userJSON describes a user to somebody else. The Python client reads the name from "user", and the Rust client refuses
// an object that has "name" as well.
func userJSON(id catalog.UserID, name string) object {
	out := accountJSON(id, name, "user")
	out["user"] = name
	delete(out, "name")
	return out
}

func orgsJSON(orgs []accounts.Membership) []object {
	out := []object{}
	for _, m := range orgs {
		org := accountJSON(m.ID, m.Name, "org")
		org["roleInOrg"] = m.Access.String()
		out = append(out, org)
	}
	return out
}

func (c *call) whoami() error {
	token, role := c.caller.Token, "write"
	if token.ReadOnly {
		role = "read"
	}
	out := accountJSON(c.caller.HolderID(), c.caller.Name, "user")
	out["orgs"] = orgsJSON(c.caller.OrgsInScope())
	out["auth"] = object{"type": "access_token", "accessToken": object{
		"displayName": cmp.Or(token.Name, fmt.Sprint("token-", token.ID)), "role": role, "createdAt": api.Time(token.Created),
	}}
	return c.reply(out)
}

// profile finds the account that the URL names. A scoped token gets the same refusal whether or not an account outside
// its scope exists.
func (c *call) profile() (accounts.Profile, error) {
	p, err := api.Fresh(c.Lookup, accounts.GetAccount{Name: c.Request.PathValue("account")})
	if c.caller.ID.Scoped() && (err == nil || catalog.CodeOf(err) == catalog.NotFound) &&
		(p.Kind != accounts.Organisation || c.caller.AccessIn(p.ID) == accounts.NoAccess) {
		return accounts.Profile{}, api.Errorf(http.StatusForbidden, "a scoped token can look up only the organisations in its scope")
	}
	return p, err
}

func (c *call) overview() error {
	p, err := c.profile()
	if err != nil {
		return err
	}
	if p.Kind == accounts.Organisation {
		out := accountJSON(p.ID, p.Name, "org")
		if c.caller.SeesMembersOf(p.ID) {
			out["numUsers"] = len(p.Members)
		}
		return c.reply(out)
	}
	out := userJSON(p.ID, p.Name)
	out["orgs"] = orgsJSON(slices.DeleteFunc(slices.Clone(p.Orgs), func(m accounts.Membership) bool { return !c.caller.SeesMembersOf(m.ID) }))
	return c.reply(out)
}

func (c *call) members() error {
	p, err := c.profile()
	if err != nil {
		return err
	}
	if p.Kind == accounts.Organisation && !c.caller.SeesMembersOf(p.ID) {
		return api.Errorf(http.StatusForbidden, "only a member of %s may list its members", p.Name)
	}
	out := []object{}
	for _, m := range p.Members {
		user := userJSON(m.ID, m.Name)
		user["role"] = m.Access.String()
		out = append(out, user)
	}
	return c.reply(out)
}
