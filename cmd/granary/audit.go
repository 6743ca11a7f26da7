package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/auditlog"
	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
)

func init() { addCommand(operating, "audit", "List who changed what, the oldest first.", &auditCmd{}) }

type auditCmd struct {
	report
	repoType
	Repo  string `help:"Only this repository, also if it has been deleted or renamed."`
	User  string `help:"Only what this user did."`
	Since moment `placeholder:"TIME" help:"Such as 36h (ago), 2030-12-31 or 2030-12-31T09:00:00Z."`
	Until moment `placeholder:"TIME" help:"The same."`
	Last  uint   `placeholder:"N" help:"Only the newest N entries."`
}

// moment is a time on the command line.
type moment struct{ at time.Time }

func (m *moment) UnmarshalText(text []byte) (err error) {
	if ago, err := time.ParseDuration(string(text)); err == nil {
		m.at = time.Now().Add(-ago)
		return nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if m.at, err = time.ParseInLocation(layout, string(text), time.Local); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%q is not a time such as 36h, 2030-12-31 or 2030-12-31T09:00:00Z", text)
}

func (c *auditCmd) Run(ctx context.Context) error {
	filter, entries := admin.AuditFilter{User: c.User, Since: c.Since.at, Until: c.Until.at}, []auditlog.TrailEntry{}
	filter.Type, filter.Repo = c.split(c.Repo)
	for more := true; more; {
		page, err := admincall.Call(ctx, c.Client, admin.AuditRoute, filter)
		if err != nil {
			return err
		}
		entries, filter.Before, more = append(entries, page.Entries...), page.Next, page.Next != 0
		if c.Last > 0 && uint(len(entries)) >= c.Last {
			entries, more = entries[:c.Last], false
		}
	}
	slices.Reverse(entries)
	return c.print(entries, nil, func(t *table) {
		t.row("TIME", "USER", "ACTION", "REPOSITORY", "DETAIL")
		for _, e := range entries {
			t.row(e.Time.Local().Format(time.DateTime), cmp.Or(e.User, "(the hub)"), e.Action, cmp.Or(repos.Repo{Type: e.RepoType, Name: e.Repo}.DisplayName(), "-"), e.Detail)
		}
	})
}
