package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"

	"granary/bench/checkpoint"
	"granary/bench/roofline"
	"granary/internal/dev/up"
)

// rooflineCmd times each pass, derives each path's floor from those times, and compares the running path with it.
type rooflineCmd struct {
	Paths   []string     `default:"${paths}" enum:"${paths},none" help:"Any of ${enum}."`
	Data    dataFlags    `embed:"" set:"size=1GB"`
	Repeats int          `default:"3" help:"Runs of each path. The medians are reported."`
	Rounds  int          `default:"8" help:"Rounds in which every pass runs twice. Its best run is its cost."`
	Network networkFlags `embed:""`
	Target  targetFlags  `embed:""`
}

// paths are what the roofline covers. To add one, write a function that runs it and returns its floor.
var paths = []struct {
	name string
	run  func(context.Context, *rooflineRun) (pathResult, error)
}{
	{"first_tls", hubPush(firstPush, true)},
	{"changed_tls", hubPush(step(checkpoint.Tensors), true)},
	{"first", hubPush(firstPush, false)},
	{"changed", hubPush(step(checkpoint.Tensors), false)},
	{"trained", hubPush(step(checkpoint.Trained), false)},
}

func pathNames() string {
	var names []string
	for _, p := range paths {
		names = append(names, p.name)
	}
	return strings.Join(names, ",")
}

// pathResult is a path's floor, and what it was measured to take. Processor seconds and gigabytes are for each gigabyte
// of the checkpoint.
type pathResult struct {
	floor                     roofline.Floor
	cpu, kernel, idle         float64 // cpu leaves out idle, which the nodes would have spent anyway, and kernel does not
	network, written, seconds float64
	bounds                    []bound // other than this machine's cores and disk
}

// bound is the least time that something allows a path.
type bound struct {
	name    string
	seconds float64
}

// errCannotRun is the result of a path that the hub under test cannot take.
var errCannotRun = errors.New("this hub cannot run the path")

// rooflineRun is what paths share.
type rooflineRun struct {
	*rooflineCmd
	roofline.Machine
	rng    *rand.Rand
	pushed map[bool]*samples // by whether the nodes used TLS
}

func (c *rooflineCmd) Validate() error {
	if min(c.Repeats, c.Rounds) < 1 {
		return errors.New("--repeats and --rounds must be at least 1")
	}
	return nil
}

func (c *rooflineCmd) Run(ctx context.Context, out *figures) (err error) {
	if err := c.Network.isolate(ctx, c.Target); err != nil {
		return err
	}
	r := &rooflineRun{rooflineCmd: c, rng: c.Data.random(out), pushed: map[bool]*samples{}}
	if r.Machine, err = roofline.Measure(r.rng.Uint64(), c.Target.Work, c.Rounds); err != nil {
		return err
	}
	fmt.Printf("%-34s %9s %9s\n", "One pass over a gigabyte", "CPU s", "GB/s")
	for _, cost := range r.Costs {
		fmt.Printf("%-34s %9.3f %9.2f\n", cost.Pass, cost.CPU, 1/cost.Wall)
	}
	out.set("tmpfs", r.InMemory)
	results := map[string]pathResult{}
	for _, p := range paths {
		if !slices.Contains(c.Paths, p.name) {
			continue
		}
		result, err := p.run(ctx, r)
		if errors.Is(err, errCannotRun) {
			fmt.Printf("%s: %v\n", p.name, err)
			out.set(p.name+"_cpu_x", math.NaN())
			continue
		} else if err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
		results[p.name] = result
	}
	for _, p := range paths {
		if result, ran := results[p.name]; ran {
			r.report(out, p.name, result)
		}
	}
	return nil
}

func (r *rooflineRun) report(out *figures, name string, p pathResult) {
	size, floor := gb(int64(r.Data.Size)), r.CPU(p.floor.Uses...)
	fmt.Printf("\n%s, for each GB of the checkpoint\n", name)
	for _, u := range p.floor.Uses {
		fmt.Printf("  %6.3f s  %5.3f GB  %s: %s\n", r.CPU(u), u.Bytes, u.Pass, u.Why)
	}
	bounds := append(p.bounds, bound{"cores", floor * size / float64(runtime.NumCPU())})
	if r.InMemory {
		p.written = math.NaN()
	} else {
		bounds = append(bounds, bound{"disk", p.floor.Written * size * r.SecondsToWrite()})
	}
	slices.SortFunc(bounds, func(a, b bound) int { return cmp.Compare(b.seconds, a.seconds) })
	fmt.Printf("  %-18s %9s %9s %9s\n", "", "floor", "measured", "over")
	row := func(what, figure string, floor, measured float64, remark string) {
		fmt.Printf("  %-18s %9.3f %9.3f %9.2f  %s\n", what, floor, measured, measured/floor, remark)
		out.set(name+figure, measured/floor)
	}
	var others []string
	for _, b := range bounds[1:] {
		others = append(others, fmt.Sprintf("%s %.2f s", b.name, b.seconds))
	}
	out.set(name+"_bound", bounds[0].name)
	row("seconds in all", "_time_x", bounds[0].seconds, p.seconds, fmt.Sprintf("bound by: %s; then %s", bounds[0].name, strings.Join(others, ", ")))
	row("GB written", "_written_x", p.floor.Written, p.written, fmt.Sprintf("and %.2f GB must be read", p.floor.Read))
	row("GB on the network", "_network_x", p.floor.Network, p.network, "")
	out.set(name+"_floor_cpu_s_per_gb", floor)
	out.set(name+"_cpu_s_per_gb", p.cpu)
	row("CPU s with idling", "_cpu_with_idle_x", floor, p.cpu+p.idle, fmt.Sprintf("%.2f of it in the kernel", p.kernel))
	row("CPU s", "_cpu_x", floor, p.cpu, "")
}

// hubPush is the hub's side of a stock push to a calm fleet.
func hubPush(s step, tls bool) func(context.Context, *rooflineRun) (pathResult, error) {
	return func(ctx context.Context, r *rooflineRun) (pathResult, error) {
		all, err := r.push(ctx, tls)
		if err != nil {
			return pathResult{}, err
		}
		size, median := gb(int64(r.Data.Size)), func(figure string) float64 { return all.median(s.on(calm) + figure) }
		p := pathResult{floor: r.HubPush(median("_changed_share"), tls), seconds: median("_s"),
			cpu: median("_busy_cpu_s_per_gb"), kernel: median("_kernel_cpu_s_per_gb"), idle: median("_idle_cpu_s_per_gb"),
			network: median("_moved_gb") / size, written: median("_written_gb") / size}
		if s.change() == checkpoint.Trained {
			p.floor = r.HubPatchedPush()
		}
		p.bounds = []bound{{"client", median("_yardstick_s")}, {"one_file", size / float64(r.Data.Files) * r.Cost(roofline.SHA256).CPU}}
		if link := gb(int64(r.Target.StagerLink)) * float64(r.Target.Stagers); link > 0 {
			p.bounds = append(p.bounds, bound{"stager_links", p.floor.Written * size / link})
		}
		if disks := gb(int64(r.Target.StagerDisk)) * float64(r.Target.Stagers); disks > 0 {
			p.bounds = append(p.bounds, bound{"stager_disks", p.floor.Read * size / disks})
		}
		return p, nil
	}
}

// push runs the pushes once for all the paths that have or lack TLS.
func (r *rooflineRun) push(ctx context.Context, tls bool) (*samples, error) {
	if r.pushed[tls] != nil {
		return r.pushed[tls], nil
	}
	stages := stagesCmd{Data: r.Data, Pushes: []step{step(checkpoint.Tensors)}, Repeats: r.Repeats, ReadBack: true, Target: r.Target}
	if !tls && slices.Contains(r.Paths, "trained") {
		stages.Pushes = append(stages.Pushes, step(checkpoint.Trained), step(checkpoint.Trained), step(checkpoint.Trained))
	}
	if r.Target.isNew() && tls {
		if !r.Target.offers("--tls", "up") {
			return nil, fmt.Errorf("%w: its `up` has no --tls, so use `bench deploy` and --attach", errCannotRun)
		}
		stages.Target.Up = append([]string{"--tls"}, r.Target.Up...)
	} else if !r.Target.isNew() {
		info, _ := up.ReadInfo(r.Target.Attach) // Without that file the hub is taken to have TLS, as a deployment does.
		if plain := len(info.Nodes) > 0 && strings.HasPrefix(info.Nodes[0].PeerURL, "http://"); plain == tls {
			return nil, fmt.Errorf("%w: it was started otherwise", errCannotRun)
		}
	}
	fmt.Println("TLS between nodes:", tls)
	r.pushed[tls] = &samples{}
	return r.pushed[tls], stages.measure(ctx, calm, r.rng, r.pushed[tls])
}
