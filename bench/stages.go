package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/clock"
)

// stagesCmd pushes with the stock client, and says where the hub's share of the time went.
type stagesCmd struct {
	Data    dataFlags     `embed:""`
	Pushes  []string      `default:"tensors,tensors+empty,rows,layout,tensors+empty+cold" help:"The pushes after the first: each a kind of change (a fork goes to a new repository), with +empty to empty the client's cache +cold the gateways', +paused-hosts to keep placement out of it, and +kill-leader, +kill-stager or +kill-gateway (the other one) to kill a node during it."`
	KillAt  time.Duration `default:"1500ms" help:"How long into a push a node is killed."`
	Repeats int           `default:"3" help:"Checkpoints to take through those pushes."`
	LFS     bool          `help:"Upload without Xet."`
	Alone   bool          `help:"Leave the yardstick out."`
	Machine machineFlags  `embed:""`
	Target  targetFlags   `embed:""`
}

// machineFlags make one machine behave more like many.
type machineFlags struct {
	HostsYield   bool `help:"Give the hosts the lowest priority, so that they take no processor time from the client or the hub."`
	GatewayCores int  `help:"Keep each gateway on this many cores of its own."`
}

func (m machineFlags) apply(t *target) (err error) {
	if !t.local {
		return nil
	}
	for i, n := range t.cluster.Nodes("gateway") {
		if m.GatewayCores > 0 {
			err = errors.Join(err, pin(n.PID, i*m.GatewayCores, (i+1)*m.GatewayCores))
		}
	}
	if !m.HostsYield {
		return err
	}
	for _, n := range t.cluster.Nodes("host") {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", n.PID))
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			err = errors.Join(err, syscall.Setpriority(syscall.PRIO_PROCESS, id, 19))
		}
	}
	return err
}

const receivedSeries = "granary_gateway_received_bytes_total"

// stageSeries are the gateways' counters that a push is broken down by.
var stageSeries = []struct {
	name, series string
	scale        float64
}{
	{"bundles", "granary_staging_answer_seconds_count", 1},
	{"ack_s", "granary_staging_answer_seconds_sum", 1},
	{"queries", "granary_dedup_query_seconds_count", 1},
	{"query_s", "granary_dedup_query_seconds_sum", 1},
	{"check_s", `granary_manifest_stage_seconds_sum{stage="check"}`, 1},
	{"sha256_s", `granary_manifest_stage_seconds_sum{stage="sha256"}`, 1},
	{"record_s", `granary_manifest_stage_seconds_sum{stage="record"}`, 1},
	{"placement_s", `granary_manifest_stage_seconds_sum{stage="placement"}`, 1},
	{"bundle_requests_s", `granary_gateway_request_seconds_sum{route="POST /api/xet/{era}/v1/xorbs/{prefix}/{hash}",status="200"}`, 1},
	{"commit_s", `granary_gateway_request_seconds_sum{route="POST /api/models/{owner}/{name}/commit/{rev...}",status="200"}`, 1},
	{"lfs_put_s", `granary_gateway_request_seconds_sum{route="PUT /api/lfs/upload",status="200"}`, 1},
	{"lfs_join_s", `granary_gateway_request_seconds_sum{route="POST /api/lfs/upload",status="200"}`, 1},
	{"hashed_ahead_gb", `granary_sha256_bytes_total{when="ahead"}`, 1e-9},
	{"hashed_after_gb", `granary_sha256_bytes_total{when="after"}`, 1e-9},
	{"received_gb", receivedSeries, 1e-9},
}

func (c *stagesCmd) Run(ctx context.Context, out *figures) error {
	rng, s := c.Data.random(out), &samples{}
	return c.Target.with(func(hub *target) error {
		if err := c.Machine.apply(hub); err != nil {
			return err
		}
		for range c.Repeats {
			err := targetFlags{Yardstick: true, Work: c.Target.Work, User: "admin"}.with(func(yardstick *target) error {
				return c.chain(ctx, rng, s, hub, yardstick)
			})
			if err != nil {
				return err
			}
		}
		for _, name := range c.steps() {
			fmt.Printf("%s: %.2f s (%.2f-%.2f)", name, s.median(name), s.quantile(name, 0), s.quantile(name, 1))
			if !c.Alone {
				y := name + " yardstick"
				fmt.Printf(", yardstick %.2f s (%.2f-%.2f)", s.median(y), s.quantile(y, 0), s.quantile(y, 1))
				out.set(name+"_x", s.median(name)/s.median(y))
			}
			for _, part := range stageSeries {
				if value := s.median(name + part.name); value != 0 {
					fmt.Printf(" %s=%.3g", part.name, value)
				}
			}
			fmt.Printf(" received_per_changed=%.3g", s.median(name+"sent"))
			fmt.Printf(" host_read_gb=%.3g", s.median(name+"hosts"))
			for _, role := range hubRoles {
				fmt.Printf(" %s_cpu_s=%.3g", role, s.median(name+role))
			}
			fmt.Printf(" hub_cpu_s=%.3g\n", s.median(name+"cpu"))
			out.set(name+"_s", s.median(name))
		}
		hub.peakMemory(out)
		return nil
	})
}

func (c *stagesCmd) steps() []string {
	steps := []string{"first"}
	for _, push := range c.Pushes {
		if !slices.Contains(steps, push) {
			steps = append(steps, push)
		}
	}
	return steps
}

func (c *stagesCmd) chain(ctx context.Context, rng *rand.Rand, s *samples, hub, yardstick *target) error {
	f, err := hub.folder(c.Data.checkpoint(rng))
	if err != nil {
		return err
	}
	defer os.RemoveAll(f.dir)
	repo := hub.repo()
	onYardstick, onHub := yardstick.researcher(repo), hub.researcher(repo)
	if c.LFS {
		onHub.client.Env = []string{"HF_HUB_DISABLE_XET=1"}
		onYardstick.client.Env = onHub.client.Env
	}
	for _, name := range append([]string{"first"}, c.Pushes...) {
		change, _, _ := strings.Cut(name, "+")
		if !slices.Contains([]checkpoint.Change{"first", checkpoint.Tensors, checkpoint.Rows, checkpoint.Layout, checkpoint.Everything, checkpoint.Fork}, checkpoint.Change(change)) {
			return fmt.Errorf("unknown change %q", change)
		} else if change != "first" {
			err = f.change(checkpoint.Change(change))
		}
		if checkpoint.Change(change) == checkpoint.Fork {
			onHub.repo = hub.repo()
			onYardstick.repo = onHub.repo
		}
		if strings.Contains(name, "+empty") {
			err = errors.Join(err, onYardstick.forget(), onHub.forget())
		}
		if strings.Contains(name, "+cold") {
			err = errors.Join(err, hub.dropCaches())
		}
		if !c.Alone && err == nil {
			var seconds float64
			seconds, err = onYardstick.upload(ctx, 0, f)
			s.add(name+" yardstick", seconds)
		}
		if err == nil {
			err = c.killing(ctx, hub, name, func() error { return measurePush(ctx, s, name, onHub, f) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// killing runs push. If the push's name has "+kill-ROLE", it kills a node of that role meanwhile, and starts it again
// afterwards.
func (c *stagesCmd) killing(ctx context.Context, hub *target, name string, push func() error) error {
	_, role, ok := strings.Cut(name, "+kill-")
	if !ok || hub.cluster == nil {
		return push()
	}
	status, err := hub.cluster.Status()
	if err != nil {
		return err
	}
	node := role + "-1"
	if role == "leader" {
		node = status.Leader
	}
	killed := make(chan error)
	go func() {
		clock.Sleep(ctx, c.KillAt)
		killed <- hub.cluster.Kill(node)
	}()
	return errors.Join(push(), <-killed, hub.cluster.Revive(node))
}

// measurePush counts the hub's work until staging has drained.
func measurePush(ctx context.Context, s *samples, name string, r *researcher, f *folder) error {
	before, err := r.target.gatewayCounters(ctx)
	if err != nil {
		return err
	}
	var paused []string
	if c := r.target.cluster; c != nil && strings.Contains(name, "+paused-hosts") {
		paused = c.Names("host")
	}
	spent, err := r.target.measureUsage(func() (err error) {
		if paused != nil {
			err = r.target.cluster.Pause(paused...)
		}
		seconds, failed := r.upload(ctx, 0, f)
		err = errors.Join(err, failed)
		if paused != nil {
			err = errors.Join(err, r.target.cluster.Resume(paused...))
		}
		s.add(name, seconds)
		if err == nil {
			_, err = r.target.drain()
		}
		return err
	})
	if err != nil {
		return err
	}
	after, err := r.target.gatewayCounters(ctx)
	for _, part := range stageSeries {
		s.add(name+part.name, (after[part.series]-before[part.series])*part.scale)
	}
	s.add(name+"sent", (after[receivedSeries]-before[receivedSeries])/float64(max(f.Changed, 1)))
	s.add(name+"hosts", gb(spent.hostOut))
	for _, role := range hubRoles {
		s.add(name+role, spent.cpu[role])
	}
	s.add(name+"cpu", spent.hubCPU())
	return err
}

// gatewayCounters sums each series over the gateways.
func (t *target) gatewayCounters(ctx context.Context) (map[string]float64, error) {
	sums := map[string]float64{}
	if t.cluster == nil {
		return sums, nil
	}
	for _, n := range t.cluster.Nodes("gateway") {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.Ops+"/metrics", nil)
		if err != nil {
			return nil, err
		}
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			continue // it has been killed
		}
		for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
			line := lines.Text()
			space := strings.LastIndexByte(line, ' ') // a label may have spaces too
			if value, err := strconv.ParseFloat(line[space+1:], 64); err == nil && space > 0 {
				sums[line[:space]] += value
			}
		}
		resp.Body.Close()
	}
	return sums, nil
}
