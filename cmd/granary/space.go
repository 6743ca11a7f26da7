package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"granary/internal/catalog/repos/policies"
	"granary/internal/client/admincall"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/admin"
	"granary/internal/node"
)

func init() {
	addCommand(operating, "space", "Show who uses the space, and what deleting it would free.", &spaceCmd{})
	addCommand(operating, "retain", "Show, try or set which old large files a repository keeps.", &retainCmd{})
	addCommand(operating, "quota", "Set or remove an owner's quota.", &quotaCmd{})
}

type spaceCmd struct {
	report
	Owner string `arg:"" optional:"" help:"Show only this user or organisation."`
}

func (c *spaceCmd) Run(ctx context.Context) error {
	s, err := admincall.Call(ctx, c.Client, admin.SpaceRoute, c.Owner)
	freed := func(u admin.Usage) string {
		if u.FreedBytes == nil {
			return "-"
		}
		return size(*u.FreedBytes)
	}
	return c.print(s, err, func(t *table) {
		t.row("OWNER", "LOGICAL", "DELETING FREES", "QUOTA")
		for _, u := range s.Owners {
			quota := "-"
			if u.StoredBytes != nil {
				quota = size(u.QuotaBytes) + " stored" + share(*u.StoredBytes, u.QuotaBytes, " (%.0f%% used)")
			} else if u.QuotaBytes > 0 {
				quota = size(u.QuotaBytes) + share(u.LogicalBytes, u.QuotaBytes, " (%.0f%% used)")
			}
			t.row(u.Name, size(u.LogicalBytes), freed(u), quota)
		}
		t.row()
		t.row("REPOSITORY", "LOGICAL", "DELETING FREES")
		for _, u := range s.Repos {
			t.row(u.Name, size(u.LogicalBytes), freed(u))
		}
		t.row()
		if s.Counted.IsZero() {
			t.row("What deleting frees is still being counted. Ask again in a few minutes.")
		} else {
			t.row("What deleting frees is as of " + when(s.Counted) + ", before erasure coding.")
			t.row("It leaves out whatever other repositories share, or need as the base of a patch.")
		}
	})
}

type retainCmd struct {
	report
	repoType
	Repo    string         `arg:"" help:"Such as admin/model or datasets/admin/corpus. An owner's name alone stands for the default of its repositories."`
	Last    *int           `placeholder:"N" xor:"last" help:"Keep each upload until N later, complete ones have sent all of its files again."`
	Within  *time.Duration `placeholder:"TIME" xor:"within" help:"Keep whatever a branch has had in this time, such as 720h. With --last, what either keeps stays."`
	KeepAll bool           `xor:"last,within" help:"Keep everything, whatever the owner's default."`
	Remove  bool           `xor:"last,within" help:"Remove the rule. A repository then follows its owner's default."`
	DryRun  bool           `help:"Change nothing, and say what would go and how much that frees."`
}

func (*retainCmd) Help() string {
	return "From the next cleanup pass on, large files that the rule does not keep are purged. " +
		"What a branch's head, an open pull request or a tag's last three commits have always stays. With no flag, this shows the rule."
}

func (c *retainCmd) request() (admin.Retain, error) {
	in, rule := admin.Retain{Remove: c.Remove, DryRun: c.DryRun}, policies.Rule{}
	in.Type, in.Repo = c.split(c.Repo)
	if !strings.Contains(c.Repo, "/") {
		in.Repo, in.Owner = "", c.Repo
	}
	if c.Last != nil {
		rule.Last = *c.Last
	}
	if c.Within != nil {
		rule.Within = *c.Within
	}
	if c.Last != nil && rule.Last <= 0 || c.Within != nil && rule.Within <= 0 {
		return in, errors.New("--last and --within must be above zero; --remove takes a rule away")
	}
	if c.KeepAll || rule != (policies.Rule{}) {
		in.Rule = &rule
	}
	return in, nil
}

func (c *retainCmd) Run(ctx context.Context) error {
	in, err := c.request()
	if err != nil {
		return err
	}
	r, err := admincall.Call(ctx, c.Client, admin.RetainRoute, in)
	if err == nil && !in.DryRun && r.Rule.Last > 0 {
		r.Doubts = c.doubts(ctx, in)
	}
	return c.print(r, err, func(t *table) {
		defer printDoubts(t, r.Doubts)
		switch {
		case r.DryRun != nil:
			printDryRun(t, *r.DryRun)
			return
		case in.Repo == "":
			t.row(fmt.Sprintf("Repositories of %s that have no rule of their own keep %s.", c.Repo, r.Rule))
		case r.Own || r.Rule == policies.Rule{}:
			t.row(fmt.Sprintf("%s keeps %s.", c.Repo, r.Rule))
		default:
			t.row(fmt.Sprintf("%s keeps %s, by its owner's default.", c.Repo, r.Rule))
		}
		if r.Rule != (policies.Rule{}) {
			t.row("Each cleanup pass purges the other large files, unless a branch's head, an open pull request or a tag's last three commits have them. --dry-run lists them.")
		}
	})
}

// doubts asks a dry run where the rule in force keeps more than it asks for. The rule stands whatever comes of that, so this
// gives none if it takes long, or if the user may only read.
func (c *retainCmd) doubts(ctx context.Context, in admin.Retain) []leaderapi.Doubt {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	tried, _ := admincall.Call(ctx, c.Client, admin.RetainRoute, admin.Retain{Type: in.Type, Repo: in.Repo, Owner: in.Owner, DryRun: true})
	return tried.Doubts
}

func printDryRun(t *table, d leaderapi.DryRun) {
	if d.Files == 0 && d.Later == nil {
		t.row("Nothing would go. What a branch's head, an open pull request or a tag's last three commits have always stays.")
		return
	}
	if d.Files > 0 {
		printExpiring(t, d, "at the next cleanup pass")
	}
	if d.Later != nil {
		printExpiring(t, *d.Later, "later, by age")
	}
	t.row("Nothing was changed.")
}

func printExpiring(t *table, d leaderapi.DryRun, at string) {
	t.row("PUSHED", "SIZE", "REPOSITORY", "FILE")
	for _, f := range d.Listed {
		t.row(when(f.Pushed), size(f.Size), f.Repo, f.Path)
	}
	if more := d.Files - len(d.Listed); more > 0 {
		t.row("... and " + count(more, "other file"))
	}
	t.row(fmt.Sprintf("%s of %s would go %s, which frees %s of stored data.", count(d.Files, "file"), size(d.LogicalBytes), at, size(d.FreedBytes)))
}

// Stored charges a training step its patch, which is about a hundredth of its size. It is off because a push can then pass the quota
// before it is counted. Turn it on for owners who commit each step. journal/quotas-on-stored-bytes.md has the options.
type quotaCmd struct {
	admincall.Client
	Owner  string    `arg:"" help:"The user or organisation."`
	Size   node.Size `arg:"" optional:"" help:"The most bytes that its repositories may have, such as 50TB."`
	Stored bool      `xor:"stored" help:"Count the bytes that are stored, after deduplication and patches, and not each version's whole size."`
	Remove bool      `xor:"stored" help:"Remove the quota."`
}

func (c *quotaCmd) Run(ctx context.Context) error {
	if c.Remove == (c.Size > 0) {
		return errors.New("give either a size above zero or --remove; `granary space` shows the quotas")
	}
	q, err := admincall.Call(ctx, c.Client, admin.SetQuotaRoute, admin.NewQuota{Owner: c.Owner, Bytes: int64(c.Size), Stored: c.Stored})
	if c.Remove {
		return confirm(err, "%s has no quota.", q.Owner)
	} else if q.Stored {
		return confirm(err, "%s has a quota of %s of stored bytes. `granary space` will show what it uses.", q.Owner, size(q.Bytes))
	}
	return confirm(err, "%s has a quota of %s, and uses %s.", q.Owner, size(q.Bytes), size(q.Used))
}
