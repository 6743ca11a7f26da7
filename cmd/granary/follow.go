package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"granary/internal/client/channel"
	"granary/internal/client/follow"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull"
)

func init() {
	addHiddenCommand("python-follower", "Follow a revision in memory, for the Python package's Follower.", &followCmd{})
}

type followCmd struct {
	revision
	Peers peerFlags `embed:""`
	Name  string    `help:"What 'granary status' calls this server (default: its host name)."`
}

func (c *followCmd) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE) // It may outlive the process that reads its output.
	process, err := channel.FromStdin()
	if err != nil {
		return err
	}
	os.Stdin.Close() // The channel has a copy, and the process must see it closed.
	kind, name := c.repo()
	hub, _, err := hubcall.FromEnvironment(string(kind), name)
	if err != nil {
		return follow.Refuse(process, err)
	}
	meeting := &follow.Meeting{Subject: fmt.Sprintf("%q %q %#v", version, hub.Endpoint, *c), Token: hub.Token}
	if joined, err := meeting.Join(process); joined {
		return err
	}
	// The folder only tells servers of one name apart in reports, and this one has none.
	p := &pull.Puller{Hub: hub, Revision: c.Revision, CacheDir: "/"}
	follower := follow.New(p)
	host, _ := os.Hostname() // the name is only for reports, so it may be empty
	server := pull.Server{Name: cmp.Or(c.Name, host), Rack: c.Peers.place(), Follows: true}
	if !c.Peers.NoPeers {
		node, err := c.Peers.join(p, true)
		if err != nil {
			return follow.Refuse(process, err)
		}
		defer node.Close()
		server.FromPeers = node.Received
	}
	defer p.Report(server)()
	return follower.Run(ctx, process, meeting)
}
