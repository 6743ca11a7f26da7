package accounts

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/frozen"
)

// Everyone is the name of a group that includes every person whom the provider signs in.
const Everyone = "*"

// Group gives the people in one of the provider's groups a role in an organisation.
type Group struct {
	Name   string
	Org    catalog.UserID
	Access Access
}

const (
	maxGroups    = 1000 // rows of groupRoles
	maxGroupName = 512
)

var (
	groupRoles = catalog.NewTable[Group](0xcb).AddedIn(catalog.V2) // organisation, group
	// groupMembers has a row for each role that groups gave. The row lists those groups, as of the user's last
	// sign-in. A role that has no row was set by hand, and groups leave it alone.
	groupMembers = catalog.NewTable[[]string](0xcc).AddedIn(catalog.V2) // organisation, user
)

func init() {
	catalog.RegisterCommand(catalog.V2, "SetGroup", SetGroup{})
	catalog.RegisterQuery(catalog.V2, "ListGroups", ListGroups{})
}

func memberKey(org, user catalog.UserID) catalog.Key { return catalog.IDKey(org).U64(uint64(user)) }

// groupsWithRoles finds what each organisation gives to a person who is in the named groups.
func groupsWithRoles(v *catalog.View, names []string) (out []Group) {
	in := map[string]bool{Everyone: true}
	for _, name := range names {
		in[name] = true
	}
	for _, g := range groupRoles.Scan(v, nil, nil) {
		if in[g.Name] {
			out = append(out, g)
		}
	}
	return out
}

// setGroups gives a user the roles of these groups, in place of those that groups gave before.
func setGroups(tx *catalog.Tx, user catalog.UserID, groups []Group) error {
	var orgs []catalog.UserID
	for _, m := range membershipsIn(tx.View, memberships, user) {
		orgs = append(orgs, m.ID)
	}
	names := map[catalog.UserID][]string{}
	for _, g := range groups {
		orgs, names[g.Org] = append(orgs, g.Org), append(names[g.Org], g.Name)
	}
	slices.Sort(orgs)
	for _, org := range slices.Compact(orgs) {
		if k := memberKey(org, user); groupMembers.Has(tx.View, k) || !members.Has(tx.View, k) {
			setRoleByGroups(tx, org, user, names[org])
		}
	}
	return checkMemberships(tx.View, user)
}

// setRoleByGroups gives the user the highest role that any of the named groups now has in the organisation.
func setRoleByGroups(tx *catalog.Tx, org, user catalog.UserID, names []string) {
	role, k := NoAccess, memberKey(org, user)
	names = slices.DeleteFunc(names, func(name string) bool {
		g, ok := groupRoles.Get(tx.View, catalog.IDKey(org).Str(name))
		role = max(role, g.Access)
		return !ok
	})
	if old, _ := members.Get(tx.View, k); old != role {
		setRole(tx, org, user, role)
	}
	if role == NoAccess {
		groupMembers.Delete(tx, k)
	} else {
		groupMembers.Put(tx, k, names)
	}
}

// SetGroup gives a group a role in Org, or with NoAccess takes it away. The change applies at once to those who have
// a role from that group, and to others from their next sign-in. It can let new people into the hub, so it is for operators.
type SetGroup struct {
	By         catalog.UserID
	Org, Group string
	Access     Access
}

// Apply implements Command.
func (c SetGroup) Apply(tx *catalog.Tx) (org Account, err error) {
	if err := RequireOperator(tx.View, c.By); err != nil {
		return org, err
	}
	org, err = ByName(tx.View, c.Org)
	k := catalog.IDKey(org.ID).Str(c.Group)
	switch {
	case err != nil:
		return org, err
	case org.Kind != Organisation:
		return org, catalog.Refuse(catalog.Invalid, "%s is not an organisation", org.Name)
	case c.Group == "" || len(c.Group) > maxGroupName || c.Access > Admin:
		return org, catalog.Refuse(catalog.Invalid, "give a role, and a group's name of 1 to %d bytes", maxGroupName)
	case c.Access != NoAccess:
		groupRoles.Put(tx, k, Group{c.Group, org.ID, c.Access})
	case !groupRoles.Has(tx.View, k):
		return org, catalog.Refuse(catalog.NotFound, "the group %q has no role in %s", c.Group, org.Name)
	default:
		groupRoles.Delete(tx, k)
	}
	count := 0
	for range groupRoles.Scan(tx.View, nil, nil) {
		count++
		if count > maxGroups {
			return org, catalog.Refuse(catalog.Invalid, "groups can have at most %d roles in all", maxGroups)
		}
	}
	for k, names := range groupMembers.Scan(tx.View, catalog.IDKey(org.ID), nil) {
		if slices.Contains(names, c.Group) {
			setRoleByGroups(tx, org.ID, catalog.UserID(k.U64At(8)), names)
		}
	}
	return org, nil
}

// Audit implements catalog.Audited.
func (c SetGroup) Audit(tx *catalog.Tx, org Account) {
	tx.Record(catalog.Act{User: c.By, Action: "group.set", Owner: org.ID, Detail: frozen.Sprintf("%s for %q in %s", c.Access, c.Group, org.Name)})
	auditMembers(tx, c.By, ", by their groups")
}

// ListGroups lists the groups that have a role in an organisation. The caller checks who may know them.
type ListGroups struct{ Org catalog.UserID }

// Run implements Query.
func (q ListGroups) Run(v *catalog.View) (out []Group, _ error) {
	for _, g := range groupRoles.Scan(v, catalog.IDKey(q.Org), nil) {
		out = append(out, g)
	}
	return out, nil
}
