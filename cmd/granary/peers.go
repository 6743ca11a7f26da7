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
type peerFlags struct {
	Listen  string        `default:":0" placeholder:"ADDR" help:"Where peers reach this server. Port 0, the default, picks a free one."`
	Rack    string        `placeholder:"NAME" help:"Fetch from servers with the same name, so that each part crosses into the rack about once."`
	NoPeers bool          `help:"Fetch only from the hub, and serve nobody."`
	Linger  time.Duration `default:"1m" placeholder:"TIME" help:"The longest to go on serving peers once the files are in place (default: 1m)."`
}

// join makes p use peers, and returns the node that does so.
func (f peerFlags) join(p *pull.Puller) (*swarm.Node, error) {
	if len(f.Rack) > peering.MaxRackLen {
		return nil, fmt.Errorf("--rack can have at most %d bytes", peering.MaxRackLen)
	}
	if f.Linger < 0 {
		return nil, fmt.Errorf("--linger cannot be negative")
	}
	listener, err := net.Listen("tcp", f.Listen)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for peers; change --listen or use --no-peers: %w", err)
	}
	node := swarm.New(swarm.Config{Hub: p.Hub, Listener: listener, Dial: new(net.Dialer).DialContext, Rack: f.Rack, Linger: f.Linger, Say: p.Say})
	p.Fetcher = func(string) parts.Fetcher { return node }
	return node, nil
}
