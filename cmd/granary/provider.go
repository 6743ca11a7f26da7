package main

import (
	"context"

	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
)

type userLink struct {
	namedUser
	Subject string `arg:"" help:"The person's id at the provider (the claim sub). A refused sign-in shows it."`
}

func (c *userLink) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.LinkRoute, admin.Link{User: c.Name, Subject: c.Subject})
	return confirm(err, "%s now signs in as %s.", c.Subject, c.Name)
}

type userUnlink struct{ namedUser }

func (c *userUnlink) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.UnlinkRoute, c.Name)
	return confirm(err, "Unlinked %s. The tokens that they made still work: see granary token list %[1]s", c.Name)
}

type orgRemoveGroup struct {
	admincall.Client
	Org   string `arg:"" help:"The organisation."`
	Group string `arg:"" help:"The group as the provider names it, or '*' for everyone whom it signs in."`
}

func (c *orgRemoveGroup) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.SetGroupRoute, admin.Group{Org: c.Org, Group: c.Group, Role: "none"})
	return confirm(err, "The group %s has no role in %s.", c.Group, c.Org)
}

type orgAddGroup struct {
	orgRemoveGroup
	Role string `default:"write" enum:"read,write,admin" help:"read, write or admin."`
}

func (c *orgAddGroup) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.SetGroupRoute, admin.Group{Org: c.Org, Group: c.Group, Role: c.Role})
	return confirm(err, "People in the group %s get the role %s in %s as they sign in.", c.Group, c.Role, c.Org)
}

type orgGroups struct {
	report
	Org string `arg:"" help:"The organisation."`
}

func (c *orgGroups) Run(ctx context.Context) error {
	groups, err := admincall.Call(ctx, c.Client, admin.ListGroupsRoute, c.Org)
	return c.print(groups, err, func(t *table) {
		t.row("GROUP", "ROLE")
		for _, g := range groups {
			t.row(g.Group, g.Role)
		}
	})
}
