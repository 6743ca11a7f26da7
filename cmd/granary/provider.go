package main

import (
	"context"
	"fmt"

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
	Role *string `enum:"read,write,admin" help:"read, write or admin (default: write). Only with this flag is a group's role changed."`
}

func (c *orgAddGroup) Run(ctx context.Context) error {
	group := admin.Group{Org: c.Org, Group: c.Group, Role: "write"}
	if c.Role != nil {
		group.Role = *c.Role
	} else if err := c.keepRole(ctx, group); err != nil {
		return err
	}
	_, err := admincall.Call(ctx, c.Client, admin.SetGroupRoute, group)
	return confirm(err, "People in the group %s get the role %s in %s as they sign in.", c.Group, group.Role, c.Org)
}

// keepRole refuses if the group has another role already.
func (c *orgAddGroup) keepRole(ctx context.Context, group admin.Group) error {
	present, err := admincall.Call(ctx, c.Client, admin.ListGroupsRoute, c.Org)
	for _, g := range present {
		if g.Group == group.Group && g.Role != group.Role {
			return fmt.Errorf("the group %s has the role %s in %s, so nothing was changed; give --role to change it", g.Group, g.Role, g.Org)
		}
	}
	return err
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
