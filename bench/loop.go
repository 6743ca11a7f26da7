package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/clock"
	"granary/test/cluster"
)

// loopCmd times steps from a trainer's tensors to the live models of its servers. memory/loop.py is each of those processes.
type loopCmd struct {
	Data    dataFlags         `embed:"" set:"size=270MB"`
	Change  checkpoint.Change `default:"step" enum:"small-step,step,trained,tuned,dense" help:"What each step changes: ${enum}."`
	Steps   int               `default:"9" help:"Steps after the first version."`
	Pause   time.Duration     `default:"2s" help:"The least time between two steps."`
	Ways    []string          `default:"files,delta,memory,early" enum:"files,delta,memory,early" help:"How to ship them, each on a new cluster: ${enum}."`
	Old     string            `placeholder:"BINARY" help:"The binary for the way by files, and for its cluster. Default: --binary."`
	Servers int               `default:"3" help:"Servers, each with a follower of its own."`
	Link    size              `default:"125MB" help:"As in bench step."`
	Away    time.Duration     `default:"40ms" help:"As in bench step."`

	Target targetFlags `embed:""`
}

func (c *loopCmd) Validate() error {
	if c.Steps < 1 || c.Servers < 1 || !c.Target.isNew() {
		return errors.New("this needs a new cluster, a step and a server")
	}
	return nil
}

func (c *loopCmd) Run(ctx context.Context, out *figures) error {
	first, measured := c.Data.checkpoint(c.Data.random(out)), &samples{}
	for _, way := range c.Ways {
		flags := c.Target.sized(6*float64(c.Data.Size), 2*float64(c.Data.Size))
		if way == "files" {
			flags.Binary = cmp.Or(c.Old, flags.Binary)
		}
		if err := flags.with(func(hub *target) error {
			r := &loopRun{loopCmd: c, way: way, hub: hub, measured: measured}
			defer r.stop()
			return r.run(ctx, first)
		}); err != nil {
			return fmt.Errorf("%s: %w", way, err)
		}
	}
	set := func(figure string, value float64) {
		if !math.IsNaN(value) {
			out.set(figure, value)
		}
	}
	for _, way := range c.Ways {
		for _, figure := range []string{"_trainer_pause_s", "_read_s", "_stored_s", "_checked_s", "_sent_s", "_server_pause_s", "_s"} {
			set(way+figure, measured.median(way+figure))
		}
		set(way+"_worst_s", measured.quantile(way+"_s", 1))
	}
	set("server_copies_x", measured.quantile("memory_copies_x", 1))
	set("pause_over_scatter_x", measured.median("memory_server_pause_s")/measured.median("delta_server_pause_s"))
	set("over_files_x", measured.median("memory_s")/measured.median("files_s"))
	set("early_over_files_x", measured.median("early_s")/measured.median("files_s"))
	set("over_delta_x", measured.median("memory_s")/measured.median("delta_s"))
	return nil
}

// loopRun is the steps in one way.
type loopRun struct {
	*loopCmd
	way      string
	hub      *target
	measured *samples

	links   *stepLinks
	trainer *worker
	servers []*worker
}

// loopAnswer is what a process says when it has obeyed a command. Its times are seconds on a clock that all of them share.
type loopAnswer struct {
	Began, Paused, Ended, Peak float64
	Stages                     map[string]float64 // of a push from memory, from its start
}

func (r *loopRun) run(ctx context.Context, version *checkpoint.Checkpoint) error {
	if err := r.start(ctx); err != nil {
		return err
	}
	for step := 0; step <= r.Steps; step++ {
		if err := r.ship(ctx, step, version); err != nil {
			return err
		}
		version = version.Next(r.Change)
	}
	return nil
}

func (r *loopRun) start(ctx context.Context) (err error) {
	if _, err := r.hub.deploy(ctx, 0); err != nil {
		return err
	}
	for _, n := range r.hub.cluster.Nodes("") {
		if err := hubCores.pin(r.hub.pid(n)); err != nil {
			return err
		}
	}
	if r.links, err = newStepLinks(r.hub.endpoints, int64(r.Link), r.Away); err != nil {
		return err
	}
	root, err := cluster.Root()
	if err != nil {
		return err
	}
	repo := r.hub.repo()
	begin := func(role string, on cores, link *sharedLink, sharers int) (*worker, error) {
		from, to := on.span()
		threads := fmt.Sprint("OMP_NUM_THREADS=", max((to-from)/sharers, 1)) // torch's threads spin while they wait for each other.
		python := r.hub.researcher(repo).client
		python.Version, python.Endpoint, python.Env = "ml", link.url, []string{"PYTHONPATH=" + filepath.Join(root, "python/src"), threads}
		return startWorker(on.run(python.Command(ctx, "python", filepath.Join(root, "bench/memory/loop.py"), role, r.way, repo, r.hub.binary)))
	}
	if r.trainer, err = begin("trainer", trainerCores, r.links.trainer, 1); err != nil {
		return err
	}
	for range r.Servers {
		server, err := begin("server", serverCores, r.links.servers, r.Servers)
		if err != nil {
			return err
		}
		r.servers = append(r.servers, server)
	}
	return nil
}

// ship brings a version to every server, and then compares their tensors with it.
func (r *loopRun) ship(ctx context.Context, step int, version *checkpoint.Checkpoint) error {
	rested := time.Now().Add(r.Pause)
	saved, err := newFolder(r.hub.work, version)
	if err != nil {
		return err
	}
	defer os.RemoveAll(saved.dir)
	trainer := []*worker{r.trainer}
	if _, err := ask(trainer, "train", saved.dir); err != nil {
		return err
	} else if step == 0 {
		if _, err := ask(r.servers, "build", saved.dir); err != nil {
			return err
		}
	}
	if err := clock.Sleep(ctx, time.Until(rested)); err != nil {
		return err
	}
	// Servers that follow wait for a step by themselves. Those of the delta are told of it, at no cost.
	follow := step > 0 && r.way != "delta"
	if follow {
		tell(r.servers, "take", step)
	}
	sent, err := ask(trainer, "ship", step)
	if err != nil {
		return err
	} else if !follow {
		tell(r.servers, "take", step)
	}
	taken, err := answers(r.servers)
	if err != nil {
		return err
	}
	checked, err := ask(r.servers, "check", saved.dir)
	if err != nil {
		return err
	} else if step == 0 {
		_, err = r.hub.drain()
		return err
	}
	note := func(figure string, value float64) float64 {
		r.measured.add(r.way+figure, value)
		return value
	}
	last, began := slices.MaxFunc(taken, func(a, b loopAnswer) int { return cmp.Compare(a.Ended, b.Ended) }), sent[0].Began
	fmt.Printf("%-6s %.3f s: the trainer paused for %.3f, and had sent it after %.3f. The last server paused for %.3f\n", r.way, note("_s", last.Ended-began),
		note("_trainer_pause_s", sent[0].Paused-began), note("_sent_s", sent[0].Ended-began), note("_server_pause_s", last.Ended-last.Paused))
	if sent[0].Stages != nil {
		fmt.Printf("%-6s It was read after %.3f, stored after %.3f and checked after %.3f. A follower had %.3f copies at most\n", "",
			note("_read_s", sent[0].Stages["read"]), note("_stored_s", sent[0].Stages["stored"]), note("_checked_s", sent[0].Stages["checked"]),
			note("_copies_x", checked[0].Peak/float64(saved.Size())))
	}
	return nil
}

func tell(all []*worker, command string, argument any) {
	for _, w := range all {
		fmt.Fprintln(w.in, command, argument) // If it has ended, so will its answer.
	}
}

func answers(all []*worker) ([]loopAnswer, error) {
	said := make([]loopAnswer, len(all))
	for i, w := range all {
		line, err := w.line()
		if err = cmp.Or(err, json.Unmarshal(line, &said[i])); err != nil {
			return nil, err
		}
	}
	return said, nil
}

func ask(all []*worker, command string, argument any) ([]loopAnswer, error) {
	tell(all, command, argument)
	return answers(all)
}

func (r *loopRun) stop() {
	for _, w := range append(r.servers, r.trainer) {
		if w != nil {
			w.stop()
		}
	}
	r.links.close()
}
