package main

import (
	"encoding/json"
	"fmt"
	"io"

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

// config gives flags their values from a file. Unlike kong's own reader, it
// refuses unknown keys: a misspelt tls-cert must not mean plain HTTP.
type config map[string]any

func loadConfig(r io.Reader) (kong.Resolver, error) {
	var c config
	err := json.NewDecoder(r).Decode(&c)
	return c, err
}

func (c config) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	return c[flag.Name], nil
}

func (c config) Validate(app *kong.Application) error {
	known := map[string]bool{}
	err := kong.Visit(app, func(v kong.Visitable, next kong.Next) error {
		if flag, ok := v.(*kong.Flag); ok {
			known[flag.Name] = true
		}
		return next(nil)
	})
	for name := range c {
		if !known[name] {
			return fmt.Errorf("the configuration file sets %q, which is not a flag", name)
		}
	}
	return err
}
