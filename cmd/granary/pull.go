package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull"
	"granary/internal/client/pull/keeper"
)

func init() {
	addCommand(pulling, "pull", "Put a revision in the Hugging Face cache or a folder, fetching only what is new.", &pullCmd{})
}

type pullCmd struct {
	revision
	LocalDir    string        `placeholder:"DIR" help:"Fill this folder and not the cache."`
	Include     []string      `placeholder:"GLOB" sep:"none" help:"Take only the files that match. May be repeated."`
	Exclude     []string      `placeholder:"GLOB" sep:"none" help:"Leave out the files that match. May be repeated."`
	Peers       peerFlags     `embed:""`
	Serving     serveFlags    `embed:""`
	Name        string        `placeholder:"NAME" help:"What 'granary status' calls this server (default: its host name)."`
	Follow      bool          `help:"Keep running, and pull again whenever the revision moves."`
	Keep        *int          `placeholder:"N" help:"Leave in the cache the last N revisions that this has pulled. Without it, a follower removes the oldest only to make room."`
	Exec        string        `placeholder:"COMMAND" help:"Run this shell command after each switch, with GRANARY_COMMIT, GRANARY_PATH, GRANARY_STEP and GRANARY_PREVIOUS_COMMIT set. If it fails, this server counts as failed."`
	ExecTimeout time.Duration `default:"15m" placeholder:"TIME" help:"How long that command may take (default: 15m)."`
	JSON        bool          `help:"Print a line of JSON for each pull."`
}

func (*pullCmd) Help() string {
	return "It finds the hub, the token and the cache as hf does. It succeeds only once every file has the SHA-256 " +
		"that one commit lists, and then prints their folder. If it is interrupted, run it again: it keeps what it has fetched."
}

func (c *pullCmd) Validate() error {
	if c.Keep != nil && *c.Keep < 1 {
		return errors.New("--keep must be at least 1, since the live revision always stays")
	} else if c.Keep != nil && *c.Keep > 1 && c.LocalDir != "" {
		return errors.New("--keep is for the cache: a --local-dir has only one revision")
	}
	return cmp.Or(c.Serving.check(c.Follow), checkPatterns(c.Include, c.Exclude))
}

func (c *pullCmd) Run(ctx context.Context) error {
	kind, name := c.repo()
	hub, cacheDir, err := hubcall.FromEnvironment(string(kind), name)
	if err != nil {
		return err
	}
	p := &pull.Puller{Hub: hub, Revision: c.Revision, CacheDir: cacheDir, LocalDir: c.LocalDir, Include: c.Include, Exclude: c.Exclude,
		Say: func(message string) { fmt.Fprintln(os.Stderr, printable(message)) }, Watch: watchPull}
	hub.Warn = p.Say
	if c.Keep != nil {
		p.Keep = *c.Keep
	}
	release := func() (wait func(context.Context)) { return func(context.Context) {} }
	host, _ := os.Hostname() // the name is only for reports, so it may be empty
	server := pull.Server{Name: cmp.Or(c.Name, host), Rack: c.Peers.place(), Exec: c.Exec, Follows: c.Follow}
	if c.Exec != "" {
		p.ReloadBy(c.Exec, c.ExecTimeout, server.Name)
		keeper.ReapOrphans()
	}
	if !c.Peers.NoPeers {
		node, err := c.Peers.join(p, c.Follow)
		if err != nil {
			return err
		}
		defer node.Close()
		release, server.FromPeers = node.Release, node.Received
	}
	if c.Serving.Serve != "" {
		stop, err := c.Serving.start(p)
		if err != nil {
			return err
		}
		defer stop()
	}
	defer p.Report(server)()
	if c.Follow {
		return onOneLine(p.Follow(ctx, c.print))
	}
	result, err := p.Pull(ctx)
	if err != nil {
		return onOneLine(err)
	}
	if err := c.print(result); err != nil {
		return err
	}
	linger := release()
	if err := p.ReloadAfter(ctx, result); err != nil {
		return err
	}
	linger(ctx)
	return nil
}

// onOneLine keeps a file's name or the hub's words from passing for a line of the pull's own.
func onOneLine(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(printable(err.Error()))
}

func (c *pullCmd) print(r pull.Result) error {
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(r)
	}
	fmt.Fprintf(os.Stderr, "Commit %.12s: %s from the hub, %s from peers, %s from this disk.\n", r.Commit, size(r.Bytes.Hub), size(r.Bytes.Peers), size(r.Bytes.Local))
	return confirm(nil, "%s", r.Path)
}

func watchPull(p *pull.Progress) (stop func()) {
	return showProgress(func() string {
		done, total := p.Done.Load(), p.Total.Load()
		return fmt.Sprintf("Pulling: %s of %s%s", size(done), size(total), share(done, total, ", %.0f%%"))
	})
}
