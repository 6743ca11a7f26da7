package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"granary/internal/client/hubcall"
	"granary/internal/client/push"
)

func init() {
	addCommand(pulling, "push", "Make one commit of a folder, sending only what is new.", &pushCmd{})
}

type pushCmd struct {
	Repo     string   `arg:"" help:"Such as admin/model, or datasets/admin/corpus. It is created if it does not exist."`
	Folder   string   `arg:"" type:"path" help:"Its files go to the top of the repository."`
	Revision string   `default:"main" placeholder:"BRANCH" help:"The branch, which is created if it does not exist (default: main)."`
	Message  string   `default:"Push a folder" placeholder:"TEXT" help:"The commit's message."`
	Include  []string `placeholder:"GLOB" sep:"none" help:"Push only the files that match. May be repeated."`
	Exclude  []string `placeholder:"GLOB" sep:"none" help:"Leave out the files that match. May be repeated."`
	Delete   []string `placeholder:"GLOB" sep:"none" help:"In the same commit, delete the branch's other files that match. May be repeated."`
	JSON     bool     `help:"Print a line of JSON."`
	repoType
}

func (*pushCmd) Help() string {
	return "It finds the hub and the token as hf does, commits the files that 'hf upload' would, and prints the commit's id. " +
		"If it is interrupted, run it again: it does not send again what has arrived."
}

func (c *pushCmd) Run(ctx context.Context) error {
	kind, name := c.split(c.Repo)
	hub, _, err := hubcall.FromEnvironment(string(kind), name)
	if err != nil {
		return err
	}
	p := &push.Pusher{Hub: hub, Folder: c.Folder, Branch: c.Revision, Message: c.Message, Include: c.Include, Exclude: c.Exclude, Delete: c.Delete,
		StateDir: filepath.Join(hubcall.Home(), "granary", "push"), Say: func(message string) { fmt.Fprintln(os.Stderr, printable(message)) }}
	stop := showProgress(func() string {
		read, total := p.Progress.Read.Load(), p.Progress.Total.Load()
		return fmt.Sprintf("Pushing: read %s of %s%s, and sent %s", size(read), size(total), share(read, total, ", %.0f%%"), size(hub.Sent()))
	})
	r, err := p.Push(ctx)
	stop()
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(r)
	}
	fmt.Fprintf(os.Stderr, "Pushed %s to %s of %s, by sending %s.\n", size(r.Bytes.Size), c.Revision, hub.Repo, size(r.Bytes.Sent))
	return confirm(nil, "%s", r.Commit)
}
