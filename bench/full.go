package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/stockmimic"
	"granary/internal/clock"
	"granary/test/cluster"
)

type fullCmd struct {
	Data    dataFlags   `embed:""`
	Users   int         `default:"8" help:"Users who keep staging full."`
	Commits int         `default:"5" help:"Small commits of each kind."`
	Target  targetFlags `embed:""`
}

// Run times commits of 10 kB with the stock client: on an idle hub, and then while other uploads wait for room in staging.
// The second kind go to a repository of their own, and to one that is receiving a checkpoint.
func (c *fullCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	if !c.Target.isNew() {
		return errors.New("this needs a new cluster")
	}
	c.Target.Up = append(c.Target.Up, "--staging-size=256MiB")
	return c.Target.with(func(t *target) error {
		var times samples
		commit := func(name string, user *researcher) error {
			file := filepath.Join(t.work, "small.bin")
			for range c.Commits {
				if err := os.WriteFile(file, fmt.Appendf(make([]byte, 10_000), "%d", rng.Uint64()), 0o600); err != nil {
					return err
				}
				seconds, err := user.hf(ctx, 0, "upload", user.repo, file)
				if err != nil {
					return err
				}
				times.add(name, seconds)
			}
			out.set(name+"_p50_s", times.median(name))
			out.set(name+"_max_s", times.quantile(name, 1))
			return nil
		}
		alone := t.researcher(t.repo())
		if err := commit("idle", alone); err != nil {
			return err
		}

		var filling sync.WaitGroup
		defer filling.Wait()
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		var busy *researcher
		for i := range c.Users {
			name := fmt.Sprint("trainer-", i)
			_, added := t.cluster.Granary("user", "add", name)
			token, made := t.cluster.Granary("token", "create", name)
			if err := errors.Join(added, made); err != nil {
				return err
			}
			busy = t.researcher(name + "/run")
			busy.client.Token = token
			client, repo, version := &stockmimic.Client{Endpoint: t.endpoint(0), Token: token}, busy.repo, c.Data.checkpoint(rng)
			filling.Go(func() {
				for ; ctx.Err() == nil; version = version.Next(checkpoint.Everything) {
					if _, err := push(ctx, client, repo, version.Files); err != nil {
						stop(err)
					}
				}
			})
		}
		for waiting := 0.0; waiting < float64(c.Users); {
			var err error
			if waiting, err = cluster.Metric(t.cluster.Nodes("gateway"), "granary_staging_waiting_bundles"); err != nil || clock.Sleep(ctx, time.Second) != nil {
				return errors.Join(err, context.Cause(ctx))
			}
		}
		return errors.Join(commit("full", alone), commit("full_same_repo", busy), context.Cause(ctx))
	})
}
