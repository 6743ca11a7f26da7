package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

type monthsCmd struct {
	Data      dataFlags   `embed:""`
	Chunk     size        `default:"64KiB" help:"Size of a chunk. A smaller one gives the same answers for less reading and hashing."`
	Pushes    int         `default:"200" help:"Pushes from one client."`
	Change    string      `default:"tensors" enum:"tensors,file" help:"Each push replaces 5% of the tensors and every header, or only adds a file of 1 MB: ${enum}."`
	Elsewhere bool        `help:"The first version comes from another machine, so the client learns of its chunks only from the hub."`
	Strangers []string    `enum:"tensors,layout" help:"Changes that are pushed last, each from an empty client cache: ${enum}."`
	Target    targetFlags `embed:""`
}

// monthsEnds is how many pushes at each end of the series are compared, by their medians.
const monthsEnds = 5

// pushSeries is one client's pushes of a hollow checkpoint.
type pushSeries struct {
	hub        *target
	user       *researcher
	checkpoint *checkpoint.Hollow
	chunkLen   int64
	rng        *rand.Rand
	perChunk   float64 // the bytes that the hub receives for a new chunk
	samples
}

// Run pushes one checkpoint again and again with the stock client, and compares the last pushes with the first ones.
func (c *monthsCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	return c.Target.with(func(t *target) (err error) {
		if t.cluster == nil {
			return errors.New("this needs the gateways' metrics, so it cannot use --endpoints alone or --yardstick")
		}
		s := &pushSeries{hub: t, user: t.researcher(t.repo()), chunkLen: int64(c.Chunk), rng: rng}
		if s.checkpoint, err = checkpoint.NewHollow(filepath.Join(t.work, "checkpoint"), int64(c.Data.Size), s.chunkLen, c.Data.Files, rng); err != nil {
			return err
		}
		if err := s.push(ctx, s.checkpoint.Chunks(), []string{s.checkpoint.Dir}, "first"); err != nil {
			return err
		}
		if c.Elsewhere {
			err = s.user.forget()
		}
		for n := 2; n <= c.Pushes && err == nil; n++ {
			var groups []string
			if n < 2+monthsEnds {
				groups = append(groups, "early")
			}
			if n > c.Pushes-monthsEnds {
				groups = append(groups, "late")
			}
			fmt.Printf("%3d ", n)
			err = s.change(ctx, c.Change, groups...)
		}
		for _, change := range c.Strangers {
			if err == nil {
				err = errors.Join(s.user.forget(), s.change(ctx, change, "empty_"+change))
			}
		}
		s.print()
		out.set("early_s", s.median("early_push_s"))
		out.set("late_s", s.median("late_push_s"))
		out.set("late_x", s.median("late_push_s")/s.median("early_push_s"))
		out.set("late_client_cpu_x", s.median("late_client_cpu_s")/s.median("early_client_cpu_s"))
		return err
	})
}

// change makes one change and pushes it.
func (s *pushSeries) change(ctx context.Context, kind string, groups ...string) (err error) {
	changed, what := 0, []string{s.checkpoint.Dir}
	switch kind {
	case "tensors":
		changed, err = s.checkpoint.ReplaceTensors()
	case "layout":
		changed, err = s.checkpoint.Shift()
	case "file":
		var small *checkpoint.Hollow
		if small, err = checkpoint.NewHollow(filepath.Join(s.hub.work, "small"), 1<<20, s.chunkLen, 1, s.rng); err == nil {
			changed, what = small.Chunks(), []string{small.Dir, fmt.Sprint("small-", s.rng.Uint64())}
		}
	}
	if err != nil {
		return err
	}
	return s.push(ctx, changed, what, groups...)
}

// push runs `hf upload` with these arguments, prints what it cost, and adds that to the samples of each group.
func (s *pushSeries) push(ctx context.Context, changed int, what []string, groups ...string) error {
	before, err := s.counters()
	if err != nil {
		return err
	}
	s.user.client.Endpoint = s.hub.endpoint(0)
	hf, start := s.user.client.Command(ctx, "hf", append([]string{"upload", s.user.repo}, what...)...), time.Now()
	if _, err := cluster.Output(hf); err != nil {
		return err
	}
	seconds := time.Since(start).Seconds()
	cost, err := s.counters()
	if err != nil {
		return err
	}
	for name := range cost {
		cost[name] -= before[name]
	}
	if s.perChunk == 0 {
		s.perChunk = cost["stored"] / float64(changed)
	}
	for _, figure := range []struct {
		name  string
		value float64
	}{
		{"push_s", seconds},
		{"client_cpu_s", (hf.ProcessState.UserTime() + hf.ProcessState.SystemTime()).Seconds()},
		{"client_cache_mb", mb(listingBytes(s.user.client.Home))},
		{"queries", cost["queries"]},
		{"queries_s", cost["waited"]},
		{"answers_mb", cost["sent"] / 1e6},
		{"needless_chunks", cost["stored"]/s.perChunk - float64(changed)},
		{"changed_chunks", float64(changed)},
	} {
		fmt.Printf("%s=%.2f ", figure.name, figure.value)
		for _, group := range groups {
			s.add(group+"_"+figure.name, figure.value)
		}
	}
	fmt.Println()
	return nil
}

// counters reads the hub's totals, once staging has drained.
func (s *pushSeries) counters() (map[string]float64, error) {
	status, err := s.hub.drain()
	totals := map[string]float64{"stored": float64(status.UniqueBytes)}
	for name, metric := range map[string]string{
		"queries": "granary_dedup_query_seconds_count", "waited": "granary_dedup_query_seconds_sum", "sent": "granary_gateway_sent_bytes_total",
	} {
		if err == nil {
			totals[name], err = cluster.Metric(s.hub.cluster.Nodes("gateway"), metric)
		}
	}
	return totals, err
}

// listingBytes is the size of the dedup answers and the records of uploads that a client has on its disk.
func listingBytes(home string) (n int64) {
	_ = filepath.WalkDir(home, func(path string, _ fs.DirEntry, _ error) error { // what cannot be read counts as empty
		if info, err := os.Stat(path); err == nil && strings.HasSuffix(path, ".mdb") {
			n += info.Size()
		}
		return nil
	})
	return n
}
