package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
)

func init() {
	addCommand(operating, "reinstate", "After a restore, let suspended accounts in again with the tokens and roles that they now have.", &reinstateCmd{})
}

type reinstateCmd struct {
	report
	User   string `arg:"" optional:"" help:"One user or service account."`
	All    bool   `help:"Every suspended account. First revoke, remove and disable again what had been since the backup."`
	DryRun bool   `help:"Only list the accounts."`
}

func (c *reinstateCmd) Run(ctx context.Context) error {
	all, err := admincall.Call(ctx, c.Client, admin.ReinstateRoute, admin.Reinstate{User: c.User, All: c.All, DryRun: c.DryRun})
	if err == nil && !c.DryRun {
		fmt.Fprintf(os.Stderr, "Accounts reinstated: %d.\n", len(all))
	}
	return c.print(all, err, func(t *table) {
		t.row("USER", "OPERATOR", "DISABLED", "TOKENS", "ROLES")
		for _, a := range all {
			t.row(a.Name, yesNo(a.Operator), yesNo(a.Disabled), a.Tokens, strings.Join(a.Roles, " "))
		}
	})
}
