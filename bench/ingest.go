package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"granary/bench/checkpoint"
	"granary/internal/client/stockmimic"
)

type ingestCmd struct {
	Data      dataFlags     `embed:""`
	Uploaders int           `default:"4" help:"Go clients, each pushing one new checkpoint after another."`
	Duration  time.Duration `default:"20s" help:"No new checkpoint starts after this time."`
	Limit     size          `default:"6GB" help:"Nor after this many bytes. Hosts keep three times as much."`
	Rate      size          `help:"Bytes of new checkpoints to offer each second. Default: as many as the hub takes."`
	Changed   int           `help:"Pushes that replace 5% of the tensors, after each new checkpoint."`
	Delete    bool          `help:"Delete an uploader's repository before each new checkpoint, so that cleanup can make room."`
	Target    targetFlags   `embed:""`
	Slow      slowFlags     `embed:""`
}

// Run reports two rates of uploaded bytes: over the time until the last commit, and over the time until staging has
// drained. Only the second is a rate that the hub could sustain.
func (c *ingestCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	return c.Target.with(func(t *target) error {
		m := &meter{}
		var pushed, drained float64
		var backlog []float64
		var last []pushedTo
		spent, err := t.measureUsage(func() error {
			return c.Slow.on(t, rng).during(func() (err error) {
				start := time.Now()
				watching, stop := context.WithCancel(ctx)
				watched := make(chan []float64)
				go func() { watched <- watchBacklog(watching, t, m) }()
				placing, placed := context.WithCancel(ctx)
				var watcher sync.WaitGroup
				watcher.Go(func() { t.watchPlacement(placing, &m.samples) })
				defer watcher.Wait()
				defer placed()
				last, err = c.upload(ctx, t, m, rng)
				pushed = time.Since(start).Seconds()
				stop()
				backlog = <-watched
				if err == nil {
					_, err = t.drain()
				}
				drained = time.Since(start).Seconds()
				return err
			})
		})
		if err != nil {
			return err
		}
		for i, p := range last {
			if p.checkpoint != nil {
				if _, err := download(ctx, t.client(i+1, nil), p.repo, digests(p.checkpoint), false); err != nil {
					return err
				}
			}
		}
		m.print()
		out.set("sent_gb", gb(m.sent))
		out.set("accepted_tb_per_h", gb(m.sent)*3.6/pushed)
		out.set("placed_tb_per_h", gb(m.sent)*3.6/drained)
		out.set("drain_s", drained-pushed)
		out.set("backlog_max_gb", m.quantile("backlog_gb", 1))
		out.set("backlog_growth_gb_per_s", slope(backlog[len(backlog)/2:]))
		out.set("push_p50_s", m.median("push_s"))
		out.set("push_p99_s", m.quantile("push_s", 0.99))
		if c.Changed > 0 {
			out.set("changed_push_p50_s", m.median("changed_push_s"))
			out.set("changed_push_p99_s", m.quantile("changed_push_s", 0.99))
		}
		out.set("bundle_p99_s", m.quantile("bundle_s", 0.99))
		out.set("staged_p50_s", m.median("staged_s"))
		out.set("staged_p99_s", m.quantile("staged_s", 0.99))
		out.set("failed_tries", m.failedTries)
		out.set("host_bytes_x", float64(spent.hostIn)/float64(3*m.sent))
		out.set("hub_cpu_s_per_gb", spent.hubCPU()/gb(m.sent))
		for _, role := range []string{"gateway", "stager", "control", "host"} {
			out.set(role+"_cpu_s_per_gb", spent.cpu[role]/gb(m.sent))
		}
		t.peakMemory(out)
		return nil
	})
}

type pushedTo struct {
	repo       string
	checkpoint *checkpoint.Checkpoint
}

// upload returns each uploader's last push.
func (c *ingestCmd) upload(ctx context.Context, t *target, m *meter, rng *rand.Rand) ([]pushedTo, error) {
	pace := rate.NewLimiter(rate.Inf, 1)
	if c.Rate > 0 {
		pace.SetLimit(rate.Limit(c.Rate) / rate.Limit(c.Data.Size))
	}
	g, ctx := errgroup.WithContext(ctx)
	starting, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	var offered atomic.Int64
	last := make([]pushedTo, c.Uploaders)
	for i := range last {
		last[i].repo = fmt.Sprintf("%s-%d", t.repo(), i)
		next := c.Data.checkpoint(rng)
		g.Go(func() error {
			for ; offered.Add(int64(c.Data.Size)) <= int64(c.Limit) && pace.Wait(starting) == nil; next = last[i].checkpoint.Next(checkpoint.Everything) {
				if err := c.pushVersions(ctx, t.client(i, m), m, &last[i], next); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return last, g.Wait()
}

// pushVersions pushes a new checkpoint and then its changed versions, and leaves the last in p.
func (c *ingestCmd) pushVersions(ctx context.Context, client *stockmimic.Client, m *meter, p *pushedTo, first *checkpoint.Checkpoint) error {
	if c.Delete && p.checkpoint != nil {
		if err := client.DeleteRepo(ctx, p.repo); err != nil {
			return err
		}
	}
	timedPush := func(name string, version *checkpoint.Checkpoint) error {
		seconds, err := timed(func() error { _, err := push(ctx, client, p.repo, version.Files); return err })
		m.add(name, seconds)
		p.checkpoint = version
		return err
	}
	err := timedPush("push_s", first)
	for n := 0; n < c.Changed && err == nil; n++ {
		err = timedPush("changed_push_s", p.checkpoint.Next(checkpoint.Tensors))
	}
	return err
}

// watchBacklog prints and returns the gigabytes in staging, all copies counted, once a second.
func watchBacklog(ctx context.Context, t *target, m *meter) (backlog []float64) {
	var before int64
	for start, tick := time.Now(), time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return backlog
		case <-tick:
		}
		sent, _ := m.bytes()
		line := fmt.Sprintf("%4.0f s: %7.1f MB/s", time.Since(start).Seconds(), float64(sent-before)/1e6)
		before = sent
		if t.cluster != nil {
			if s, err := t.cluster.Status(); err == nil {
				line += fmt.Sprintf(", %d bundles and %.2f GB in staging", s.Bundles.Staged, gb(s.Staging.Used))
				backlog = append(backlog, gb(s.Staging.Used))
				m.add("backlog_gb", gb(s.Staging.Used))
			}
		}
		fmt.Println(line)
	}
}

// slope fits a line to evenly spaced values by least squares.
func slope(ys []float64) float64 {
	var top, bottom float64
	for i, y := range ys {
		x := float64(i) - float64(len(ys)-1)/2
		top += x * y
		bottom += x * x
	}
	return top / bottom
}
