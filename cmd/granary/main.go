// Granary is a self-hosted hub for models and datasets. This one binary runs
// every kind of node, a whole cluster on one machine, and the operator's commands.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"granary/internal/control"
	"granary/internal/gateway"
)

var version = "dev" // set by the Makefile

// Each file of this package adds its commands here.
var (
	commands = map[string][]kong.Option{} // by heading
	byName   = map[string]kong.Option{}
)

const description = `A self-hosted hub for models and datasets that speaks the Hugging Face API.

To try it, run 'granary up --dir cluster' and paste the two lines that it prints into another shell.`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once, unless it comes within a second, since some tools send the first one
	// twice.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	args := os.Args[1:]
	if len(args) == 0 {
		args = []string{"--help"}
	}
	parser := parserFor(ctx, args[0])
	parser.FatalIfErrorf(refuseEmpty(args))
	command, err := parser.Parse(args)
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(startProfiling())
	defer pprof.StopCPUProfile()
	if err := command.Run(); err != nil {
		parser.FatalIfErrorf(printableError{err})
	}
}

// parserFor leaves out the other commands if the first argument names one. Describing them all takes a third of the time to start.
func parserFor(ctx context.Context, first string) *kong.Kong {
	if command, ok := byName[first]; ok {
		return parserOf(ctx, command)
	}
	return newParser(ctx)
}

func newParser(ctx context.Context) *kong.Kong {
	return parserOf(ctx, slices.Concat(commands[oneMachine], commands[pulling], commands[operating], commands[deploying])...)
}

func parserOf(ctx context.Context, commands ...kong.Option) *kong.Kong {
	var cli struct {
		Version kong.VersionFlag `help:"Print the version."`
	}
	return kong.Must(&cli, append(commands,
		kong.Name("granary"), kong.Description(description),
		kong.Vars{"version": version, "placement_wait": gateway.DefaultPlacementWait.String(), "role_life": control.DefaultRoleLife.String()},
		kong.BindTo(ctx, (*context.Context)(nil)), kong.Configuration(loadConfig), kong.PostBuild(readPaths),
		kong.PostBuild(refuseNegativeTimes),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, WrapUpperBound: 110}))...)
}

// The headings of the list of commands.
const (
	oneMachine = "A whole cluster on one machine"
	pulling    = "Pushing from a trainer, and pulling on a server"
	deploying  = "Deploying on separate machines"
	operating  = "Operating (these read HF_ENDPOINT and HF_TOKEN)"
)

func addCommand(group, name, help string, command any) {
	byName[name] = kong.DynamicCommand(name, help, group, command)
	commands[group] = append(commands[group], byName[name])
}

// addHiddenCommand adds one that only the Python package runs.
func addHiddenCommand(name, help string, command any) {
	byName[name] = kong.DynamicCommand(name, help, "", command)
}
