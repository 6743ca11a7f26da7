package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"granary/bench/checkpoint"
)

// fleetCmd releases a checkpoint to one server alone, and then to many.
type fleetCmd struct {
	Target targetFlags `embed:""`
	Data   dataFlags   `embed:""`

	Servers    int           `default:"50" help:"Servers that pull."`
	Link       size          `default:"25MB" help:"Bytes a second each way, for every server and gateway."`
	Change     string        `default:"none" enum:"none,tensors,rows,layout" help:"Servers hold the version before this change: ${enum}."`
	Versions   int           `default:"1" help:"With --change: servers hold one of this many earlier versions, in turn."`
	Walled     bool          `help:"A fifth of the servers are behind a firewall that drops their peers' calls."`
	Spread     time.Duration `help:"Start the servers over this long."`
	RackSize   int           `help:"Servers in a rack. Default: no racks."`
	Disturb    bool          `help:"Run once more, with a fifth of the servers slow, killed or lying, and a gateway killed."`
	PerProcess int           `help:"Run this many servers in each process, on parts in memory. Default: each is granary pull, in a network namespace."`
	Part       size          `default:"4MiB" help:"Size of a part, with --per-process. Scale it and --link down together."`
}

type flaw string

const (
	sound  flaw = ""
	slowed flaw = "slow" // sends at a tenth of the speed
	killed flaw = "killed"
	lying  flaw = "lying"
	walled flaw = "walled"
)

// serverSpec is one server of a run.
type serverSpec struct {
	Index        int
	Rack         string
	RackNumber   int
	Flaw         flaw
	Start, Death time.Duration // after the run's start
}

// served is what one server's pull took.
type served struct {
	Index             int
	Seconds           float64
	Received, Crossed int64 // all bytes of parts, and those from the hub or from other racks
}

// fleet is a way to run the servers: as processes of `granary pull`, or many in one process. run calls started just
// before the first server starts.
type fleet interface {
	run(ctx context.Context, specs []serverSpec, started func()) (results []served, cpuSeconds float64, _ error)
}

func (f *fleetCmd) Run(ctx context.Context, out *figures) error {
	rng := f.Data.random(out)
	out.set("servers", f.Servers)
	out.set("link_mb_s", mb(int64(f.Link)))
	f.Target.Up = append(f.Target.Up, "--trusted-proxy=127.0.0.1/32")
	host := "127.0.0.1"
	if f.PerProcess == 0 {
		if err := prepareNamespace(); err != nil {
			return err
		}
		host = hubAddr
	}
	return f.Target.with(func(hub *target) error {
		listener, err := net.Listen("tcp", host+":0")
		if err != nil {
			return err
		}
		front := newBalancer(listener, hub.endpoints, int64(f.Link), nil)
		defer front.server.Close()
		servers, newBytes, err := f.publish(ctx, hub, front, rng)
		if err != nil {
			return err
		}
		out.set("new_gb", gb(newBytes))
		measure := func(name string, specs []serverSpec, started func()) (last float64, _ error) {
			results, cpu, err := servers.run(ctx, specs, func() { front.reset(); started() })
			var times samples
			var most, crossed int64
			for _, r := range results {
				times.add("", r.Seconds)
				most = max(most, r.Received)
				crossed += r.Crossed
			}
			out.set(name+"_last_s", times.quantile("", 1))
			out.set(name+"_median_s", times.median(""))
			out.set(name+"_hub_copies", float64(front.parts.Load())/float64(newBytes))
			out.set(name+"_hub_other_mb", mb(front.other.Load()))
			out.set(name+"_most_received", float64(most)/float64(newBytes))
			out.set(name+"_cpu_s_per_gb", cpu/float64(len(results))/gb(int64(f.Data.Size)))
			if f.RackSize > 0 && crossed > 0 {
				out.set(name+"_copies_into_a_rack", float64(crossed)/float64(newBytes)/float64((len(specs)-1)/f.RackSize+1))
			}
			return times.quantile("", 1), err
		}
		alone, err := measure("alone", []serverSpec{{}}, func() {})
		if err != nil {
			return err
		}
		calm, err := measure("calm", f.specs(rng, 0), func() {})
		out.set("calm_over_alone", calm/alone)
		if err != nil || !f.Disturb {
			return err
		}
		span, death := time.Duration(alone*float64(time.Second)), make(chan error, 1)
		disturbed, err := measure("disturbed", f.specs(rng, span), func() {
			time.AfterFunc(span/4, func() { death <- killTracker(hub) })
		})
		out.set("disturbed_over_calm", disturbed/calm)
		if err != nil {
			return err
		}
		return <-death
	})
}

// publish pushes the versions that the servers will pull. It returns the fleet, and how many bytes its first server
// lacks.
func (f *fleetCmd) publish(ctx context.Context, hub *target, front *balancer, rng *rand.Rand) (fleet, int64, error) {
	repo := hub.repo()
	if f.PerProcess > 0 {
		spec := crowdSpec{Endpoint: front.url, Token: hub.token, Repo: repo, Seed: f.Data.Seed, Size: int64(f.Data.Size), Part: int(f.Part),
			Link: int64(f.Link), RackSize: f.RackSize}
		front.memory = newMemoryParts(spec)
		return crowdFleet{spec, f.PerProcess}, spec.Size, hub.client(0, nil).CreateRepo(ctx, repo, false)
	}
	p := &processFleet{binary: f.Target.Binary, work: hub.work, endpoint: front.url, token: hub.token, repo: repo, link: int64(f.Link)}
	cp := f.Data.checkpoint(rng)
	newBytes, changed := cp.Size(), int64(0)
	_, err := push(ctx, hub.client(0, nil), repo, cp.Files)
	for i := 0; err == nil && f.Change != "none" && i < f.Versions; i++ {
		if err = p.cacheCurrent(ctx); err == nil {
			cp = cp.Next(checkpoint.Change(f.Change))
			changed += cp.Changed
			newBytes = changed
			_, err = push(ctx, hub.client(0, nil), repo, cp.Files)
		}
	}
	p.files = cp.Files
	if err == nil {
		_, err = hub.drain()
	}
	if err == nil && hub.cluster != nil {
		_, err = hub.cluster.Granary("warm", repo)
	}
	return p, newBytes, err
}

// specs describes the servers of one run. If span is not zero, a fifth of them get a flaw, and those that are killed
// die within half of span from their start.
func (f *fleetCmd) specs(rng *rand.Rand, span time.Duration) (specs []serverSpec) {
	for i := range f.Servers {
		s := serverSpec{Index: i, Start: time.Duration(rng.Int64N(int64(f.Spread) + 1))}
		if f.RackSize > 0 {
			s.Rack, s.RackNumber = fmt.Sprint("rack-", i/f.RackSize), i/f.RackSize
		}
		if f.Walled && i%5 == 1 {
			s.Flaw = walled
		}
		if span > 0 && i%5 == 0 {
			s.Flaw = []flaw{slowed, killed, lying}[i/5%3]
			s.Death = s.Start + time.Duration(rng.Int64N(int64(span/2)))
		}
		specs = append(specs, s)
	}
	return specs
}

// killTracker kills the gateway that tracks the most servers.
func killTracker(hub *target) error {
	if hub.cluster == nil {
		return errors.New("--disturb needs a cluster whose gateway it can kill")
	}
	name, _, err := hub.cluster.Tracker()
	if err != nil {
		return err
	}
	return hub.cluster.Kill(name)
}

// self returns the path of this program, for starting its hidden commands.
func self() string {
	path, _ := os.Executable() // running "" reports the failure
	return path
}
