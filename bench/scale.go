package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/bench/roofline"
	"granary/internal/node"
)

// scaleCmd ships a training run's steps through a hub, and shows where the time goes. Each rank, server and node has a
// place: a machine of its own or, without --machines, a share of this one. Every place works the whole run out from the
// flags, and meets the others at machine 0 between its stages.
type scaleCmd struct {
	Preset string            `default:"small" enum:"small,large,full" help:"Sets other flags, unless they are given. small is for 4 cores and 10 GB, large for 32 cores and 128 GB, and full for 101 machines."`
	Binary string            `default:"bin/granary" type:"existingfile" help:"The granary binary that runs the nodes and the clients."`
	Seed   uint64            `default:"${seed}" help:"Decides the data and the slow hosts. Machine 0's counts."`
	Size   size              `help:"Size of a checkpoint, or in lab of all the runs' together."`
	Files  int               `help:"Files in that."`
	Change checkpoint.Change `default:"step" enum:"small-step,step,trained,tuned,dense,tensors,everything" help:"What each step changes: ${enum}."`
	Steps  int               `help:"Steps after the first version."`
	Rest   time.Duration     `help:"The least time between steps. Ranks generate the next version meanwhile, and servers hash theirs."`
	Faults schedule          `placeholder:"STEP[-STEP]:KIND,..." help:"What befalls steps. A stager is slow (stopped two thirds of the time), busy (beside busy loops), paused or dead, or the spare ones are added. The leader, a gateway or a stager (crash) is killed for 30 s, or the leader is stopped four fifths of the time (slow-leader). A server has missed them, or some are replaced (churn). In lab, the smallest run steps alone or late, a state is saved, or there is a resume of it."`
	Early  bool              `negatable:"" default:"true" help:"Ranks let servers patch during the push. Turn it off for a binary that lacks push --early."`
	Rough  bool              `negatable:"" help:"Some hosts are slow, and others restart."`

	Out         string        `type:"path" placeholder:"DIR" help:"Save the ends of the logs here, and on machine 0 the tables, the samples and the profiles."`
	ProfileStep int           `placeholder:"N" help:"Take CPU profiles of a stager, a gateway, the leader, a rank and a server in this step."`
	Metrics     []string      `placeholder:"PREFIX" help:"At the end, print how the hub's metrics with these names grew in the steps without a fault."`
	Patience    time.Duration `default:"10m" help:"The longest that a stage may take."`

	Ranks    int       `group:"Layout" help:"Ranks, each with its share of the files."`
	Servers  int       `group:"Layout" help:"Servers. Each takes one rank's files."`
	Whole    bool      `group:"Layout" help:"Each server takes all the files."`
	Controls int       `group:"Layout" help:"Control nodes."`
	Stagers  int       `group:"Layout" help:"Stagers."`
	Spare    int       `group:"Layout" help:"Further stagers, which start at the fault 'added'."`
	Gateways int       `group:"Layout" help:"Gateways."`
	Hosts    int       `group:"Layout" help:"Hosts, each 50 ms away and capped at 12.5 MB/s."`
	With     []string  `group:"Layout" sep:"none" placeholder:"ROLE:FLAG" help:"A further flag for the nodes of a role, as in --with=stager:--staging-size=7GB."`
	Dir      string    `group:"Layout" default:"/var/tmp" type:"existingdir" help:"Where control nodes, gateways and hosts keep their files."`
	RAM      string    `group:"Layout" default:"/dev/shm" type:"existingdir" help:"Where ranks, servers and stagers keep theirs."`
	Slow     slowFlags `embed:""`

	Delay       time.Duration   `group:"One machine" default:"2ms" help:"Added to each call between the hub's nodes."`
	Away        []time.Duration `group:"One machine" default:"20ms,40ms,80ms" help:"The round trips of the servers' links, in turn."`
	Link        size            `group:"One machine" default:"140MB" help:"Bytes a second on each server's link."`
	StagerCores int             `group:"One machine" help:"The most cores that a stager uses at once."`

	Machines []string `group:"Many machines" placeholder:"NAME" help:"Every machine's name or address, in the same order on all: ranks, servers, in lab the savers, control nodes, stagers, spare stagers and gateways. The rest share the hosts."`
	Index    int      `group:"Many machines" help:"This machine's place in that list, from 0."`
	Site     string   `group:"Many machines" default:"hub" help:"This machine's site."`
	Secret   string   `group:"Many machines" env:"BENCH_SECRET" help:"Any text, the same on all machines. The cluster's key derives from it."`
	Port     int      `group:"Many machines" default:"7000" help:"The first port. The run takes three for each node and two for each client, on every interface."`

	shared bool // all places are on this machine
	runs   []*trainingRun
	savers int     // places that save and resume a state
	lab    *labCmd // if that is the command
}

// presetNodeFlags come before those of --with.
var presetNodeFlags = map[string][]string{
	"small": {"stager:--staging-size=1200MB", "stager:--memory=1GiB", "gateway:--cache-size=256MB", "gateway:--memory=1GiB", "control:--memory=1GiB"},
	"large": {"stager:--staging-size=5GB", "stager:--memory=3GiB", "gateway:--cache-size=2GB", "gateway:--memory=4GiB"},
	"full":  {"stager:--staging-size=21GB", "stager:--memory=8GiB", "gateway:--cache-size=20GB"},
}

func (c *scaleCmd) Validate() error {
	switch {
	case c.Steps < 1 || c.Ranks < 1 || c.Ranks > c.Files || min(c.Servers, c.Spare) < 0 || c.Stagers < 3 || c.Link < 1 || len(c.Away) == 0:
		return errors.New("this needs a step, a rank, a file for each rank, three stagers, and a link to the servers")
	case len(c.Machines) > 0 && c.Secret == "":
		return errors.New("--machines needs --secret")
	case c.ProfileStep > 0 && c.Out == "":
		return errors.New("--profile-step needs --out")
	case c.Faults.first(added) > 0 != (c.Spare > 0):
		return errors.New("the fault 'added' and --spare go together")
	case c.Faults.first(missed) > 0 && (c.Servers == 0 || c.Faults.has(c.Steps, missed)):
		return errors.New("the fault 'missed' needs a server, and a later step")
	}
	return nil
}

// deployment is the part of the hub that the place with that index runs or calls.
func (c *scaleCmd) deployment(index int) *deployCmd {
	d := &deployCmd{Machines: c.Machines, Index: index, Secret: c.Secret, Binary: c.Binary, Port: c.Port, Clients: c.clientPlaces(),
		Controls: c.Controls, Stagers: c.Stagers + c.Spare, Gateways: c.Gateways, Hosts: c.Hosts, spareStagers: c.Spare}
	if c.shared {
		for _, role := range hubRoles {
			d.With = append(d.With, fmt.Sprint(role, ":--sim-latency=", c.Delay))
		}
	}
	if c.Rough {
		d.RestartEvery = 1500 * time.Millisecond
	}
	d.With = slices.Concat(d.With, presetNodeFlags[c.Preset], c.With)
	return d
}

func (c *scaleCmd) clientPlaces() int { return c.Ranks + c.Servers + c.savers }

// seat is a place's role, and its number among the places of that role.
type seat struct {
	Role   string
	Number int
}

func (s seat) String() string { return fmt.Sprint(s.Role, "-", s.Number) }

func (c *scaleCmd) seatOf(index int) seat {
	roles := []string{"rank", "server", "saver", "control", "stager", "gateway"}
	for i, count := range []int{c.Ranks, c.Servers, c.savers, c.Controls, c.Stagers + c.Spare, c.Gateways} {
		if index < count {
			return seat{roles[i], index}
		}
		index -= count
	}
	return seat{"hosts", index}
}

// An episode is what is timed as one.
type episode struct {
	Kind    string
	Version int
}

// The kinds of episode.
const (
	pushFirst = "first push"
	pullFirst = "first pull"
	oneStep   = "step"
	catchUp   = "catching up" // by the server that has missed steps
	theEnd    = "end"         // only closes the account of the one before
)

func (e episode) String() string { return fmt.Sprint(e.Kind, " ", e.Version) }

func (c *scaleCmd) episodes() []episode {
	all := []episode{{pushFirst, 0}, {pullFirst, 0}}
	for version := 1; version <= c.Steps; version++ {
		all = append(all, episode{oneStep, version})
		if c.Faults.has(version-1, missed) && !c.Faults.has(version, missed) {
			all = append(all, episode{catchUp, version})
		}
	}
	return append(all, episode{theEnd, c.Steps})
}

func (c *scaleCmd) Run(ctx context.Context, out *figures) error {
	if slices.ContainsFunc(labKinds, func(kind string) bool { return c.Faults.first(kind) > 0 }) {
		return fmt.Errorf("%q are only for bench lab", labKinds)
	}
	run := &trainingRun{name: "run", user: node.Admin, size: int64(c.Size), files: c.Files, parts: c.Ranks}
	for i := range c.Ranks + c.Servers {
		run.places = append(run.places, i)
	}
	c.runs = []*trainingRun{run}
	r := &scaleRun{scaleCmd: c}
	return r.play(ctx, out, r)
}

// play runs this machine's places, and on machine 0 directs them.
func (r *scaleRun) play(ctx context.Context, out *figures, tables report) (err error) {
	c := r.scaleCmd
	indexes := []int{c.Index}
	c.shared = len(c.Machines) == 0
	if c.shared {
		// In a network of its own, no other run has its ports.
		if err := (networkFlags{OwnNetwork: true}).isolate(ctx, targetFlags{}); err != nil {
			return err
		}
		c.Secret, indexes = rand.Text(), nil
		for i := range c.clientPlaces() + c.Controls + c.Stagers + c.Spare + c.Gateways + 1 {
			c.Machines, indexes = append(c.Machines, "127.0.0.1"), append(indexes, i)
		}
	}
	if err := c.deployment(c.Index).Validate(); err != nil {
		return err
	}
	if c.Out != "" {
		if err := os.MkdirAll(c.Out, 0o750); err != nil {
			return err
		}
	}
	for _, dir := range []*string{&c.Dir, &c.RAM} {
		if *dir, err = os.MkdirTemp(*dir, "granary-scale-"); err != nil {
			return err
		}
		defer os.RemoveAll(*dir)
	}
	floors, err := roofline.MeasureStep(c.Seed, c.RAM)
	if err != nil {
		return err
	}
	var g errgroup.Group
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for _, index := range indexes {
		g.Go(func() error { return c.newPlace(index).run(ctx, floors) })
	}
	if c.Index == 0 {
		err = r.direct(ctx, out, tables)
	}
	if err != nil {
		stop()
	}
	return errors.Join(cmp.Or(err, g.Wait()), c.saveLogs())
}

// saveLogs keeps the ends of the logs of this machine's nodes and servers, other than the hosts'.
func (c *scaleCmd) saveLogs() (err error) {
	if c.Out == "" {
		return nil
	}
	keptLog := min(512<<10, 20<<20/len(c.Machines))
	logs, _ := filepath.Glob(filepath.Join(c.Dir, "*.log")) // the pattern is well formed
	for _, path := range logs {
		text, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, os.WriteFile(filepath.Join(c.Out, filepath.Base(path)), text[max(len(text)-keptLog, 0):], 0o600))
	}
	return err
}
