package main

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
)

// roughFlags describe the rough fleet. Each of its troubles can be turned off, to see what that one costs.
type roughFlags struct {
	Slow           slowFlags     `embed:""`
	RestartEvery   time.Duration `group:"Rough fleet" default:"1500ms" help:"The mean time between restarts of hosts. With 0, none restarts."`
	LostShare      float64       `group:"Rough fleet" default:"0.02" help:"The share of hosts that are lost for good and not yet repaired."`
	CacheShare     float64       `group:"Rough fleet" default:"0.3333" help:"All gateways' caches together, over the size of the checkpoints in use."`
	CalmCacheShare float64       `group:"Rough fleet" help:"The same on the calm fleet. Default: each gateway has room for every version."`
}

// cacheShare is all caches together, over the size of the checkpoints in use. everything is the share that holds all.
func (f roughFlags) cacheShare(fleet string, everything int) float64 {
	if fleet == rough {
		return f.CacheShare
	}
	return cmp.Or(f.CalmCacheShare, float64(everything))
}

func (f roughFlags) lostHosts(hosts int) int { return int(math.Round(f.LostShare * float64(hosts))) }

// during runs job while some hosts are slow and the others are killed and started again, one at a time. Hosts on
// other machines are restarted there, by `bench deploy`.
func (f roughFlags) during(t *target, rng *rand.Rand, job func() error) error {
	slow := f.Slow.on(t, rng)
	if f.RestartEvery == 0 || !t.local {
		return slow.during(job)
	}
	rng = rand.New(rand.NewPCG(rng.Uint64(), 0))
	return slow.during(func() error {
		return withBackground(job, func(done <-chan struct{}) error {
			for next := time.Now(); ; next = next.Add(time.Duration(float64(f.RestartEvery) * (2 + 2*rng.Float64()) / 3)) {
				select {
				case <-done:
					return nil
				case <-time.After(time.Until(next)):
				}
				if err := slow.onHealthy(t.restartHost); err != nil {
					return err
				}
			}
		})
	})
}

func (t *target) restartHost(name string) error {
	return errors.Join(t.killHost(name), t.cluster.Revive(name))
}

// mayDisturb reports whether a host can be made slow or lost.
func (t *target) mayDisturb(host string) bool {
	return !slices.Contains(t.lost, host) && (t.local || !restartsElsewhere(host))
}

// liveHosts lists the hosts that may be disturbed, in random order.
func (t *target) liveHosts(rng *rand.Rand) []string {
	hosts := slices.DeleteFunc(t.cluster.Names("host"), func(name string) bool { return !t.mayDisturb(name) })
	rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

// fillStaging pushes new bytes, faster than the hosts take them, until that share of staging is in use.
// It returns the share reached. Meanwhile the stagers have no caps, or they would send the bytes as fast as they came.
func (l *stockLab) fillStaging(ctx context.Context, rng *rand.Rand, share float64) (_ float64, err error) {
	t := l.hub
	if t.caps != nil {
		defer func() { err = errors.Join(err, t.capStagers()) }()
		if err := t.cluster.Sim(append([]string{"reset"}, t.cluster.Names("stager")...)...); err != nil {
			return 0, err
		}
	}
	const pushers, copies, tries = 8, 3, 5
	for try := 0; ; try++ {
		status, err := t.cluster.Status()
		if err != nil {
			return 0, err
		}
		used, capacity := float64(status.Staging.Used), float64(status.Staging.Capacity)
		if used >= share*capacity {
			return used / capacity, nil
		}
		if try == tries {
			return 0, errors.New("staging drains faster than this machine can fill it: lower --host-bandwidth")
		}
		// The margin makes up for compression, and for what drains meanwhile.
		bytes := (1.35*share*capacity - used) / copies
		g, ctx := errgroup.WithContext(ctx)
		for i := range pushers {
			repo, filler := t.repo(), checkpoint.New(rng.Uint64(), int64(bytes/pushers), 2)
			l.fillers = append(l.fillers, repo)
			g.Go(func() error { _, err := push(ctx, t.client(i, nil), repo, filler.Files); return err })
		}
		if err := g.Wait(); err != nil {
			return 0, err
		}
	}
}
