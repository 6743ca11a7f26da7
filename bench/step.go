package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"granary/bench/checkpoint"
	"granary/bench/roofline"
)

// stepCmd ships versions of a trained checkpoint from a trainer to servers that follow it, in turn with the rival.
type stepCmd struct {
	Data    dataFlags         `embed:"" set:"size=1GB"`
	Change  checkpoint.Change `default:"step" enum:"small-step,step,trained,tuned,dense,tensors,everything" help:"What each step changes: ${enum}."`
	Steps   int               `default:"9" help:"Steps after the first version."`
	Fleets  []string          `default:"calm,rough" enum:"calm,rough" help:"Where to ship them, one after the other: ${enum}."`
	Client  string            `default:"granary" enum:"granary,hf" help:"Push with granary push, or with hf upload."`
	Servers int               `default:"16" help:"Servers that follow. With 0, the run measures only pushing and storing."`
	Link    size              `default:"125MB" help:"Bytes a second each way on the trainer's link, and on the one that the servers share. With 0, there are no links."`
	Away    time.Duration     `default:"40ms" help:"The round trip on the servers' link."`
	Rival   bool              `default:"true" negatable:"" help:"Ship each step with the rival too."`

	Network networkFlags `embed:""`
	Rough   roughFlags   `embed:""`
	Target  targetFlags  `embed:""`
}

func (c *stepCmd) Validate() error {
	if c.Steps < 1 || c.Servers < 0 || !c.Target.isNew() {
		return errors.New("this needs a new cluster, at least one step, and no fewer than 0 servers")
	}
	return nil
}

func (c *stepCmd) Run(ctx context.Context, out *figures) error {
	if err := c.Network.isolate(ctx, c.Target); err != nil {
		return err
	}
	rng, s := c.Data.random(out), &samples{}
	machine, err := roofline.Measure(c.Data.Seed, c.Target.Work, 2)
	if err != nil {
		return err
	}
	for _, fleet := range c.Fleets {
		if err := c.measure(ctx, fleet, rng, s); err != nil {
			return fmt.Errorf("%s: %w", fleet, err)
		}
	}
	s.print()
	floors := map[string]roofline.Floor{"trainer": machine.TrainerStep(), "hub": machine.HubStep(), "server": machine.ServerStep()}
	for _, fleet := range c.Fleets {
		for _, stage := range []string{"trainer", "hub", "server"} {
			cpu := fleet + "_" + stage + "_cpu_s_per_gb"
			out.set(cpu, s.median(cpu))
			out.set(fleet+"_"+stage+"_over_floor_x", s.median(cpu)/machine.CPU(floors[stage].Uses...))
		}
		for _, figure := range []string{"_sent_x", "_served_x", "_sent_to_hosts_x", "_stored_x", "_push_s", "_pull_s", "_step_s", "_rival_s"} {
			out.set(fleet+figure, s.median(fleet+figure))
		}
		out.set(fleet+"_step_p95_s", s.quantile(fleet+"_step_s", 0.95))
		out.set(fleet+"_over_rival_x", s.median(fleet+"_step_s")/s.median(fleet+"_rival_s"))
	}
	return nil
}

// stepRun is the steps on one fleet.
type stepRun struct {
	*stepCmd
	*samples
	fleet   string
	hub     *target
	links   *stepLinks
	trainer *stepTrainer
	servers followers
	rival   *rival // nil with --no-rival
	saved   *folder
}

func (c *stepCmd) measure(ctx context.Context, fleet string, rng *rand.Rand, s *samples) error {
	r := &stepRun{stepCmd: c, samples: s, fleet: fleet}
	defer r.stop()
	// Staging has room for the three copies of one version, beside kept copies of two.
	size := float64(c.Data.Size)
	flags := c.Target.sized(6*size, size*c.Rough.cacheShare(fleet, 2*c.Target.Gateways))
	return c.Rough.onFleet(ctx, fleet, flags, rng, func(hub *target) error {
		return r.start(ctx, hub, c.Data.checkpoint(rng).Numbered())
	}, func(hub *target) error {
		defer r.stop() // before the hub's folder is removed
		for _, n := range hub.cluster.Nodes("") {
			_ = hubCores.pin(hub.pid(n)) // A host that is restarting gets the cores of `granary up`.
		}
		for range c.Steps {
			if err := r.step(ctx); err != nil {
				return err
			}
		}
		return r.finish(ctx)
	})
}

// start brings the first version to the hub and to every server.
func (r *stepRun) start(ctx context.Context, hub *target, first *checkpoint.Checkpoint) (err error) {
	r.hub = hub
	if err := hubCores.pin(hub.cluster.PID()); err != nil {
		return err
	}
	if r.saved, err = hub.folder(first); err != nil {
		return err
	}
	if r.links, err = newStepLinks(hub.endpoints, int64(r.Link), r.Away); err != nil {
		return err
	}
	r.trainer = newStepTrainer(hub, r.Client, r.links.trainer.url)
	if _, err := r.trainer.push(ctx, r.saved); err != nil {
		return err
	}
	if r.servers, err = startFollowers(ctx, hub, r.trainer.repo, r.links.servers.url, r.Servers); err != nil {
		return err
	}
	if r.Rival {
		r.rival = &rival{}
		if err := r.rival.start(ctx, r.stepCmd, hub, first); err != nil {
			return err
		}
	}
	_, err = hub.drain()
	return err
}

func (r *stepRun) stop() {
	r.servers.stop()
	r.rival.stop()
	r.links.close()
	r.servers, r.rival, r.links = nil, nil, nil
}

// step saves the next version in a new folder, and ships it with the rival and then through the hub.
func (r *stepRun) step(ctx context.Context) (err error) {
	old := r.saved
	defer func() { err = errors.Join(err, old.remove()) }()
	if r.saved, err = r.hub.folder(old.Next(r.Change)); err != nil {
		return err
	}
	want, rivalSeconds := digests(r.saved.Checkpoint), math.NaN()
	if r.Rival {
		if rivalSeconds, err = timed(func() error { return r.rival.ship(old, r.saved) }); err != nil {
			return err
		}
		if err := r.rival.servers.check(want); err != nil {
			return err
		}
	}
	var pushSeconds, pullSeconds, trainerCPU float64
	serverCPU, sent, served := r.servers.cpu(), r.links.trainer.up.Load(), r.links.servers.down.Load()
	cost, err := r.hub.measureCost(func() (err error) {
		pushSeconds, err = timed(func() (err error) { trainerCPU, err = r.trainer.push(ctx, r.saved); return err })
		if err == nil {
			pullSeconds, err = timed(r.servers.await)
		}
		return err
	})
	if err != nil {
		return err
	}
	size := float64(r.saved.Size())
	perGB := func(seconds float64) float64 { return seconds / gb(r.saved.Size()) }
	fmt.Printf("%-5s %.2f s = push %.2f + pull %.2f; rival %.2f s. Of the size: sent %.4f, served %.4f, to hosts %.4f. CPU s/GB: trainer %.2f, hub %.2f, server %.2f\n",
		r.fleet, r.note("_step_s", pushSeconds+pullSeconds), r.note("_push_s", pushSeconds), r.note("_pull_s", pullSeconds), r.note("_rival_s", rivalSeconds),
		r.note("_sent_x", r.links.share(r.links.trainer.up.Load()-sent, size)), r.note("_served_x", r.links.share(r.links.servers.down.Load()-served, size)),
		r.note("_to_hosts_x", float64(cost.hostIn)/size), r.note("_trainer_cpu_s_per_gb", perGB(trainerCPU)), r.note("_hub_cpu_s_per_gb", perGB(cost.hubCPU())),
		r.note("_server_cpu_s_per_gb", perGB((r.servers.cpu()-serverCPU)/float64(r.Servers))))
	return r.servers.check(want)
}

func (r *stepRun) note(figure string, value float64) float64 {
	r.add(r.fleet+figure, value)
	return value
}

// finish notes what all the versions cost the hosts, and reads the last one back from cold caches.
func (r *stepRun) finish(ctx context.Context) error {
	used, err := r.hub.usage()
	if err != nil {
		return err
	}
	coded := 3 * float64(r.saved.Size()) * float64(1+r.Steps)
	r.note("_sent_to_hosts_x", float64(used.hostIn)/coded)
	stored, err := r.hub.bytesOnHosts()
	if err := errors.Join(err, r.hub.dropCaches()); err != nil {
		return err
	}
	r.note("_stored_x", float64(stored)/coded)
	_, err = r.hub.download(ctx, 0, r.trainer.repo, digests(r.saved.Checkpoint))
	return err
}
