package main

import (
	"context"
	"time"

	"granary/internal/dev/sim"
	"granary/internal/dev/up"
	"granary/internal/node"
)

func init() {
	addCommand(oneMachine, "up", "Run a whole cluster in the foreground, each node as a process.", &up.Options{})
	addCommand(oneMachine, "sim", "Inject faults into a cluster started by 'up'.", &simCmd{})
}

type simCmd struct {
	Dir string `required:"" placeholder:"DIR" help:"The folder given to 'up'."`

	Start      simStart      `cmd:"" help:"Start killed nodes on their folders as they now are."`
	Set        simSet        `cmd:"" help:"Make nodes slow or faulty, requests in flight too."`
	Reset      simReset      `cmd:"" help:"Return nodes to the settings given to 'up'."`
	Partition  simPartition  `cmd:"" help:"Cut nodes off from others. Cuts add up, and outlive restarts of nodes."`
	Heal       simHeal       `cmd:"" help:"End every partition."`
	DropCaches simDropCaches `cmd:"" help:"Make every gateway forget its cached data, and every stager its kept copies."`
	Stats      simStats      `cmd:"" help:"Print what each live host has counted since it started, as JSON."`
}

func (c *simCmd) ProvideSim() (*up.Sim, error) { return up.OpenSim(c.Dir) }

type simNodes struct {
	Nodes []string `arg:"" name:"node" help:"Names such as host-3. A role, such as host, stands for all its nodes."`
}

type simStart struct{ simNodes }

func (c *simStart) Run(ctx context.Context, s *up.Sim) error { return s.Start(ctx, c.Nodes) }

type simSet struct {
	simNodes
	Latency   *time.Duration `placeholder:"TIME" help:"Delay added to each request."`
	Bandwidth *node.Size     `placeholder:"SIZE" help:"Bytes a second to and from other nodes, each way; 0 is no cap."`
	Stall     *float64       `placeholder:"P" help:"Share of requests, 0 to 1, that hang part-way."`
	Error     *float64       `placeholder:"P" help:"Share of requests that fail."`
	Corrupt   *float64       `placeholder:"P" help:"Share of reads that return flipped bytes."`

	DropWrites *float64 `placeholder:"P" help:"Share of shards that a host acknowledges and does not keep."`
	FlipMemory *float64 `placeholder:"P" help:"Share of a node's jobs, reads of shards and parts of SHA-256 checks that get a bit flipped in memory."`

	DiskBandwidth *node.Size `placeholder:"SIZE" help:"Bytes a second that a stager's disk reads for SHA-256 checks; 0 is no cap."`

	Clock *time.Duration `signed:"" placeholder:"TIME" help:"How far the node's clock is ahead; --clock=-1h puts it behind."`
}

func (c *simSet) Run(ctx context.Context, s *up.Sim) error {
	return s.Set(ctx, c.Nodes, sim.Change{Latency: c.Latency, Bandwidth: (*int64)(c.Bandwidth), DiskBandwidth: (*int64)(c.DiskBandwidth),
		Stall: c.Stall, Error: c.Error, Corrupt: c.Corrupt, DropWrites: c.DropWrites, FlipMemory: c.FlipMemory, Clock: c.Clock})
}

type simReset struct{ simNodes }

func (c *simReset) Run(ctx context.Context, s *up.Sim) error { return s.Reset(ctx, c.Nodes) }

type simPartition struct {
	simNodes
	From   []string `placeholder:"NODE" help:"The other side (default: every other node). Clients still reach every gateway."`
	OneWay bool     `help:"Lose only what the first nodes send."`
}

func (c *simPartition) Run(ctx context.Context, s *up.Sim) error {
	return s.Partition(ctx, c.Nodes, c.From, c.OneWay)
}

type simHeal struct{}

func (*simHeal) Run(ctx context.Context, s *up.Sim) error { return s.Heal(ctx) }

type simDropCaches struct{}

func (*simDropCaches) Run(ctx context.Context, s *up.Sim) error { return s.DropCaches(ctx) }

type simStats struct {
	JSON bool `hidden:""`
}

func (*simStats) Run(ctx context.Context, s *up.Sim) error {
	hosts, err := s.Stats(ctx)
	if err != nil {
		return err
	}
	return printJSON(map[string]any{"hosts": hosts})
}
