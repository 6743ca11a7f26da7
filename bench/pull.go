package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/internal/clock"
)

type pullCmd struct {
	Repo       string      `help:"Pull this repository. Default: push a new checkpoint first."`
	Data       dataFlags   `embed:""`
	Crowd      crowd       `embed:""`
	Rounds     int         `name:"passes" default:"1" help:"Times that the crowd pulls. Figures are of the last."`
	Caches     string      `default:"cold" enum:"cold,warm,kept" help:"Before the first pass, drop the gateways' caches (cold), pull once through each (warm), or do nothing (kept)."`
	Committers int         `help:"Clients that meanwhile each commit a small file to a repository of their own, ten times a second."`
	Target     targetFlags `embed:""`
	Slow       slowFlags   `embed:""`
}

func (c *pullCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	return c.Target.with(func(t *target) (err error) {
		var sums map[string]string
		if c.Repo == "" {
			cp := c.Data.checkpoint(rng)
			c.Repo, sums = t.repo(), digests(cp)
			if _, err := push(ctx, t.client(0, nil), c.Repo, cp.Files); err != nil {
				return err
			}
			if _, err := t.drain(); err != nil {
				return err
			}
		}
		switch c.Caches {
		case "cold":
			err = t.dropCaches()
		case "warm":
			_, err = crowd{Pullers: len(t.endpoints), AtOnce: 8}.pull(ctx, t, c.Repo, sums)
		}
		if err != nil {
			return err
		}
		stop, err := keepCommitting(ctx, t, c.Committers)
		if err != nil {
			return err
		}
		var p pulled
		err = c.Slow.on(t, rng).during(func() (err error) {
			for round := range c.Rounds {
				if p, err = c.Crowd.pull(ctx, t, c.Repo, sums); err != nil {
					return err
				}
				fmt.Printf("pass %d: %.2f s, hosts sent %.3f of the stored size\n", round+1, p.seconds, float64(p.spent.hostOut)/float64(p.stored))
			}
			return nil
		})
		perSecond, commitErr := stop()
		if err = errors.Join(err, commitErr); err != nil || p.meter == nil {
			return err
		}
		out.set("commits_per_s", perSecond)
		p.print()
		out.set("pullers", c.Crowd.Pullers+c.Crowd.Stock)
		out.set("last_s", p.seconds)
		out.set("served_gb", gb(p.received))
		out.set("gb_per_s", gb(p.received)/p.seconds)
		out.set("metadata_p99_ms", 1000*p.quantile("metadata_s", 0.99))
		out.set("failed_tries", p.failedTries)
		out.set("host_bytes_x", float64(p.spent.hostOut)/float64(p.stored))
		out.set("gateway_cpu_s_per_gb", p.spent.cpu["gateway"]/gb(p.received))
		out.set("control_cpu_s", p.spent.cpu["control"])
		t.peakMemory(out)
		return nil
	})
}

// keepCommitting starts clients that each commit ten times a second, until stop is called.
func keepCommitting(ctx context.Context, t *target, clients int) (stop func() (perSecond float64, _ error), _ error) {
	repos := make([]string, clients)
	for i := range repos {
		repos[i] = t.repo()
		if err := t.client(i, nil).CreateRepo(ctx, repos[i], false); err != nil {
			return nil, err
		}
	}
	var g errgroup.Group
	var commits atomic.Int64
	running, end := context.WithCancel(ctx)
	start := time.Now()
	for i, repo := range repos {
		g.Go(func() error {
			for n := 1; clock.Sleep(running, time.Until(start.Add(time.Duration(n)*100*time.Millisecond))) == nil && running.Err() == nil; n++ {
				step := stockmimic.Commit{Summary: "Log a step", Add: []hubapi.Added{{Path: "step", Inline: true, Content: fmt.Append(nil, n)}}}
				if _, err := t.client(i, nil).Commit(ctx, repo, step); err != nil {
					return err
				}
				commits.Add(1)
			}
			return nil
		})
	}
	return func() (float64, error) {
		end()
		err := g.Wait()
		return float64(commits.Load()) / time.Since(start).Seconds(), err
	}, nil
}
