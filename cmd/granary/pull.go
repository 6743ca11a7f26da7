package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull"
)

func init() {
	addCommand(pulling, "pull", "Put a revision in the Hugging Face cache or a folder, fetching only what is new.", &pullCmd{})
}

type pullCmd struct {
	revision
	LocalDir string    `placeholder:"DIR" help:"Fill this folder and not the cache."`
	Include  []string  `placeholder:"GLOB" sep:"none" help:"Take only the files that match. May be repeated."`
	Exclude  []string  `placeholder:"GLOB" sep:"none" help:"Leave out the files that match. May be repeated."`
	Peers    peerFlags `embed:""`
	Name     string    `placeholder:"NAME" help:"What 'granary status' calls this server (default: its host name)."`
	Follow   bool      `help:"Keep running, and pull again whenever the revision moves."`
	JSON     bool      `help:"Print a line of JSON for each pull."`
}

func (*pullCmd) Help() string {
	return "It finds the hub, the token and the cache as hf does. It succeeds only once every file has the SHA-256 " +
		"that one commit lists, and then prints their folder. If it is interrupted, run it again: it keeps what it has fetched."
}

func (c *pullCmd) Run(ctx context.Context) error {
	kind, name := c.repo()
	hub, cacheDir, err := hubcall.FromEnvironment(string(kind), name)
	if err != nil {
		return err
	}
	p := &pull.Puller{Hub: hub, Revision: c.Revision, CacheDir: cacheDir, LocalDir: c.LocalDir, Include: c.Include, Exclude: c.Exclude,
		Say: func(message string) { fmt.Fprintln(os.Stderr, printable(message)) }, Watch: watchPull}
	release := func() (wait func(context.Context)) { return func(context.Context) {} }
	host, _ := os.Hostname() // the name is only for reports, so it may be empty
	server := pull.Server{Name: cmp.Or(c.Name, host), Rack: c.Peers.Rack, Follows: c.Follow}
	if !c.Peers.NoPeers {
		node, err := c.Peers.join(p)
		if err != nil {
			return err
		}
		defer node.Close()
		release, server.FromPeers = node.Release, node.Received
	}
	defer p.Report(server)()
	result, err := p.Pull(ctx)
	if err != nil && c.Follow && ctx.Err() != nil {
		return nil // Being stopped is how a follower ends.
	} else if err != nil {
		return errors.New(printable(err.Error()))
	}
	if err := c.print(result); err != nil {
		return err
	}
	linger := release()
	if !c.Follow {
		linger(ctx)
		return nil
	}
	return p.Follow(ctx, result.Commit, func(r pull.Result) error {
		release()
		return c.print(r)
	})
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
