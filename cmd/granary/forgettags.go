package main

import (
	"context"

	"granary/internal/client/admincall"
	"granary/internal/gateway/admin"
)

func init() {
	addCommand(operating, "forget-tags", "Let a purge, a squash or retention take the commits that deleted tags would keep for --gc-grace.", &forgetTagsCmd{})
}

type forgetTagsCmd struct {
	admincall.Client
	repoType
	Repo string `arg:"" help:"The repository."`
	Tag  string `xor:"which" required:"" placeholder:"NAME" help:"One deleted tag."`
	All  bool   `xor:"which" required:"" help:"Every deleted tag, also one that somebody is about to make again."`
}

func (c *forgetTagsCmd) Run(ctx context.Context) error {
	kind, name := c.split(c.Repo)
	n, err := admincall.Call(ctx, c.Client, admin.ForgetTagsRoute, admin.ForgetTags{Type: kind, Repo: name, Tag: c.Tag, All: c.All})
	return confirm(err, "Deleted tags that no longer keep their commits: %d.", n)
}
