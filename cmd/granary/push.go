package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog/repos/parts"
	"granary/internal/client/hubcall"
	"granary/internal/client/push"
)

func init() {
	addCommand(pulling, "push", "Make one commit of a folder, sending only what is new.", &pushCmd{})
}

// KeepBase lets a trainer that overwrites or deletes its folder send a step as 0.009 of its size, where one with no base takes 0.86.
// It is off because it copies the weights after each push, and needs the room. Turn it on for such a trainer.
// journal/pushing-from-a-trainer.md has the figures.
//
// Early hides most of the servers' part of a step behind the push. It is off because whoever may read the repository can then fetch
// patches that may never be committed. Turn it on where followers take every step. journal/overlap.md has the figures.
type pushCmd struct {
	Repo     string        `arg:"" help:"Such as admin/model, or datasets/admin/corpus. It is created, as a private one, if it does not exist."`
	Folder   string        `arg:"" type:"path" help:"Its files go to the top of the repository."`
	Base     string        `type:"path" placeholder:"DIR" help:"An earlier version that the hub has, to send patches against (default: the folder that was pushed last)."`
	KeepBase bool          `help:"Keep a copy of the weights for the next push, if this folder will be overwritten or deleted."`
	Early    bool          `help:"Let the branch's followers patch their hidden copies during the push, so that they switch soon after the commit."`
	Revision string        `default:"main" placeholder:"BRANCH" help:"The branch, which is created if it does not exist (default: main)."`
	Message  string        `default:"Push a folder" placeholder:"TEXT" help:"The commit's message."`
	Include  []string      `placeholder:"GLOB" sep:"none" help:"Push only the files that match. May be repeated."`
	Exclude  []string      `placeholder:"GLOB" sep:"none" help:"Leave out the files that match. May be repeated."`
	Delete   []string      `placeholder:"GLOB" sep:"none" help:"In the same commit, delete the branch's other files that match. May be repeated."`
	Part     partFlag      `placeholder:"I/N" and:"part" help:"This folder is part I, counted from 0, of N that make one commit."`
	Step     string        `placeholder:"NAME" and:"part" help:"Names the commit that the parts are for. It must differ between a job's attempts."`
	Timeout  time.Duration `default:"30m" placeholder:"TIME" help:"How long a part that has been sent waits for the others (default: 30m)."`
	Public   bool          `help:"If the repository is created, let every user read it. One that exists stays as it is."`
	JSON     bool          `help:"Print a line of JSON."`
	repoType
}

// partFlag is the value of --part.
type partFlag struct{ number, of int }

func (p *partFlag) UnmarshalText(text []byte) error {
	number, of, _ := strings.Cut(string(text), "/")
	i, badNumber := strconv.Atoi(number)
	n, badCount := strconv.Atoi(of)
	if badNumber != nil || badCount != nil || i < 0 || i >= n || n > parts.MaxParts {
		return fmt.Errorf("write it as I/N, where N is at most %d and I is from 0 to N-1", parts.MaxParts)
	}
	*p = partFlag{i, n}
	return nil
}

func (c *pushCmd) Validate() error {
	switch {
	case c.Part.of > 0 && c.Step == "":
		return errors.New("--part needs a --step")
	case c.Timeout <= 0 || c.Timeout > parts.MaxWait:
		return fmt.Errorf("--timeout must be more than zero, and at most %v", parts.MaxWait)
	}
	// The hub would refuse these only after the upload.
	trial := parts.Send{Parts: 1, Delete: c.Delete, Contents: parts.Contents{Summary: c.Message}}
	trial.Name, trial.ID = cmp.Or(c.Step, "any"), parts.SenderID{1}
	return cmp.Or(checkPatterns(c.Include, c.Exclude, c.Delete), trial.Check())
}

func (*pushCmd) Help() string {
	return "It finds the hub and the token as hf does, commits the files that 'hf upload' would, and prints the commit's id. " +
		"If it is interrupted, run it again: it does not send again what has arrived."
}

func (c *pushCmd) Run(ctx context.Context) error {
	kind, name := c.split(c.Repo)
	hub, cacheDir, err := hubcall.FromEnvironment(string(kind), name)
	if err != nil {
		return err
	}
	p := &push.Pusher{Hub: hub, Folder: c.Folder, Branch: c.Revision, Message: c.Message, Include: c.Include, Exclude: c.Exclude, Delete: c.Delete,
		Part: push.Part{Number: c.Part.number, Of: c.Part.of, Step: c.Step, Timeout: c.Timeout},
		Base: c.Base, CacheDir: cacheDir, KeepBase: c.KeepBase, Early: c.Early, Public: c.Public,
		StateDir: filepath.Join(hubcall.Home(), "granary", "push"), Say: func(message string) { fmt.Fprintln(os.Stderr, printable(message)) }}
	stop := showProgress(func() string {
		if awaited := p.Progress.Waiting.Load(); awaited != nil {
			return "Waiting: " + *awaited
		}
		read, total := p.Progress.Read.Load(), p.Progress.Total.Load()
		return fmt.Sprintf("Pushing: read %s of %s%s, and sent %s", size(read), size(total), share(read, total, ", %.0f%%"), size(hub.Sent()))
	})
	r, err := p.Push(ctx)
	stop()
	if err != nil {
		return err
	}
	defer p.Finish(ctx)
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(r)
	}
	fmt.Fprintf(os.Stderr, "Pushed %s to %s of %s, by sending %s.\n", size(r.Bytes.Size), c.Revision, hub.Repo, size(r.Bytes.Sent))
	return confirm(nil, "%s", r.Commit)
}
