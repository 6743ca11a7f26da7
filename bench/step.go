package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"granary/bench/checkpoint"
	"granary/bench/roofline"
	"granary/internal/clock"
)

// stepCmd ships versions of a trained checkpoint from a trainer to servers that follow it, in turn with the rival.
type stepCmd struct {
	Data    dataFlags         `embed:"" set:"size=1GB"`
	Dtype   checkpoint.Dtype  `default:"BF16" enum:"BF16,F8_E4M3,F32" help:"The type of the weights: ${enum}."`
	Change  checkpoint.Change `default:"step" enum:"small-step,step,trained,tuned,dense,tensors,everything" help:"What each step changes: ${enum}."`
	Steps   int               `default:"9" help:"Steps after the first version."`
	Pause   time.Duration     `default:"2s" help:"From the end of a step to the start of the next. With 0, only the last step's files are compared."`
	Kill    []string          `enum:"gateway,stager,leader,frozen-stager" help:"For each of these, ship one more step and kill or freeze such a node during its push: ${enum}."`
	Fleets  []string          `default:"calm,rough" enum:"calm,rough" help:"Where to ship them, one after the other: ${enum}."`
	Client  string            `default:"granary" enum:"granary,hf" help:"Push with granary push, or with hf upload."`
	Ranks   int               `default:"1" help:"Processes that each push their share of the files."`
	Servers int               `default:"16" help:"Servers that follow. With 0, the run measures only pushing and storing."`
	Link    size              `default:"125MB" help:"Bytes a second each way on the trainer's link, and on the one that the servers share. With 0, there are no links."`
	Away    time.Duration     `default:"40ms" help:"The round trip on the servers' link."`
	Rival   bool              `default:"true" negatable:"" help:"Ship the steps with the rival too."`
	Ceiling bool              `help:"Push each version with hf upload to the yardstick too."`
	Retain  int               `placeholder:"N" help:"Keep only the last N versions, and run cleanup passes beside the steps."`

	Metrics  []string `placeholder:"PREFIX" help:"At the end, print the hub's metrics with these names."`
	Profiles string   `type:"existingdir" placeholder:"DIR" help:"Save a CPU profile of each of the hub's nodes during the steps here."`

	Network networkFlags `embed:""`
	Rough   roughFlags   `embed:""`
	Target  targetFlags  `embed:""`
}

func (c *stepCmd) Validate() error {
	if c.Steps < 1 || c.Servers < 0 || !c.Target.isNew() {
		return errors.New("this needs a new cluster, at least one step, and no fewer than 0 servers")
	} else if c.Ranks < 1 || c.Ranks > c.Data.Files || c.Ranks > 1 && c.Client == "hf" {
		return errors.New("each rank needs a file, and hf upload has only one rank")
	}
	return nil
}

func (c *stepCmd) Run(ctx context.Context, out *figures) error {
	if err := c.Network.isolate(ctx, c.Target); err != nil {
		return err
	}
	rng := c.Data.random(out)
	out.set("pause_s", c.Pause.Seconds())
	work, err := os.MkdirTemp(c.Target.Work, "granary-steps-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	floors, err := roofline.MeasureStep(c.Data.Seed, work)
	if err != nil {
		return err
	}
	// Every version is saved beforehand, so that the generator takes no time from a step or from a pause.
	versions, next := make([]*folder, 1+c.Steps+len(c.Kill)), c.Data.checkpoint(rng).In(c.Dtype).Numbered()
	for i := range versions {
		if versions[i], err = newFolder(work, next); err != nil {
			return err
		}
		next = next.Next(c.Change)
	}
	p95 := map[string]float64{}
	for _, fleet := range c.Fleets {
		r := &stepRun{stepCmd: c, fleet: fleet, versions: versions, rng: rng}
		if err := r.run(ctx, work); err != nil {
			return fmt.Errorf("%s: %w", fleet, err)
		}
		r.report(out, floors)
		p95[fleet] = r.quantile("step_s", 0.95)
	}
	for _, role := range roofline.StepRoles {
		out.set(role+"_floor", floors[role])
	}
	if len(p95) == 2 {
		out.set("rough_over_calm_p95_x", p95[rough]/p95[calm])
	}
	return nil
}

// stepRun is the steps on one fleet, and those that they are compared with.
type stepRun struct {
	*stepCmd
	samples
	fleet    string
	versions []*folder
	rng      *rand.Rand

	hub     *target
	links   *stepLinks
	trainer *stepTrainer
	servers followers
}

func (r *stepRun) run(ctx context.Context, work string) (err error) {
	if r.Rival {
		err = r.byRival(ctx, work)
	}
	if r.Ceiling && err == nil {
		err = r.toYardstick(ctx)
	}
	if err != nil {
		return err
	}
	return r.throughHub(ctx)
}

// rest is the pause after a step. It compares the servers' files with that version meanwhile.
func (r *stepRun) rest(ctx context.Context, servers followers, version int) error {
	if r.Pause == 0 && version < r.Steps {
		return nil
	}
	end := time.Now().Add(r.Pause)
	return errors.Join(servers.check(r.versions[version]), clock.Sleep(ctx, time.Until(end)))
}

// toYardstick times the stock client against a hub that does no work.
func (r *stepRun) toYardstick(ctx context.Context) error {
	return targetFlags{Yardstick: true, Work: r.Target.Work, User: "admin", uploadsOnly: true}.with(func(yardstick *target) error {
		links, err := newStepLinks(yardstick.endpoints, int64(r.Link), r.Away)
		if err != nil {
			return err
		}
		defer links.close()
		trainer, figure := newStepTrainer(yardstick, "hf", links.trainer.url, 1), "first_yardstick_s"
		for _, version := range r.versions[:1+r.Steps] {
			p, err := trainer.push(ctx, version)
			if err != nil {
				return err
			}
			r.add(figure, p.took)
			figure = "yardstick_s"
		}
		return nil
	})
}

// report leaves out what the run has not measured.
func (r *stepRun) report(out *figures, floors map[string]float64) {
	set := func(figure string, value float64) {
		if !math.IsNaN(value) {
			out.set(r.fleet+"_"+figure, value)
		}
	}
	for _, figure := range []string{"sent_to_hosts_x", "stored_x", "sent_x", "served_x", "between_nodes_x", "hub_idle_cores", "first_push_s"} {
		set(figure, r.median(figure))
	}
	set("first_over_yardstick_x", r.median("first_push_s")/r.median("first_yardstick_s"))
	set("over_yardstick_x", r.median("push_s")/r.median("yardstick_s"))
	for _, role := range roofline.StepRoles {
		cpu := r.mean(role + "_cpu_s_per_gb")
		set(role+"_cpu_s_per_gb", cpu)
		set(role+"_over_floor_x", cpu/floors[role])
	}
	step := r.median("step_s")
	for _, victim := range []string{"gateway", "stager", "leader", "frozen-stager"} {
		set(strings.ReplaceAll(victim, "-", "_")+"_killed_later_s", r.quantile(victim+"_killed_s", 1)-step)
	}
	set("slowest_over_median_x", r.quantile("step_s", 1)/step)
	set("step_p95_s", r.quantile("step_s", 0.95))
	for _, figure := range []string{"push_s", "pull_s", "step_s", "rival_s"} {
		set(figure, r.median(figure))
	}
	set("over_rival_x", step/r.median("rival_s"))
}
