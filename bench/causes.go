package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/clock"
)

// causes measures the bytes that each kind of trouble in the rough fleet costs. The counters cannot say why a byte
// moved, so it causes one trouble at a time, on a small cluster of its own.
func (r shipRun) causes(ctx context.Context) error {
	repos := 2 * r.AtOnce
	inUse := float64(repos) * float64(r.Data.Size)
	return r.Target.sized(2*inUse, r.Rough.CacheShare*inUse).with(func(hub *target) error {
		l := newStockLab(hub, r.Data, repos, r.rng)
		if _, err := l.pushFirst(ctx); err != nil {
			return err
		}
		pushAll := func(change checkpoint.Change, ready func() error) (pushCost, error) {
			pushes := make([]checkpoint.Push, repos)
			for i := range pushes {
				pushes[i] = checkpoint.Push{Repo: i, Change: change}
			}
			return l.measure(ctx, slices.Collect(slices.Chunk(pushes, r.AtOnce)), ready)
		}

		// The loss comes first, while every shard belongs to a version that the pushes build on.
		missing, err := hub.deploy(ctx, r.Rough.lostHosts(r.Target.Hosts))
		if err != nil {
			return err
		}
		lost, err := pushAll(checkpoint.Rows, nil)
		if err != nil {
			return fmt.Errorf("with lost hosts: %w", err)
		}
		r.add("lost_missing_mb", mb(missing))
		r.add("lost_extra_x", float64(lost.extraWritten())/float64(missing))

		// Those pushes have restored the missing shards of their bundles, so the loss does not affect the next figures.
		cold, err := pushAll(checkpoint.Tensors, hub.dropCaches)
		if err != nil {
			return fmt.Errorf("with nothing cached: %w", err)
		}
		r.add("cold_host_bytes_x", l.hostBytes(cold))
		for _, p := range cold.pushes {
			r.add("cold_s", p.seconds)
		}

		quiet, err := pushAll(checkpoint.Rows, nil)
		if err != nil {
			return err
		}
		r.add("quiet_extra_mb", mb(quiet.extraWritten())/float64(repos))

		restarted, err := pushAll(checkpoint.Rows, func() error { return hub.restartSlowly(ctx, r.rng) })
		if err != nil {
			return fmt.Errorf("with restarted hosts: %w", err)
		}
		r.add("restart_extra_mb", mb(restarted.extraWritten())/float64(repos))
		return l.check(ctx)
	})
}

// restartSlowly restarts two hosts, and returns when the leader has had time to notice but not yet to verify them. A
// real host has a million shards to list while these have a few, so added latency stands in for that time.
func (t *target) restartSlowly(ctx context.Context, rng *rand.Rand) error {
	const latency = 3 * time.Second
	hosts := t.liveHosts(rng)[:2]
	for _, host := range hosts {
		if err := errors.Join(t.restartHost(host), t.cluster.Sim("set", host, "--latency", latency.String())); err != nil {
			return err
		}
	}
	clock.Sleep(ctx, latency)
	return nil
}
