package web

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"granary/internal/catalog/accounts"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/api"
)

const membersPage = "/settings/members/"

// roleIn is the caller's role in an organisation. An operator manages members as an admin does.
func (p *webPage) roleIn(org string) accounts.Access {
	if p.Caller.Operator {
		return accounts.Admin
	}
	for _, m := range p.Caller.OrgsInScope() {
		if strings.EqualFold(m.Name, org) {
			return m.Access
		}
	}
	return accounts.NoAccess
}

func (p *webPage) members() error { return p.showMembers(http.StatusOK, fields{}) }

func (p *webPage) showMembers(status int, data fields) error {
	org := p.Request.PathValue("account")
	list, err := p.operators.ListMembers(p.Request, p.Caller, org)
	if err != nil {
		return err
	}
	slices.SortFunc(list, func(a, b admin.Membership) int {
		return strings.Compare(strings.ToLower(a.User), strings.ToLower(b.User))
	})
	from, to := p.shownOf(len(list), spacePage)
	data["Org"], data["Members"], data["Total"], data["Older"] = org, list[from:to], int64(len(list)), older(to, len(list))
	data["MayManage"] = p.roleIn(org) == accounts.Admin && p.Caller.MayChange() == nil
	p.write(status, "members", "Members of "+org, data)
	return nil
}

// setMember sets a role, so sending its form twice does no more than sending it once. The form also says which role its
// page showed, and the change is refused if that is out of date. The form that adds a member names no earlier role, so
// it is refused if the user has another role already.
func (p *webPage) setMember() error {
	m := admin.Membership{Org: p.Request.PathValue("account"), User: strings.TrimSpace(p.Request.PostFormValue("user")), Role: p.Request.PostFormValue("role")}
	m.Was = cmp.Or(p.Request.PostFormValue("was"), accounts.NoAccess.String())
	if p.Caller.Operator && m.Role != accounts.Admin.String() && p.Request.PostFormValue("sure") == "" { // the catalog refuses anybody else
		if last, err := p.isLastAdmin(m); err != nil {
			return err
		} else if last && (m.Was == accounts.Admin.String() || m.Role == accounts.NoAccess.String()) {
			return p.showMembers(http.StatusConflict, fields{"LastAdmin": m})
		}
	}
	if _, err := p.operators.SetMember(p.Request, p.Caller, m); err != nil {
		return p.refuse(err, p.showMembers, fields{"User": m.User, "Role": m.Role})
	}
	if m.Role == accounts.NoAccess.String() && strings.EqualFold(m.User, p.Caller.Name) {
		return p.redirect("/" + m.Org) // they may no longer see the list
	}
	return p.redirect(p.Request.URL.RequestURI())
}

// isLastAdmin reports whether the user is an admin of the organisation, and no other admin's account is in use.
func (p *webPage) isLastAdmin(m admin.Membership) (last bool, _ error) {
	list, err := p.operators.ListMembers(p.Request, p.Caller, m.Org)
	for _, other := range list {
		if other.Role != accounts.Admin.String() {
			continue
		} else if strings.EqualFold(other.User, m.User) {
			last = true
		} else if a, err := api.Fresh(p.Lookup, accounts.GetAccount{Name: other.User}); err != nil || !a.Disabled {
			return false, err
		}
	}
	return last, err
}
