package main

import (
	"cmp"
	"context"
)

type pushCmd struct {
	Repo       string       `help:"The repository. Default: a new one."`
	Checkpoint versionFlags `embed:""`
	Share      shareFlags   `embed:""`
	Check      bool         `help:"Push nothing. Download this machine's files, and compare them with that version by SHA-256."`
	Target     targetFlags  `embed:""`
}

func (c *pushCmd) Run(ctx context.Context, out *figures) error {
	whole := c.Checkpoint.checkpoint(out)
	share, err := c.Share.of(whole)
	if err != nil {
		return err
	}
	return c.Target.with(func(t *target) (err error) {
		m, repo := &meter{}, cmp.Or(c.Repo, t.repo())
		client := t.client(c.Share.Machine, m)
		job := func() error { _, err := push(ctx, client, repo, share.Files); return err }
		if c.Check {
			sums := digests(share)
			job = func() error { _, err := download(ctx, client, repo, sums, true); return err }
		}
		var seconds float64
		spent, err := t.measureUsage(func() (err error) { seconds, err = timed(job); return err })
		if err != nil {
			return err
		}
		m.print()
		out.set("repo", repo)
		out.set("seconds", seconds)
		out.set("files_gb", gb(share.Size()))
		out.set("changed_gb", gb(whole.Changed))
		out.set("sent_gb", gb(m.sent))
		out.set("received_gb", gb(m.received))
		out.set("host_read_gb", gb(spent.hostOut))
		if !c.Check {
			out.set("manifest_s", m.quantile("manifest_s", 1))
			out.set("commit_s", m.quantile("commit_s", 1))
		}
		out.set("failed_tries", m.failedTries)
		t.peakMemory(out)
		return nil
	})
}
