package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"granary/bench/checkpoint"
)

// shipCmd is the main job, in three parts. Each round has a new cluster, which
// bounds the space that a long run needs.
type shipCmd struct {
	Data    dataFlags   `embed:""`
	Repeats int         `default:"3" help:"Times to compare single pushes and pulls with the yardstick, in each round."`
	Pushes  int         `default:"16" help:"Pushes of the standard traffic on healthy hosts, and as many with slow ones, in each round."`
	Repos   int         `default:"3" help:"Repositories in that traffic."`
	Pullers int         `default:"100" help:"Size of the fleet that then pulls the busiest repository from cold caches."`
	Rounds  int         `default:"1" help:"Rounds."`
	Target  targetFlags `embed:""`
	Slow    slowFlags   `embed:""`
}

// shipRun is one round.
type shipRun struct {
	*shipCmd
	*samples
	rng  *rand.Rand
	hub  *target
	slow *slowHosts
}

func (c *shipCmd) Run(ctx context.Context, out *figures) error {
	rng, s := c.Data.random(out), &samples{}
	var memory figures
	for range c.Rounds {
		err := c.Target.with(func(hub *target) error {
			r := shipRun{c, s, rng, hub, c.Slow.on(hub, rng)}
			for range c.Repeats {
				err := targetFlags{Yardstick: true, Work: c.Target.Work, User: "admin"}.with(func(yardstick *target) error {
					return r.compare(ctx, yardstick)
				})
				if err != nil {
					return err
				}
			}
			if c.Pushes == 0 && c.Pullers == 0 {
				return nil
			}
			repo, sums, err := r.traffic(ctx)
			if err == nil && c.Pullers > 0 {
				err = r.fleet(ctx, repo, sums)
			}
			memory = figures{}
			hub.peakMemory(&memory)
			return err
		})
		if err != nil {
			return err
		}
	}
	s.print()
	c.report(s, out)
	out.fields = append(out.fields, memory.fields...)
	return nil
}

func (c *shipCmd) report(s *samples, out *figures) {
	if c.Pushes > 0 {
		out.set("pushes", s.count("slow_s"))
		for _, name := range []string{"healthy", "slow"} {
			out.set(name+"_p50_s", s.median(name+"_s"))
			out.set(name+"_p99_s", s.quantile(name+"_s", 0.99))
			out.set(name+"_drain_s", s.quantile(name+"_drain_s", 1))
		}
		out.set("slow_p99_x", s.quantile("slow_s", 0.99)/s.quantile("healthy_s", 0.99))
	}
	if c.Repeats > 0 {
		for _, name := range []string{"first", "changed", "changed_empty_client", "changed_all_cold", "pull_warm"} {
			out.set(name+"_s", s.median(name+"_s"))
			out.set(name+"_x", s.median(name+"_s")/s.median(name+"_yardstick_s"))
		}
		for _, name := range []string{"pull_cold_s", "pull_cold_slow_s", "changed_empty_client_sent_x", "first_hub_cpu_s_per_gb"} {
			out.set(name, s.median(name))
		}
	}
	if c.Pullers > 0 {
		for _, name := range []string{"fleet_last_s", "fleet_gb_per_s", "fleet_host_bytes_x"} {
			out.set(name, s.median(name))
		}
	}
}

// compare takes one new checkpoint through four versions and three pulls, on the yardstick and the hub in turn.
func (r shipRun) compare(ctx context.Context, yardstick *target) error {
	f, err := r.hub.folder(r.Data.checkpoint(r.rng))
	if err != nil {
		return err
	}
	defer os.RemoveAll(f.dir)
	repo := r.hub.repo()
	onYardstick, onHub := yardstick.researcher(repo), r.hub.researcher(repo)
	status, err := r.hub.drain()
	if err != nil {
		return err
	}
	var compression float64
	for i, name := range []string{"first", "changed", "changed_empty_client", "changed_all_cold"} {
		if i >= 1 {
			err = f.change(checkpoint.Tensors)
		}
		if i >= 2 {
			err = errors.Join(err, onYardstick.forget(), onHub.forget())
		}
		if i == 3 {
			err = errors.Join(err, r.hub.dropCaches())
		}
		if err != nil {
			return err
		}
		ceiling, err := onYardstick.upload(ctx, 0, f)
		if err != nil {
			return err
		}
		before, seconds := status.UniqueBytes, 0.0
		spent, err := r.hub.spend(func() (err error) {
			if seconds, err = onHub.upload(ctx, 0, f); err == nil {
				status, err = r.hub.drain()
			}
			return err
		})
		if err != nil {
			return err
		}
		sent := status.UniqueBytes - before
		fmt.Printf("%-22s %6.2f s, yardstick %6.2f s, %8.1f MB changed, %8.1f MB sent\n", name, seconds, ceiling, float64(f.Changed)/1e6, float64(sent)/1e6)
		r.add(name+"_s", seconds)
		r.add(name+"_yardstick_s", ceiling)
		if i == 0 {
			compression = float64(sent) / float64(f.Changed)
			r.add("first_hub_cpu_s_per_gb", spent.hubCPU()/gb(sent))
		} else {
			r.add(name+"_sent_x", float64(sent)/(compression*float64(f.Changed)))
			r.add(name+"_host_read_gb", gb(spent.hostOut))
		}
	}
	return r.comparePulls(ctx, yardstick, repo, digests(f.Checkpoint))
}

func (r shipRun) comparePulls(ctx context.Context, yardstick *target, repo string, sums map[string]string) error {
	pull := func(name string, t *target, cold bool) error {
		if cold {
			if err := t.dropCaches(); err != nil {
				return err
			}
		}
		seconds, err := t.download(ctx, 1, repo, sums)
		fmt.Printf("%-22s %6.2f s\n", name, seconds)
		r.add(name+"_s", seconds)
		return err
	}
	return errors.Join(
		pull("pull_cold", r.hub, true),
		r.slow.during(func() error { return pull("pull_cold_slow", r.hub, true) }),
		pull("pull_warm_yardstick", yardstick, false),
		pull("pull_warm", r.hub, false))
}

// traffic draws pushes in blocks. Each block runs once on healthy hosts and once
// with slow ones, with new bytes, and staging must drain under the same
// conditions. It returns the busiest repository and its files' digests.
func (r shipRun) traffic(ctx context.Context) (string, map[string]string, error) {
	const block = 8
	if r.Pushes == 0 {
		r.shipCmd.Repos = 1
	}
	folders, users := make([]*folder, r.Repos), make([]*researcher, r.Repos)
	for i := range folders {
		var err error
		if folders[i], err = r.hub.folder(r.Data.checkpoint(r.rng)); err != nil {
			return "", nil, err
		}
		users[i] = r.hub.researcher(r.hub.repo())
		if _, err := users[i].upload(ctx, i, folders[i]); err != nil {
			return "", nil, err
		}
	}
	if _, err := r.hub.drain(); err != nil {
		return "", nil, err
	}
	for done := 0; done < r.Pushes; done += block {
		seed := r.rng.Uint64()
		run := func(condition string) error {
			rng := rand.New(rand.NewPCG(seed, 0))
			for range min(block, r.Pushes-done) {
				i, change, empty := checkpoint.DrawZipf(rng, r.Repos), checkpoint.DrawChange(rng), rng.IntN(2) == 0
				err := folders[i].change(change)
				if empty {
					err = errors.Join(err, users[i].forget())
				}
				if err != nil {
					return err
				}
				seconds, err := users[i].upload(ctx, i, folders[i])
				if err != nil {
					return err
				}
				fmt.Printf("%-7s repository %d, %-10s empty cache %-5v %6.2f s\n", condition, i, change, empty, seconds)
				r.add(condition+"_s", seconds)
				r.add(fmt.Sprintf("%s_%s_s", condition, change), seconds)
			}
			seconds, err := timed(func() error { _, err := r.hub.drain(); return err })
			r.add(condition+"_drain_s", seconds)
			return err
		}
		for turn := range 2 {
			var err error
			if (turn+done/block)%2 == 0 { // neither condition always goes first
				err = run("healthy")
			} else {
				err = r.slow.during(func() error { return run("slow") })
			}
			if err != nil {
				return "", nil, err
			}
		}
	}
	return users[0].repo, digests(folders[0].Checkpoint), nil
}

func (r shipRun) fleet(ctx context.Context, repo string, sums map[string]string) error {
	if err := r.hub.dropCaches(); err != nil {
		return err
	}
	return r.slow.during(func() error {
		p, err := crowd{Pullers: r.Pullers, AtOnce: 2}.pull(ctx, r.hub, repo, sums)
		if err == nil {
			r.add("fleet_last_s", p.seconds)
			r.add("fleet_gb_per_s", gb(p.received)/p.seconds)
			r.add("fleet_host_bytes_x", float64(p.spent.hostOut)/float64(p.stored))
		}
		return err
	})
}
