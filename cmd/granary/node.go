package main

import (
	"github.com/alecthomas/kong"

	"granary/internal/node"
)

func init() { addCommand(deploying, "node", "Run one node in the foreground.", &nodeCmd{}) }

type nodeCmd struct {
	Config kong.ConfigFlag `placeholder:"FILE" help:"Read flags from a JSON object, such as {\"name\": \"host-7\"}. The command line wins."`

	Control node.Control `cmd:"" help:"Keep a replica of the catalog."`
	Stager  node.Stager  `cmd:"" help:"Hold new bundles until they are on the hosts, and repair."`
	Gateway node.Gateway `cmd:"" help:"Serve clients."`
	Host    node.Host    `cmd:"" help:"Hold encrypted shards."`
}
