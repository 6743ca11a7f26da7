package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
)

func init() {
	addCommand(operating, "user", "Manage users and service accounts.", &struct {
		Add      userAdd      `cmd:"" help:"Add a user. Give them a token with 'token create'."`
		Disable  userDisable  `cmd:"" help:"End a user's tokens and logins on every gateway at once, and let them have no more."`
		Enable   userEnable   `cmd:"" help:"Let a disabled user have tokens again. Their old ones stay ended."`
		HandOver userHandOver `cmd:"" help:"Move a disabled user's repositories to another user or an organisation."`
		Operator userOperator `cmd:"" help:"Make a user an operator, or take that away."`
		Link     userLink     `cmd:"" help:"Let a person at the OpenID Connect provider sign in as a user."`
		Unlink   userUnlink   `cmd:"" help:"Undo that. It ends the user's sessions, and the roles that groups gave them."`
		List     userList     `cmd:"" help:"List users, service accounts and organisations."`
	}{})
	addCommand(operating, "org", "Add organisations and manage their members.", &struct {
		Add          orgAdd          `cmd:"" help:"Add an organisation, with you as its first admin."`
		AddMember    orgAddMember    `cmd:"" help:"Add a member, or with --role change their role."`
		RemoveMember orgRemoveMember `cmd:"" help:"Remove a member."`
		AddGroup     orgAddGroup     `cmd:"" help:"Give a role to the people in one of the provider's groups, as they sign in."`
		RemoveGroup  orgRemoveGroup  `cmd:"" help:"Take a group's role away, at once."`
		Groups       orgGroups       `cmd:"" help:"List the groups that have a role."`
		Default      orgDefault      `cmd:"" help:"Say whether new repositories are private or public when their creator does not."`
		Members      orgMembers      `cmd:"" help:"List the members."`
	}{})
	addCommand(operating, "token", "Create, list and revoke access tokens.", &struct {
		Create tokenCreate `cmd:"" help:"Create a token and print it. It is shown only this once."`
		List   tokenList   `cmd:"" help:"List a user's tokens."`
		Revoke tokenRevoke `cmd:"" help:"End a token on every gateway at once."`
	}{})
}

type userAdd struct {
	admincall.Client
	Name     string `arg:"" help:"The new account's name."`
	Service  bool   `help:"Make a service account, for a job. It cannot create tokens itself."`
	Operator bool   `help:"Let the account run the hub and manage every account."`
}

func (c *userAdd) Run(ctx context.Context) error {
	account := admin.Account{Name: c.Name, Kind: accounts.Person, Operator: c.Operator}
	if c.Service {
		account.Kind = accounts.Service
	}
	_, err := admincall.Call(ctx, c.Client, admin.AddAccountRoute, account)
	return confirm(err, "Added %s. To give them a token: granary token create %[1]s", c.Name)
}

type namedUser struct {
	admincall.Client
	Name string `arg:"" help:"The user or service account."`
}

type userDisable struct{ namedUser }

func (c *userDisable) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.SetDisabledRoute, admin.Switch{Name: c.Name, On: true})
	return confirm(err, "Disabled %s. To move their repositories: granary user hand-over %[1]s OWNER", c.Name)
}

type userEnable struct{ namedUser }

func (c *userEnable) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.SetDisabledRoute, admin.Switch{Name: c.Name})
	return confirm(err, "%s can sign in and be given tokens.", c.Name)
}

type userOperator struct {
	namedUser
	Remove bool `help:"Take it away. Only another operator can."`
}

func (c *userOperator) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.SetOperatorRoute, admin.Switch{Name: c.Name, On: !c.Remove})
	if c.Remove {
		return confirm(err, "%s is not an operator.", c.Name)
	}
	return confirm(err, "%s is an operator.", c.Name)
}

type userHandOver struct {
	report
	Name  string `arg:"" help:"The disabled user."`
	Owner string `arg:"" help:"The new owner."`
}

func (c *userHandOver) Run(ctx context.Context) error {
	moves, err := admincall.Call(ctx, c.Client, admin.HandOverRoute, admin.Transfer{From: c.Name, To: c.Owner})
	err = c.print(moves, err, func(t *table) {
		t.row("FROM", "TO")
		for _, m := range moves {
			t.row(m.From, cmp.Or(m.To, "not moved: "+m.Problem))
		}
	})
	if err == nil && slices.ContainsFunc(moves, func(m admin.Transfer) bool { return m.Problem != "" }) {
		return errors.New("some repositories have not moved: put that right, and run this again")
	}
	return err
}

type userList struct{ report }

func (c *userList) Run(ctx context.Context) error {
	accounts, err := admincall.Call(ctx, c.Client, admin.ListAccountsRoute, struct{}{})
	return c.print(accounts, err, func(t *table) {
		t.row("NAME", "KIND", "OPERATOR", "DISABLED", "PRIVATE BY DEFAULT")
		for _, a := range accounts {
			t.row(a.Name, a.Kind, yesNo(a.Operator), yesNo(a.Disabled), yesNo(a.PrivateByDefault))
		}
	})
}

type orgAdd struct {
	admincall.Client
	Name string `arg:"" help:"The new organisation's name."`
}

func (c *orgAdd) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.AddAccountRoute, admin.Account{Name: c.Name, Kind: accounts.Organisation})
	return confirm(err, "Added %s.", c.Name)
}

type orgDefault struct {
	admincall.Client
	Org        string `arg:"" help:"The organisation."`
	Visibility string `arg:"" enum:"private,public" help:"private or public."`
}

func (c *orgDefault) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.SetPrivateRoute, admin.Switch{Name: c.Org, On: c.Visibility == "private"})
	return confirm(err, "New repositories of %s are %s by default.", c.Org, c.Visibility)
}

type orgRemoveMember struct {
	admincall.Client
	Org  string `arg:"" help:"The organisation."`
	User string `arg:"" help:"The user or service account."`
}

func (c *orgRemoveMember) Run(ctx context.Context) error {
	err := c.set(ctx, admin.Membership{Org: c.Org, User: c.User, Role: "none"})
	return confirm(err, "%s is not a member of %s now.", c.User, c.Org)
}

// set changes a role, and warns if the organisation then has no admin.
func (c *orgRemoveMember) set(ctx context.Context, m admin.Membership) error {
	if _, err := admincall.Call(ctx, c.Client, admin.SetMemberRoute, m); err != nil {
		return err
	}
	members, err := admincall.Call(ctx, c.Client, admin.ListMembersRoute, c.Org) // Somebody who has left may not list them.
	if err == nil && !slices.ContainsFunc(members, func(m admin.Membership) bool { return m.Role == "admin" }) {
		fmt.Fprintf(os.Stderr, "Warning: %s has no admin, so only operators can manage its members.\n", c.Org)
	}
	return nil
}

type orgAddMember struct {
	orgRemoveMember
	Role *string `enum:"read,write,admin" help:"read, write or admin (default: write). Only with this flag is a member's role changed."`
}

func (c *orgAddMember) Run(ctx context.Context) error {
	m := admin.Membership{Org: c.Org, User: c.User, Role: "write", Was: "none"}
	if c.Role != nil {
		m.Role, m.Was = *c.Role, c.presentRole(ctx)
	}
	err := c.set(ctx, m)
	if m.Was != "none" && m.Was != m.Role {
		return confirm(err, "%s has the role %s in %s, in place of %s.", c.User, m.Role, c.Org, m.Was)
	}
	return confirm(err, "%s has the role %s in %s.", c.User, m.Role, c.Org)
}

// presentRole returns the role that the user has now, or "none" if the members cannot be listed.
// In that case the change that follows is refused too, and its error says why.
func (c *orgAddMember) presentRole(ctx context.Context) string {
	members, _ := admincall.Call(ctx, c.Client, admin.ListMembersRoute, c.Org)
	for _, m := range members {
		if strings.EqualFold(m.User, c.User) {
			return m.Role
		}
	}
	return "none"
}

type orgMembers struct {
	report
	Org string `arg:"" help:"The organisation."`
}

func (c *orgMembers) Run(ctx context.Context) error {
	members, err := admincall.Call(ctx, c.Client, admin.ListMembersRoute, c.Org)
	return c.print(members, err, func(t *table) {
		t.row("USER", "ROLE")
		for _, m := range members {
			t.row(m.User, m.Role)
		}
	})
}

type tokenCreate struct {
	admincall.Client
	User     string         `arg:"" name:"name" help:"The user or service account that the token stands for."`
	ReadOnly bool           `help:"The token can change nothing."`
	Scope    []string       `placeholder:"OWNER[/NAME]" sep:"none" help:"Open only this owner's repositories, or this one. Write a dataset as datasets/OWNER/NAME, and a bucket as buckets/OWNER/NAME. Repeat it for more."`
	Expires  *time.Duration `placeholder:"TIME" help:"How long the token lasts, such as 720h (default: for ever)."`
	Label    string         `default:"cli" help:"What the token is for."`
}

// Validate refuses a lifetime of zero, which the hub would take for no end.
func (c *tokenCreate) Validate() error {
	if c.Expires != nil && *c.Expires <= 0 {
		return errors.New("--expires must be more than zero; leave it out for a token that lasts for ever")
	}
	return nil
}

func (c *tokenCreate) Run(ctx context.Context) error {
	route := admin.CreateTokenRoute
	if len(c.Scope) > 0 {
		route = admin.CreateScopedTokenRoute
	}
	token := admin.NewToken{User: c.User, Name: c.Label, ReadOnly: c.ReadOnly, Scope: c.Scope}
	if c.Expires != nil {
		token.Lifetime = *c.Expires
	}
	t, err := admincall.Call(ctx, c.Client, route, token)
	return confirm(err, "%s", t.Secret)
}

type tokenList struct {
	report
	User string `arg:"" name:"name" help:"The user or service account."`
}

func (c *tokenList) Run(ctx context.Context) error {
	tokens, err := admincall.Call(ctx, c.Client, admin.ListTokensRoute, c.User)
	return c.print(tokens, err, func(t *table) {
		t.row("ID", "LABEL", "READ-ONLY", "CREATED", "EXPIRES", "SCOPE")
		for _, token := range tokens {
			t.row(token.ID, token.Name, yesNo(token.ReadOnly), when(token.Created), when(token.Expires), cmp.Or(strings.Join(token.Scope, " "), "everything"))
		}
	})
}

type tokenRevoke struct {
	admincall.Client
	User string `arg:"" name:"name" help:"The user or service account."`
	ID   uint64 `arg:"" help:"The token's id, from 'token list'."`
}

func (c *tokenRevoke) Run(ctx context.Context) error {
	_, err := admincall.Call(ctx, c.Client, admin.RevokeTokenRoute, admin.Token{User: c.User, ID: c.ID})
	return confirm(err, "Revoked token %d of %s.", c.ID, c.User)
}
