package main

import (
	"context"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/gateway/admin"
)

func init() {
	addCommand(operating, "user", "Add and list users and service accounts.", &struct {
		Add  userAdd  `cmd:"" help:"Add a user. Give them a token with 'token create'."`
		List userList `cmd:"" help:"List users, service accounts and organisations."`
	}{})
	addCommand(operating, "org", "Add organisations and manage their members.", &struct {
		Add          orgAdd          `cmd:"" help:"Add an organisation, with you as its first admin."`
		AddMember    orgAddMember    `cmd:"" help:"Add a member, or change their role."`
		RemoveMember orgRemoveMember `cmd:"" help:"Remove a member."`
		Members      orgMembers      `cmd:"" help:"List the members."`
	}{})
	addCommand(operating, "token", "Create, list and revoke access tokens.", &struct {
		Create tokenCreate `cmd:"" help:"Create a token and print it. It is shown only this once."`
		List   tokenList   `cmd:"" help:"List a user's tokens."`
		Revoke tokenRevoke `cmd:"" help:"End a token on every gateway at once."`
	}{})
}

type userAdd struct {
	admin.Client
	Name     string `arg:"" help:"The new account's name."`
	Service  bool   `help:"Make a service account, for a job. It cannot create tokens itself."`
	Operator bool   `help:"Let the account run the hub and manage every account."`
}

func (c *userAdd) Run(ctx context.Context) error {
	account := admin.Account{Name: c.Name, Kind: accounts.Person, Operator: c.Operator}
	if c.Service {
		account.Kind = accounts.Service
	}
	_, err := admin.AddAccountRoute.Call(ctx, c.Client, account)
	return confirm(err, "Added %s. To give them a token: granary token create %[1]s", c.Name)
}

type userList struct{ report }

func (c *userList) Run(ctx context.Context) error {
	accounts, err := admin.ListAccountsRoute.Call(ctx, c.Client, struct{}{})
	return c.print(accounts, err, func(t *table) {
		t.row("NAME", "KIND", "OPERATOR")
		for _, a := range accounts {
			t.row(a.Name, a.Kind, yesNo(a.Operator))
		}
	})
}

type orgAdd struct {
	admin.Client
	Name string `arg:"" help:"The new organisation's name."`
}

func (c *orgAdd) Run(ctx context.Context) error {
	_, err := admin.AddAccountRoute.Call(ctx, c.Client, admin.Account{Name: c.Name, Kind: accounts.Organisation})
	return confirm(err, "Added %s.", c.Name)
}

type orgRemoveMember struct {
	admin.Client
	Org  string `arg:"" help:"The organisation."`
	User string `arg:"" help:"The user or service account."`
}

func (c *orgRemoveMember) Run(ctx context.Context) error {
	_, err := admin.SetMemberRoute.Call(ctx, c.Client, admin.Membership{Org: c.Org, User: c.User, Role: "none"})
	return confirm(err, "%s is not a member of %s now.", c.User, c.Org)
}

type orgAddMember struct {
	orgRemoveMember
	Role string `default:"write" enum:"read,write,admin" help:"read, write or admin."`
}

func (c *orgAddMember) Run(ctx context.Context) error {
	_, err := admin.SetMemberRoute.Call(ctx, c.Client, admin.Membership{Org: c.Org, User: c.User, Role: c.Role})
	return confirm(err, "%s has the role %s in %s.", c.User, c.Role, c.Org)
}

type orgMembers struct {
	report
	Org string `arg:"" help:"The organisation."`
}

func (c *orgMembers) Run(ctx context.Context) error {
	members, err := admin.ListMembersRoute.Call(ctx, c.Client, c.Org)
	return c.print(members, err, func(t *table) {
		t.row("USER", "ROLE")
		for _, m := range members {
			t.row(m.User, m.Role)
		}
	})
}

type tokenCreate struct {
	admin.Client
	User     string        `arg:"" name:"name" help:"The user or service account that the token stands for."`
	ReadOnly bool          `help:"The token can change nothing."`
	Expires  time.Duration `placeholder:"TIME" help:"How long the token lasts, such as 720h (default: for ever)."`
	Label    string        `default:"cli" help:"What the token is for."`
}

func (c *tokenCreate) Run(ctx context.Context) error {
	t, err := admin.CreateTokenRoute.Call(ctx, c.Client, admin.NewToken{User: c.User, Name: c.Label, ReadOnly: c.ReadOnly, Lifetime: c.Expires})
	return confirm(err, "%s", t.Secret)
}

type tokenList struct {
	report
	User string `arg:"" name:"name" help:"The user or service account."`
}

func (c *tokenList) Run(ctx context.Context) error {
	tokens, err := admin.ListTokensRoute.Call(ctx, c.Client, c.User)
	return c.print(tokens, err, func(t *table) {
		t.row("ID", "LABEL", "READ-ONLY", "CREATED", "EXPIRES")
		for _, token := range tokens {
			t.row(token.ID, token.Name, yesNo(token.ReadOnly), when(token.Created), when(token.Expires))
		}
	})
}

type tokenRevoke struct {
	admin.Client
	User string `arg:"" name:"name" help:"The user or service account."`
	ID   uint64 `arg:"" help:"The token's id, from 'token list'."`
}

func (c *tokenRevoke) Run(ctx context.Context) error {
	_, err := admin.RevokeTokenRoute.Call(ctx, c.Client, admin.Token{User: c.User, ID: c.ID})
	return confirm(err, "Revoked token %d of %s.", c.ID, c.User)
}
