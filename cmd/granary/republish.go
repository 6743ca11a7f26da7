package main

import (
	"context"

	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
)

func init() {
	addCommand(operating, "republish", "After a restore or an accepted loss, make public again what was public.", &republishCmd{})
}

type republishCmd struct {
	report
	Owner  string `arg:"" optional:"" help:"The user or organisation whose repositories and default visibility to set back."`
	All    bool   `help:"Every owner's. This is for operators."`
	DryRun bool   `help:"Only list the repositories."`

	Upstream bool `help:"Serve the upstream hub's repositories again. First add every user and organisation that was lost, or a stranger's files are served under their names. This is for operators."`
}

func (c *republishCmd) Run(ctx context.Context) error {
	stop := waiting(func() string { return "Publishing" })
	done, err := admincall.Call(ctx, c.Client, admin.RepublishRoute, admin.Republish{Owner: c.Owner, All: c.All, DryRun: c.DryRun, Upstream: c.Upstream})
	stop()
	return c.print(done, err, func(t *table) {
		state := "public"
		if c.DryRun {
			state = "would be public"
		}
		t.row("REPOSITORY", "VISIBILITY")
		for _, name := range done.Public {
			t.row(name, state)
		}
		for _, name := range done.Changed {
			t.row(name, "private: it has changed since the restore, so only its admins can make it public")
		}
	})
}
