// Command bench measures a Granary cluster, one that it starts or one that is
// running. Each subcommand prints its figures on the last line, as name=value.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/alecthomas/kong"

	"granary/bench/checkpoint"
	"granary/internal/node"
)

var cli struct {
	Step     stepCmd     `cmd:"" default:"withargs" help:"The main job: ship trained steps from a trainer to servers, in turn with the rival."`
	Scale    scaleCmd    `cmd:"" help:"Ship steps of many bundles, on one machine or on many, and show where the time goes."`
	Lab      labCmd      `cmd:"" help:"Ship the steps of many runs on one beat, beside states, resumes, new servers and faults."`
	Loop     loopCmd     `cmd:"" help:"Ship steps from a trainer's tensors into live models: by the Python package, by files, and by a plain sparse delta."`
	Ship     shipCmd     `cmd:"" help:"Push checkpoints with the stock client, on a calm fleet and on a rough one."`
	Stages   stagesCmd   `cmd:"" help:"Push with the stock client in turn with the yardstick, calm or rough, and report time, processor time and bytes moved."`
	Roofline rooflineCmd `cmd:"" help:"Time each pass over bytes, derive the floors of the paths, run the paths, and compare."`
	Outage   outageCmd   `cmd:"" help:"Push with the stock client while each kind of node is killed or frozen, and while it comes back."`
	Beside   besideCmd   `cmd:"" help:"Time small pushes beside large ones, and a README when staging is full."`
	Ingest   ingestCmd   `cmd:"" help:"Push new bytes for a while, and watch the backlog."`
	Pull     pullCmd     `cmd:"" help:"Pull one revision with a crowd."`
	Serve    serveCmd    `cmd:"" help:"Time one warm gateway on a few cores, with and without TLS, beside nginx."`
	Release  releaseCmd  `cmd:"" help:"Pull with a crowd while a gateway dies, or others push or look things up."`
	Chain    chainCmd    `cmd:"" help:"Push many versions of a checkpoint, and measure what the many small pieces of old versions cost."`
	Space    spaceCmd    `cmd:"" help:"Push many versions with the stock client, keep only the last, and measure what cleanup frees and moves."`
	Months   monthsCmd   `cmd:"" help:"Push 200 versions from one stock client, and measure what its cache and the dedup answers cost."`
	Full     fullCmd     `cmd:"" help:"Time small commits with the stock client while other users keep staging full."`
	Record   recordCmd   `cmd:"" help:"Push, pull and delete while something else breaks the cluster, and record what clients saw."`
	Audit    auditCmd    `cmd:"" help:"Read back every commit in a record, and check the record against the promises."`
	Repair   repairCmd   `cmd:"" help:"Kill or drain hosts, and time the way back to 30 shards."`
	Hub      hubCmd      `cmd:"" help:"Time each Hub interface with thousands of repositories and one very large one."`
	Slow     slowCmd     `cmd:"" help:"Keep a changing share of a running cluster's hosts slow."`
	Deploy   deployCmd   `cmd:"" help:"Run this machine's share of a cluster on several machines, for --attach."`
	Generate generateCmd `cmd:"" help:"Write a checkpoint into a folder."`

	Fleet      fleetCmd      `cmd:"" help:"Release a checkpoint with granary pull to one server, then to many, over capped links."`
	Switch     switchCmd     `cmd:"" help:"Time releases and rollbacks to thousands of prepared followers."`
	Sites      sitesCmd      `cmd:"" help:"Count the copies that cross each site's link: of a checkpoint, of its steps, after a cut, and for a server that joins."`
	Throng     throngCmd     `cmd:"" help:"Load the tracker and the status with tens of thousands of scripted followers."`
	FleetCrowd fleetCrowdCmd `cmd:"" hidden:""`
	FleetLiar  fleetLiarCmd  `cmd:"" hidden:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var out figures
	k := kong.Parse(&cli, kong.Name("bench"), kong.BindTo(ctx, (*context.Context)(nil)), kong.Bind(&out),
		kong.Resolvers(kong.ResolverFunc(fromPreset)), kong.Vars{"outages": outages, "paths": pathNames(), "seed": strconv.FormatUint(rand.Uint64N(1e9), 10)})
	err := k.Run()
	if errors.Is(err, errRanInNamespaces) {
		return
	}
	fmt.Println(out.String())
	k.FatalIfErrorf(err)
}

// size is a number of bytes, written with a unit.
type size int64

func (s *size) UnmarshalText(text []byte) error { return (*node.Size)(s).UnmarshalText(text) }

// dataFlags describe a checkpoint.
type dataFlags struct {
	Seed  uint64 `default:"${seed}" help:"Decides all data and traffic. New for every run unless given."`
	Size  size   `default:"${size=512MB}" help:"Size of a checkpoint."`
	Files int    `default:"16" help:"Files in a checkpoint."`

	Distinct int `placeholder:"N" help:"Only this many files of a first version have weights of their own, and the others repeat them. The hub then stores less than it must check."`
}

func (d dataFlags) Validate() error {
	if d.Files < 1 || d.Distinct < 0 || d.Distinct > d.Files {
		return errors.New("--files must be at least 1, and --distinct at most --files")
	}
	return nil
}

// distinctBytes is the size of a first version, without the files that repeat others.
func (d dataFlags) distinctBytes() float64 {
	return float64(d.Size) * float64(cmp.Or(d.Distinct, d.Files)) / float64(d.Files)
}

// random prints the seed and records the data's flags among the figures. It returns the generator for all of the run's
// random choices.
func (d dataFlags) random(out *figures) *rand.Rand {
	fmt.Println("seed", d.Seed)
	out.set("seed", d.Seed)
	out.set("size_gb", gb(int64(d.Size)))
	out.set("files", d.Files)
	return rand.New(rand.NewPCG(d.Seed, 0))
}

func (d dataFlags) checkpoint(rng *rand.Rand) *checkpoint.Checkpoint {
	return checkpoint.NewRepeating(rng.Uint64(), int64(d.Size), d.Files, cmp.Or(d.Distinct, d.Files))
}

// versionFlags pick one version in a chain.
type versionFlags struct {
	Data    dataFlags         `embed:""`
	Version int               `help:"How many changes to apply to the first version."`
	Change  checkpoint.Change `default:"tensors" enum:"tensors,rows,layout,everything,fork,small-step,step,trained,tuned,dense" help:"The kind of each change: ${enum}."`
}

func (v versionFlags) checkpoint(out *figures) *checkpoint.Checkpoint {
	c := v.Data.checkpoint(v.Data.random(out))
	for range v.Version {
		c = c.Next(v.Change)
	}
	return c
}

// shareFlags pick one machine's files of a checkpoint.
type shareFlags struct {
	Machines int `default:"1" help:"Machines that share the files, each running this command with the same seed."`
	Machine  int `help:"This machine's number, from 0."`
}

func (s shareFlags) of(whole *checkpoint.Checkpoint) (*checkpoint.Checkpoint, error) {
	if s.Machine < 0 || s.Machine >= s.Machines {
		return nil, errors.New("--machine must be below --machines")
	}
	share := &checkpoint.Checkpoint{}
	for i := s.Machine; i < len(whole.Files); i += s.Machines {
		share.Files = append(share.Files, whole.Files[i])
	}
	return share, nil
}

type generateCmd struct {
	Checkpoint versionFlags `embed:""`
	Share      shareFlags   `embed:""`
	Dir        string       `arg:"" help:"The folder to write."`
	Mount      bool         `help:"Write nothing: mount the files there with FUSE, and compute what is read, until interrupted."`
}

func (g *generateCmd) Run(ctx context.Context, out *figures) error {
	whole := g.Checkpoint.checkpoint(out)
	out.set("changed_gb", gb(whole.Changed))
	c, err := g.Share.of(whole)
	if err != nil {
		return err
	}
	if !g.Mount {
		return c.Write(g.Dir, nil)
	}
	unmount, err := mount(c, g.Dir)
	if err != nil {
		return err
	}
	<-ctx.Done()
	return unmount()
}
