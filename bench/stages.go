package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/clock"
)

// stagesCmd pushes with the stock client, one push at a time and in turn with the yardstick, and says what each push
// cost the hub.
type stagesCmd struct {
	Data    dataFlags     `embed:""`
	Fleets  []string      `default:"calm" enum:"calm,rough" help:"Where to push, one after the other: ${enum}."`
	Pushes  []step        `default:"tensors" help:"The pushes after the first, or 'none'. Each is a kind of change (tensors, rows, layout, trained, everything, or fork, which goes to a new repository), with +empty to empty the client's cache, +cold the hub's, +paused-hosts to keep placement out of it, and +kill-gateway, +kill-stager or +kill-leader to kill a node during its check."`
	KillAt  time.Duration `help:"Kill that long into the push. Default: once the manifest has waited half as long as that of the last undisturbed push."`
	Repeats int           `default:"3" help:"Checkpoints to take through those pushes, each in a repository of its own."`
	Metrics []string      `default:"granary_manifest_stage_seconds_sum,granary_staging_answer_seconds_sum,granary_dedup_query_seconds_sum" placeholder:"PREFIX" help:"For each push, print how the hub's metrics with these names grew."`

	LFS          bool   `help:"Upload without Xet."`
	Mount        bool   `help:"Write no files: show them to the client through FUSE."`
	ReadBack     bool   `default:"true" negatable:"" help:"Download and check every repository at the end."`
	Pulls        bool   `help:"Time downloads of the first versions and of the last: cold, warm, and warm over a link."`
	PullLink     size   `default:"125MB" help:"That link's bytes a second."`
	Alone        bool   `help:"Leave the yardstick out."`
	YardstickURL string `name:"yardstick-url" placeholder:"URL" help:"Use the yardstick that runs there, and start none."`

	Network networkFlags `embed:""`
	Machine machineFlags `embed:""`
	Rough   roughFlags   `embed:""`
	Target  targetFlags  `embed:""`
}

// step is a kind of push: a change, and after it any options, as in "tensors+empty".
type step string

const (
	firstPush step = "first"
	noPush    step = "none"
)

func (s step) change() checkpoint.Change {
	change, _, _ := strings.Cut(string(s), "+")
	if s == firstPush {
		return ""
	}
	return checkpoint.Change(change)
}

func (s step) options() []string { return strings.Split(string(s), "+")[1:] }

func (s step) has(option string) bool { return slices.Contains(s.options(), option) }

// victim returns the role that is killed during the push, or "", and the same step without that.
func (s step) victim() (role string, undisturbed step) {
	for _, option := range s.options() {
		if role, ok := strings.CutPrefix(option, "kill-"); ok {
			return role, step(strings.Replace(string(s), "+"+option, "", 1))
		}
	}
	return "", s
}

func (c *stagesCmd) Validate() error {
	c.Pushes = slices.DeleteFunc(c.Pushes, func(s step) bool { return s == noPush })
	for i, s := range c.Pushes {
		if !slices.Contains(checkpoint.Changes, s.change()) {
			return fmt.Errorf("--pushes: %q does not start with a kind of change", s)
		}
		for _, option := range s.options() {
			onlyHere := []string{"paused-hosts", "kill-gateway", "kill-stager", "kill-leader"}
			if slices.Contains(onlyHere, option) && !c.Target.isNew() {
				return fmt.Errorf("--pushes: +%s needs a new cluster", option)
			} else if !slices.Contains(append(onlyHere, "empty", "cold"), option) {
				return fmt.Errorf("--pushes: there is no option +%s", option)
			}
		}
		if role, undisturbed := s.victim(); role != "" && !slices.Contains(c.Pushes[:i], undisturbed) {
			return fmt.Errorf("--pushes: %s must come after %s, with which it is compared", s, undisturbed)
		}
	}
	if c.Pulls && !c.Target.isNew() {
		return errors.New("--pulls needs a new cluster")
	} else if c.Repeats < 1 {
		return errors.New("--repeats must be at least 1")
	}
	return nil
}

// machineFlags make one machine behave more like many.
type machineFlags struct {
	HostsYield   bool `help:"Give the hosts the lowest priority, so that they take no processor time from the client or the hub."`
	GatewayCores int  `help:"Keep each gateway on this many cores of its own."`
}

func (m machineFlags) apply(t *target) (err error) {
	if !t.local {
		return nil
	}
	for i, n := range t.cluster.Nodes("gateway") {
		if m.GatewayCores > 0 {
			err = errors.Join(err, pin(n.PID, i*m.GatewayCores, (i+1)*m.GatewayCores))
		}
	}
	if !m.HostsYield {
		return err
	}
	for _, n := range t.cluster.Nodes("host") {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", n.PID))
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			err = errors.Join(err, syscall.Setpriority(syscall.PRIO_PROCESS, id, 19))
		}
	}
	return err
}

func (c *stagesCmd) Run(ctx context.Context, out *figures) error {
	if err := c.Network.isolate(ctx, c.Target); err != nil {
		return err
	}
	rng, s := c.Data.random(out), &samples{}
	for _, fleet := range c.Fleets {
		if err := c.measure(ctx, fleet, rng, s); err != nil {
			return fmt.Errorf("%s: %w", fleet, err)
		}
	}
	s.print()
	for _, fleet := range c.Fleets {
		for _, role := range hubRoles {
			out.set(fleet+"_"+role+"_peak_gb", s.median(fleet+"_"+role+"_peak_gb"))
		}
	}
	reported := map[string]bool{rough + "_first": true} // The first versions go to a fleet that is not yet rough.
	for _, step := range append([]step{firstPush}, c.Pushes...) {
		for _, fleet := range c.Fleets {
			if name := step.on(fleet); !reported[name] {
				reported[name] = true
				step.report(out, s, fleet)
			}
		}
	}
	return nil
}

// on returns what the names of the step's samples and figures start with.
func (s step) on(fleet string) string {
	return fleet + "_" + strings.NewReplacer("+", "_", "-", "_").Replace(string(s))
}

func (s step) report(out *figures, all *samples, fleet string) {
	name := s.on(fleet)
	for _, figure := range []string{"_gateway_cpu_s_per_gb", "_stager_cpu_s_per_gb", "_control_cpu_s_per_gb", "_hub_cpu_s_per_gb", "_host_bytes_x", "_moved_x", "_yardstick_s", "_s"} {
		out.set(name+figure, all.median(name+figure))
	}
	for _, figure := range pullFigures {
		if all.count(name+"_pull"+figure) > 0 {
			out.set(name+"_pull"+figure, all.median(name+"_pull"+figure))
		}
	}
	out.set(name+"_worst_x", all.quantile(name+"_x", 1))
	out.set(name+"_x", all.median(name+"_s")/all.median(name+"_yardstick_s"))
	if role, undisturbed := s.victim(); role != "" {
		usual := all.median(undisturbed.on(fleet) + "_s")
		out.set(name+"_later_s", all.median(name+"_s")-usual)
		out.set(name+"_worst_later_s", all.quantile(name+"_s", 1)-usual)
	}
}

// stagesRun is the pushes to one fleet.
type stagesRun struct {
	*stagesCmd
	*samples
	*stockLab
	fleet string
	twins []*researcher // for each user of the lab, the one who pushes to the yardstick; nil with --alone
	idle  float64       // the processor seconds that the hub spends in each second with nothing to do
	front *frontDoor    // nil unless some push kills a node
}

// measure takes every checkpoint through every step on one fleet.
func (c *stagesCmd) measure(ctx context.Context, fleet string, rng *rand.Rand, s *samples) error {
	// Staging has room for the checkpoints and for one first push, which for three checkpoints is twice their size.
	staging, caches := float64(c.Repeats+3)*float64(c.Data.Size), float64(c.Repeats)*c.Data.distinctBytes()
	caches *= c.Rough.cacheShare(fleet, c.Target.Gateways*(1+len(c.Pushes)))
	r := &stagesRun{stagesCmd: c, samples: s, fleet: fleet}
	defer func() { r.front.close() }()
	return c.yardstick().with(func(yardstick *target) error {
		return c.Rough.onFleet(ctx, fleet, c.Target.sized(staging, caches), rng, func(hub *target) error {
			if err := r.setUp(hub, yardstick, rng); err != nil {
				return err
			}
			if err := r.pushAll(ctx, firstPush); err != nil {
				return err
			}
			return r.pullAll(ctx, firstPush)
		}, func(hub *target) error {
			for _, step := range c.Pushes {
				if err := r.pushAll(ctx, step); err != nil {
					return err
				}
			}
			s.addPeaks(fleet, hub)
			if len(c.Pushes) > 0 {
				if err := r.pullAll(ctx, c.Pushes[len(c.Pushes)-1]); err != nil {
					return err
				}
			}
			if !c.ReadBack {
				return nil
			}
			return r.check(ctx)
		})
	})
}

func (c *stagesCmd) yardstick() targetFlags {
	f := targetFlags{Yardstick: true, Work: c.Target.Work, User: "admin", Token: "any", uploadsOnly: true}
	if c.YardstickURL != "" {
		f.Yardstick, f.Endpoints = false, []string{c.YardstickURL}
	}
	return f
}

func (r *stagesRun) setUp(hub, yardstick *target, rng *rand.Rand) (err error) {
	r.stockLab = newStockLab(hub, r.Data, r.Repeats, rng)
	r.stockLab.mount = r.Mount
	for _, user := range r.users {
		if r.LFS {
			user.client.Env = []string{"HF_HUB_DISABLE_XET=1"}
		}
		if !r.Alone {
			twin := yardstick.researcher(user.repo)
			twin.client.Env = user.client.Env
			r.twins = append(r.twins, twin)
		}
	}
	if slices.ContainsFunc(r.Pushes, func(s step) bool { role, _ := s.victim(); return role != "" }) {
		r.front, err = newFrontDoor(hub)
	}
	return errors.Join(err, r.Machine.apply(hub))
}

func (r *stagesRun) pushAll(ctx context.Context, s step) error {
	r.idle = math.Inf(1)
	for range 2 { // The quieter of two spells counts, in case some work was left over.
		spell, err := r.hub.measureCost(func() error { return clock.Sleep(ctx, 1500*time.Millisecond) })
		if err != nil {
			return err
		}
		r.idle = min(r.idle, spell.hubCPU()/spell.seconds)
	}
	for repo := range r.users {
		if err := r.push(ctx, s, repo); err != nil {
			return fmt.Errorf("%s: %w", s, err)
		}
	}
	return nil
}

// push sends the next version of one checkpoint to the yardstick, and then to the hub.
func (r *stagesRun) push(ctx context.Context, s step, repo int) (err error) {
	result, f, err := r.prepare(checkpoint.Push{Repo: repo, Change: s.change(), EmptyCache: s.has("empty")})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.remove()) }()
	if s.change() == checkpoint.Fork {
		r.users[repo].repo = r.hub.repo()
	}
	ceiling := math.NaN()
	if !r.Alone {
		twin := r.twins[repo]
		twin.repo = r.users[repo].repo
		if s.has("empty") {
			err = twin.forget()
		}
		seconds, failed := twin.upload(ctx, 0, f)
		ceiling, err = seconds, errors.Join(err, failed)
	}
	if s.has("cold") {
		err = errors.Join(err, r.hub.dropCaches())
	}
	if err != nil {
		return err
	}
	before := r.hub.hubSeries()
	cost, err := r.hub.measureCost(func() error {
		return r.disturb(ctx, s, func() error { return r.upload(ctx, &result, f) })
	})
	if err != nil {
		return err
	}
	r.record(s, result, f.Checkpoint, ceiling, cost)
	if role, _ := s.victim(); role == "" { // A node that was killed has lost its counters.
		printGrowth(before, r.hub.hubSeries(), r.Metrics)
	}
	return nil
}

// disturb runs push while the hosts are paused or a node is killed, if the step says so.
func (r *stagesRun) disturb(ctx context.Context, s step, push func() error) (err error) {
	if s.has("paused-hosts") {
		hosts := r.hub.cluster.Names("host")
		defer func() { err = errors.Join(err, r.hub.cluster.Resume(hosts...)) }()
		if err := r.hub.cluster.Pause(hosts...); err != nil {
			return err
		}
	}
	if role, _ := s.victim(); role != "" {
		return r.front.killing(ctx, role, r.KillAt, push)
	}
	return push()
}

// record prints one push, and adds its samples.
func (r *stagesRun) record(s step, p pushResult, c *checkpoint.Checkpoint, ceiling float64, cost pushCost) {
	name := s.on(r.fleet)
	add := func(figure string, value float64) float64 {
		r.add(name+figure, value)
		return value
	}
	if role, _ := s.victim(); role != "" {
		cost.cpu = unknownCPU()
	}
	stored := float64(cost.unique)
	if r.hub.cluster == nil {
		stored = math.NaN()
	}
	changed := r.compression * float64(c.Changed) // Changed bytes count as they are stored, which is compressed.
	if s == firstPush {
		r.compression, changed = stored/r.Data.distinctBytes(), stored
	}
	fmt.Printf("%-5s %-14s %6.2f s, yardstick %6.2f s, %.2f x. Changed %.3f GB, stored %.3f GB, moved %.2f GB, %.1f x. Hosts sent %.3f x. Drained in %.1f s. CPU s:",
		r.fleet, s, add("_s", p.seconds), add("_yardstick_s", ceiling), add("_x", p.seconds/ceiling),
		add("_changed_gb", changed/1e9), add("_stored_gb", stored/1e9), add("_moved_gb", cost.moved/1e9), add("_moved_x", cost.moved/changed),
		add("_host_bytes_x", float64(cost.hostOut)/(r.compression*float64(p.changedFiles))), cost.drainSeconds)
	for _, role := range hubRoles {
		fmt.Printf(" %s %.2f,", role, cost.cpu[role])
		add("_"+role+"_cpu_s_per_gb", cost.cpu[role]/gb(c.Size()))
	}
	add("_hub_cpu_s_per_gb", cost.hubCPU()/gb(c.Size()))
	add("_busy_cpu_s_per_gb", cost.hubCPU()/gb(c.Size())-add("_idle_cpu_s_per_gb", r.idle*cost.seconds/gb(c.Size())))
	add("_kernel_cpu_s_per_gb", cost.hubKernel/gb(c.Size()))
	add("_written_gb", cost.hubWritten/1e9)
	add("_changed_share", float64(c.Changed)/float64(c.Weights()))
	fmt.Printf(" client %.2f\n", add("_client_cpu_s", r.users[p.Repo].cpu))
	if p.refusals > 0 {
		fmt.Printf("      hf was run %d more times\n", p.refusals)
	}
}

// printGrowth prints, on one line, how the series with those prefixes have grown.
func printGrowth(before, after series, prefixes []string) {
	var line string
	for _, name := range slices.Sorted(maps.Keys(after)) {
		if grown := after[name] - before[name]; grown != 0 && slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(name, p) }) {
			line += fmt.Sprintf(" %s=%.3g", strings.TrimPrefix(name, "granary_"), grown)
		}
	}
	if line != "" {
		fmt.Println("    ", line)
	}
}
