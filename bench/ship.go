package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/alecthomas/kong"

	"granary/bench/checkpoint"
)

// shipCmd is the main job: the same pushes on a calm fleet and on a rough one.
type shipCmd struct {
	Preset   string      `default:"quick" enum:"quick,at-size" help:"Sets other flags, unless they are given: ${enum}."`
	Parts    []string    `default:"calm,rough,causes" enum:"calm,rough,causes,pulls" help:"What to run: ${enum}."`
	Data     dataFlags   `embed:""`
	Repos    int         `default:"16" help:"Repositories."`
	Pushes   int         `help:"Pushes on each fleet, in each round."`
	Rounds   int         `help:"Rounds. Each has new clusters, which bounds the space and loses hosts anew."`
	AtOnce   int         `default:"4" help:"Pushes that start together."`
	Pullers  int         `default:"50" help:"Go clients that then pull the busiest repository from the rough fleet, with cold caches."`
	Repeats  int         `default:"3" help:"Checkpoints in the part 'pulls'."`
	Backlog  float64     `help:"On the rough fleet, fill this share of staging with other uploads before each group of pushes."`
	MakeRoom bool        `help:"Between groups of pushes, have the hub delete the backlog and the versions that were wholly replaced."`
	Rough    roughFlags  `embed:""`
	Target   targetFlags `embed:""`
}

var presets = map[string]map[string]any{
	"quick": {"size": "128MB", "pushes": "60", "rounds": "1"},
	"at-size": {"size": "4GB", "pushes": "26", "rounds": "4", "repos": "4", "at-once": "2", "parts": "calm,rough", "pullers": "0",
		"stager-link": "150MiB", "calm-cache-share": "1.5", "work": "/dev/shm", "spill": "/var/tmp", "make-room": "true"},

	// Those of scale.
	"small": {"size": "1.3GB", "files": "8", "steps": "8", "rest": "1s", "ranks": "4", "servers": "2", "controls": "3", "stagers": "4", "stager-cores": "1",
		"gateways": "2", "hosts": "40"},
	"large": {"size": "7GB", "files": "16", "steps": "30", "rest": "1s", "ranks": "4", "servers": "2", "controls": "5", "stagers": "5", "stager-cores": "3",
		"gateways": "2", "hosts": "100", "dir": "/dev/shm", "faults": "5:missed,8-12:missed,20-22:slow,25:paused"},
	"full": {"size": "140GB", "files": "40", "steps": "18", "rest": "5s", "ranks": "20", "servers": "20", "controls": "5", "stagers": "20",
		"gateways": "6", "hosts": "600", "rough": "true", "faults": "5:missed,8-12:missed,9:paused,11:busy,13:slow,15:leader,17:dead"},

	// Those of lab.
	"lab small": {"size": "500MB", "files": "16", "state": "400MB", "ranks": "4", "savers": "2", "servers": "3", "controls": "3", "stagers": "4", "gateways": "2",
		"hosts": "40", "rest": "1s", "steps": "14", "faults": labSchedule},
	"lab large": {"size": "8GB", "files": "64", "state": "4GB", "ranks": "8", "savers": "4", "servers": "3", "controls": "5", "stagers": "5", "stager-cores": "2",
		"gateways": "2", "hosts": "100", "dir": "/dev/shm", "rest": "1s", "steps": "14", "faults": labSchedule},
	"lab full": {"size": "140GB", "files": "140", "state": "16GB", "ranks": "20", "savers": "4", "servers": "20", "controls": "5", "stagers": "20", "gateways": "6",
		"hosts": "600", "rough": "true", "rest": "5s", "steps": "14", "faults": labSchedule},
}

// fromPreset is the kong resolver that fills in the flags of ship, scale and lab.
func fromPreset(ctx *kong.Context, parent *kong.Path, flag *kong.Flag) (any, error) {
	for _, f := range parent.Flags {
		if f.Name == "preset" {
			preset := ctx.FlagValue(f).(string)
			if ctx.Command() == "lab" {
				preset = "lab " + preset
			}
			return presets[preset][flag.Name], nil
		}
	}
	return nil, nil
}

func (c *shipCmd) runs(part string) bool { return slices.Contains(c.Parts, part) }

func (c *shipCmd) Validate() error {
	switch {
	case min(c.Pushes, c.Rounds, c.AtOnce) < 1 || c.Repos < c.AtOnce:
		return errors.New("--pushes, --rounds and --at-once must be at least 1, and --repos at least --at-once")
	case !c.Target.isNew() && (c.runs("causes") || c.MakeRoom):
		return errors.New("the part 'causes' and --make-room need a new cluster: for another hub, give --parts")
	}
	return nil
}

// shipRun holds a run's samples, and its source of choices.
type shipRun struct {
	*shipCmd
	*samples
	rng *rand.Rand
}

func (c *shipCmd) Run(ctx context.Context, out *figures) error {
	r := shipRun{c, &samples{}, c.Data.random(out)}
	fleets := slices.DeleteFunc([]string{calm, rough}, func(fleet string) bool { return !c.runs(fleet) })
	for range c.Rounds {
		seed := r.rng.Uint64()
		for _, fleet := range fleets {
			if !c.Target.isNew() {
				seed++ // Both fleets are then one hub, which must not have seen the bytes.
			}
			same := shipRun{c, r.samples, rand.New(rand.NewPCG(seed, 0))}
			if err := r.part(fleet, func() error { return same.traffic(ctx, fleet) }); err != nil {
				return err
			}
		}
		slices.Reverse(fleets) // neither always goes first
	}
	if err := r.part("causes", func() error { return r.causes(ctx) }); err != nil {
		return err
	}
	if err := r.part("pulls", func() error { return r.pulls(ctx) }); err != nil {
		return err
	}
	r.print()
	r.report(out)
	return nil
}

// part runs job if that part was asked for.
func (r shipRun) part(name string, job func() error) error {
	if !r.runs(name) {
		return nil
	}
	seconds, err := timed(job)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	fmt.Printf("%s took %.0f s\n", name, seconds)
	return nil
}

// traffic runs one round of the standard traffic, on a fleet that is calm or rough.
func (r shipRun) traffic(ctx context.Context, fleet string) error {
	inUse := float64(r.Repos) * float64(r.Data.Size)
	caches := inUse * r.Rough.cacheShare(fleet, r.Target.Gateways*(2+r.Pushes/r.Repos))
	groups := checkpoint.Traffic(r.rng, r.Repos, r.Pushes, r.AtOnce)
	flags := r.Target.sized(2*inUse, caches)
	if r.MakeRoom {
		flags.Up = append(flags.Up, "--gc-grace="+shortGrace.String())
	}
	var l *stockLab
	return r.Rough.onFleet(ctx, fleet, flags, r.rng, func(hub *target) error {
		l = newStockLab(hub, r.Data, r.Repos, r.rng)
		l.makesRoom = r.MakeRoom
		first, err := l.pushFirst(ctx)
		if err == nil && fleet == calm {
			r.addCPU("first", first.usage, first.unique)
		}
		return err
	}, func(*target) error {
		if fleet == rough {
			return r.roughTraffic(ctx, l, groups)
		}
		return r.timePushes(ctx, calm, l, groups, nil)
	})
}

func (r shipRun) roughTraffic(ctx context.Context, l *stockLab, groups [][]checkpoint.Push) error {
	var fill func() error
	if r.Backlog > 0 {
		fill = func() error {
			share, err := l.fillStaging(ctx, r.rng, r.Backlog)
			r.add("rough_backlog_share", share)
			return err
		}
	}
	status, err := l.hub.cluster.Status()
	if err != nil {
		return err
	}
	r.add("rough_degraded_share", float64(status.Bundles.Degraded)/float64(status.Bundles.Placed))
	if err := r.timePushes(ctx, rough, l, groups, fill); err != nil || r.Pullers == 0 {
		return err
	}
	if err := l.hub.dropCaches(); err != nil {
		return err
	}
	p, err := crowd{Pullers: r.Pullers, AtOnce: 2}.pull(ctx, l.hub, l.users[0].repo, digests(l.checkpoints[0]))
	if err == nil {
		r.add("pull_last_s", p.seconds)
		r.add("pull_host_bytes_x", float64(p.spent.hostOut)/float64(p.stored))
	}
	return err
}

// timePushes fails unless staging drains afterwards and every repository reads back right.
func (r shipRun) timePushes(ctx context.Context, fleet string, l *stockLab, groups [][]checkpoint.Push, ready func() error) error {
	w, err := l.measure(ctx, groups, ready)
	for _, p := range w.pushes {
		fmt.Printf("%-5s %-4s repository %2d, %-10s empty cache %-5v %6.2f s\n", fleet, p.Order, p.Repo, p.Change, p.EmptyCache, p.seconds)
		for _, series := range []string{fleet, fleet + "_" + string(p.Change), fleet + "_" + string(p.Order)} {
			r.add(series+"_s", p.seconds)
		}
		for range p.refusals {
			r.add(fleet+"_refusals", 1)
		}
	}
	if err != nil {
		return err
	}
	r.add(fleet+"_drain_s", w.drainSeconds)
	r.add(fleet+"_host_bytes_x", l.hostBytes(w))
	if !l.makesRoom { // Otherwise the hub's unique bytes no longer tell what was new.
		r.add(fleet+"_extra_mb", mb(w.extraWritten())/float64(len(w.pushes)))
	}
	r.addCPU(fleet, w.usage, w.changedFiles)
	r.addPeaks(fleet, l.hub)
	return l.check(ctx)
}

func (r shipRun) addCPU(name string, spent usage, bytes int64) {
	for _, role := range hubRoles {
		r.add(name+"_"+role+"_cpu_s_per_gb", spent.cpu[role]/gb(bytes))
	}
}

// report sets the figures of the last line, ending with the headline figure.
func (r shipRun) report(out *figures) {
	medians := func(names ...string) {
		for _, name := range names {
			if r.count(name) > 0 {
				out.set(name, r.median(name))
			}
		}
	}
	if r.runs("pulls") {
		medians("pull_warm_s")
		out.set("pull_warm_x", r.median("pull_warm_s")/r.median("pull_warm_yardstick_s"))
	}
	medians("pull_cold_s", "pull_cold_slow_s", "pull_last_s", "pull_host_bytes_x")
	for _, name := range []string{"first", calm, rough} {
		for _, role := range hubRoles {
			medians(name + "_" + role + "_cpu_s_per_gb")
		}
	}
	medians("cold_s", "cold_host_bytes_x", "lost_missing_mb", "lost_extra_x", "quiet_extra_mb", "restart_extra_mb",
		"rough_degraded_share", "rough_backlog_share")
	for _, fleet := range []string{calm, rough} {
		if !r.runs(fleet) {
			continue
		}
		out.set(fleet+"_pushes", r.count(fleet+"_s"))
		out.set(fleet+"_refusals", r.count(fleet+"_refusals"))
		medians(fleet+"_host_bytes_x", fleet+"_extra_mb")
		out.set(fleet+"_drain_s", r.quantile(fleet+"_drain_s", 1))
		out.set(fleet+"_p50_s", r.median(fleet+"_s"))
		out.set(fleet+"_tensors_p50_s", r.median(fleet+"_tensors_s"))
		out.set(fleet+"_tensors_p99_s", r.quantile(fleet+"_tensors_s", 0.99))
		out.set(fleet+"_p99_s", r.quantile(fleet+"_s", 0.99))
	}
	if r.runs(calm) && r.runs(rough) {
		out.set("all_p50_x", r.median("rough_s")/r.median("calm_s"))
		out.set("tensors_p99_x", r.quantile("rough_tensors_s", 0.99)/r.quantile("calm_tensors_s", 0.99))
		out.set("all_p99_x", r.quantile("rough_s", 0.99)/r.quantile("calm_s", 0.99))
	}
}
