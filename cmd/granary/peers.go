package main

import (
	"fmt"
	"net"
	"time"

	"granary/internal/client/pull"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/swarm"
	"granary/internal/format/peering"
)

// peerFlags say how a pull shares parts with other servers.
//
// With Rack, about one copy crosses into a rack. With Site, 1.1 to 1.4 cross its link, and up to 2.1 after a cut. Both are off because
// a server cannot tell where it is. Set them wherever servers share a link that is slower than those between them.
// See journal/pull-peers.md and journal/a-standing-fleet.md.
type peerFlags struct {
	Listen  string        `default:":0" placeholder:"ADDR" help:"Where peers reach this server. Port 0, the default, picks a free one."`
	Rack    string        `placeholder:"NAME" help:"Fetch from servers with the same name, so that each part crosses into the rack about once."`
	Site    string        `placeholder:"NAME" help:"Have only servers with the same name as peers, so that each part crosses the site's link to the hub about once."`
	NoPeers bool          `help:"Fetch only from the hub, and serve nobody."`
	Linger  time.Duration `default:"1m" placeholder:"TIME" help:"The longest to go on serving peers once the files are in place (default: 1m)."`
}

// place says where the server is, for the operator's status.
func (f peerFlags) place() string {
	if f.Site == "" || f.Rack == "" {
		return f.Site + f.Rack
	}
	return f.Site + "/" + f.Rack
}

// join makes p use peers, and returns the node that does so.
func (f peerFlags) join(p *pull.Puller, follows bool) (*swarm.Node, error) {
	if max(len(f.Site), len(f.Rack)) > peering.MaxRackLen {
		return nil, fmt.Errorf("--site and --rack can have at most %d bytes", peering.MaxRackLen)
	}
	if f.Linger < 0 {
		return nil, fmt.Errorf("--linger cannot be negative")
	}
	listener, err := net.Listen("tcp", f.Listen)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for peers; change --listen or use --no-peers: %w", err)
	}
	cfg := swarm.Config{Hub: p.Hub, Listener: listener, Dial: new(net.Dialer).DialContext, Rack: f.Rack, Site: f.Site, Linger: f.Linger, Say: p.Say}
	if follows {
		// A member counts on the others to fetch the same parts, so the name also says how a step is cut into those.
		cfg.Fleet = fmt.Sprintf("records %q %q %q", p.Revision, p.Include, p.Exclude)
	}
	node := swarm.New(cfg)
	p.Fetcher, p.Hold = func(string) parts.Fetcher { return node }, node.Hold
	p.SharesRecipes = node.IsInLargeSite
	return node, nil
}
