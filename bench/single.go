package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"granary/bench/checkpoint"
)

// singleRun times pushes and pulls one at a time, beside the yardstick.
type singleRun struct {
	shipRun
	hub  *target
	slow *slowHosts
}

func (r shipRun) single(ctx context.Context) error {
	return r.Target.with(func(hub *target) error {
		s := singleRun{r, hub, r.Rough.Slow.on(hub, r.rng)}
		for range r.Repeats {
			err := targetFlags{Yardstick: true, Work: r.Target.Work, User: "admin"}.with(func(yardstick *target) error {
				return s.compare(ctx, yardstick)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// compare takes one new checkpoint through four versions and three pulls, on the yardstick and the hub in turn.
func (r singleRun) compare(ctx context.Context, yardstick *target) error {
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
		spent, err := r.hub.measureUsage(func() (err error) {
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
		} else {
			r.add(name+"_sent_x", float64(sent)/(compression*float64(f.Changed)))
			r.add(name+"_host_read_gb", gb(spent.hostOut))
		}
	}
	return r.comparePulls(ctx, yardstick, repo, digests(f.Checkpoint))
}

func (r singleRun) comparePulls(ctx context.Context, yardstick *target, repo string, sums map[string]string) error {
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
