package main

import (
	"context"
	"fmt"

	"github.com/alecthomas/kong"

	"granary/internal/node"
)

func init() { addCommand(deploying, "node", "Run one node in the foreground.", &nodeCmd{}) }

type nodeCmd struct {
	Config kong.ConfigFlag `placeholder:"FILE" help:"Read flags from a JSON object, such as {\"name\": \"host-7\"}. The command line wins, but may not replace a bucket."`

	Control node.Control `cmd:"" help:"Keep a replica of the catalog."`
	Stager  node.Stager  `cmd:"" help:"Hold new bundles until they are on the hosts, and repair."`
	Gateway node.Gateway `cmd:"" help:"Serve clients."`
	Host    node.Host    `cmd:"" help:"Hold encrypted shards."`
	Hosts   nodeHosts    `cmd:"" help:"Run many hosts in one process, as for object storage."`
}

type nodeHosts struct {
	Files []string `arg:"" name:"file" help:"Each host's flags, as for --config. The first also says how to log."`
}

func (c *nodeHosts) Run(ctx context.Context) error {
	var hosts []node.Host
	for _, file := range c.Files {
		command, err := newParser(ctx).Parse([]string{"node", "--config=" + file, "host"})
		if err != nil {
			return fmt.Errorf("%s: %s", file, err.Error()) // kong would show the usage of the wrong command for its own error
		}
		hosts = append(hosts, command.Selected().Target.Interface().(node.Host))
	}
	return node.RunHosts(ctx, hosts)
}
