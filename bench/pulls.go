package main

import (
	"context"
	"errors"
	"fmt"

	"granary/bench/checkpoint"
)

// pulls times pulls with the stock client one at a time: cold, cold with slow hosts, and warm beside the yardstick.
func (r shipRun) pulls(ctx context.Context) error {
	return r.Target.with(func(hub *target) error {
		slow := r.Rough.Slow.on(hub, r.rng)
		for range r.Repeats {
			err := targetFlags{Yardstick: true, Work: r.Target.Work, User: "admin"}.with(func(yardstick *target) error {
				return r.comparePulls(ctx, hub, yardstick, slow)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// comparePulls pushes four versions of a new checkpoint to both hubs, and pulls the last.
func (r shipRun) comparePulls(ctx context.Context, hub, yardstick *target, slow *slowHosts) error {
	f, err := hub.folder(r.Data.checkpoint(r.rng))
	if err != nil {
		return err
	}
	defer f.remove() //nolint:errcheck // closing the hub removes it too
	repo := hub.repo()
	users := []*researcher{yardstick.researcher(repo), hub.researcher(repo)}
	for version := range 4 {
		if version > 0 {
			err = f.change(checkpoint.Tensors)
		}
		for _, user := range users {
			if err == nil {
				_, err = user.upload(ctx, 0, f)
			}
		}
		if err != nil {
			return err
		}
	}
	if _, err := hub.drain(); err != nil {
		return err
	}
	sums := digests(f.Checkpoint)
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
		pull("pull_cold", hub, true),
		slow.during(func() error { return pull("pull_cold_slow", hub, true) }),
		pull("pull_warm_yardstick", yardstick, false),
		pull("pull_warm", hub, false))
}
