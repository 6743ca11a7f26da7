package main

import (
	"context"
	"errors"
	"fmt"

	"granary/bench/checkpoint"
	"granary/internal/client/stockmimic"
)

type chainCmd struct {
	Data     dataFlags         `embed:""`
	Versions int               `default:"50" help:"Versions to push, each from an empty client cache."`
	Change   checkpoint.Change `default:"tensors" enum:"tensors,rows,layout,everything,mixed" help:"The kind of each change: ${enum}."`
	Pullers  int               `help:"Go clients that finally pull the last version again, from the cache."`
	Target   targetFlags       `embed:""`
}

// Run compares the last version with the first. Both are pulled from cold caches.
func (c *chainCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	return c.Target.with(func(t *target) error {
		repo, cp := t.repo(), c.Data.checkpoint(rng)
		for version := 1; version <= c.Versions; version++ {
			m := &meter{}
			seconds, err := timed(func() error { _, err := push(ctx, t.client(0, m), repo, cp.Files); return err })
			if err != nil {
				return err
			}
			fmt.Printf("version %2d: %6.2f s, %8.1f MB changed, %8.1f MB sent, %6.1f MB of dedup answers, manifest %.2f s\n", version, seconds,
				float64(cp.Changed)/1e6, float64(m.sent)/1e6, float64(m.received)/1e6, m.quantile(string(stockmimic.StepManifest)+"_s", 1))
			name := fmt.Sprintf("v%d_", version)
			if version <= 2 || version == c.Versions {
				out.set(name+"push_s", seconds)
			}
			if version == 1 || version == c.Versions {
				_, err := t.drain()
				if err = errors.Join(err, t.dropCaches()); err != nil {
					return err
				}
				p, err := crowd{Pullers: 1, AtOnce: 8}.pull(ctx, t, repo, digests(cp))
				if err != nil {
					return err
				}
				out.set(name+"cold_pull_s", p.seconds)
				out.set(name+"fetches", p.fetches)
				out.set(name+"host_bytes_x", float64(p.spent.hostOut)/float64(p.stored))
				if c.Pullers > 0 && version == c.Versions {
					if p, err = (crowd{Pullers: c.Pullers, AtOnce: 2}).pull(ctx, t, repo, digests(cp)); err != nil {
						return err
					}
					out.set("warm_gb_per_s", gb(p.received)/p.seconds)
					out.set("warm_gateway_cpu_s_per_gb", p.spent.cpu["gateway"]/gb(p.received))
				}
			}
			if c.Change == "mixed" {
				cp = cp.Next(checkpoint.DrawChange(rng))
			} else {
				cp = cp.Next(c.Change)
			}
		}
		return nil
	})
}
