package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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
	Delete    bool          `help:"Read each checkpoint back as soon as it is pushed, and then delete it, so that cleanup can make room. Default: read all back at the end, from the hosts."`
	Fleet     string        `default:"calm" enum:"calm,rough" help:"One of ${enum}."`
	Rough     roughFlags    `embed:""`
	Target    targetFlags   `embed:""`
}

// ingestRun is the uploads to one hub.
type ingestRun struct {
	*ingestCmd
	*meter
	hub      *target
	readBack atomic.Int64 // the bytes of the files that were downloaded and checked
}

// Run reports two rates of uploaded bytes: over the time until the last commit, and over the time until staging has
// drained. Only the second is a rate that the hub could sustain.
func (c *ingestCmd) Run(ctx context.Context, out *figures) error {
	rng, r := c.Data.random(out), &ingestRun{ingestCmd: c, meter: &meter{}}
	return c.Rough.onFleet(ctx, c.Fleet, c.Target, rng, func(hub *target) (err error) {
		r.hub = hub
		if c.Fleet == rough { // Only hosts that hold something can be lost.
			if _, err = push(ctx, hub.client(0, nil), hub.repo(), c.Data.checkpoint(rng).Files); err == nil {
				_, err = hub.drain()
			}
		}
		return err
	}, func(*target) error { return r.measure(ctx, rng, out) })
}

func (r *ingestRun) measure(ctx context.Context, rng *rand.Rand, out *figures) error {
	t, m := r.hub, r.meter
	var pushed, drained float64
	var backlog []float64
	var unread []pushedVersion
	spent, err := t.measureUsage(func() (err error) {
		start := time.Now()
		watching, stop := context.WithCancel(ctx)
		watched := make(chan []float64)
		go func() { watched <- watchBacklog(watching, t, m) }()
		placing, placed := context.WithCancel(ctx)
		var watcher sync.WaitGroup
		watcher.Go(func() { t.watchPlacement(placing, &m.samples) })
		defer watcher.Wait()
		defer placed()
		var deleters errgroup.Group
		unread, err = r.upload(ctx, rng, &deleters)
		pushed = time.Since(start).Seconds()
		stop()
		backlog = <-watched
		if err == nil {
			_, err = t.drain()
		}
		drained = time.Since(start).Seconds()
		return errors.Join(err, deleters.Wait())
	})
	if err == nil && !r.Delete {
		err = errors.Join(t.dropCaches(), r.read(ctx, unread))
	}
	if err != nil {
		return err
	}
	m.print()
	out.set("sent_gb", gb(m.sent))
	out.set("read_back_gb", gb(r.readBack.Load()))
	out.set("accepted_tb_per_h", gb(m.sent)*3.6/pushed)
	out.set("placed_tb_per_h", gb(m.sent)*3.6/drained)
	out.set("drain_s", drained-pushed)
	out.set("backlog_max_gb", m.quantile("backlog_gb", 1))
	out.set("backlog_growth_gb_per_s", slope(backlog[len(backlog)/2:]))
	out.set("push_p50_s", m.median("push_s"))
	out.set("push_p99_s", m.quantile("push_s", 0.99))
	if r.Changed > 0 {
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
}

// pushedVersion is one commit, and what it must hold.
type pushedVersion struct {
	repo, commit string
	checkpoint   *checkpoint.Checkpoint
}

// upload returns the versions that are still to be read back. With --delete it leaves them to deleters instead, and an
// uploader waits if those fall behind.
func (r *ingestRun) upload(ctx context.Context, rng *rand.Rand, deleters *errgroup.Group) ([]pushedVersion, error) {
	pace := rate.NewLimiter(rate.Inf, 1)
	if r.Rate > 0 {
		pace.SetLimit(rate.Limit(r.Rate) / rate.Limit(r.Data.Size))
	}
	deleters.SetLimit(2 * r.Uploaders)
	g, uploading := errgroup.WithContext(ctx)
	starting, cancel := context.WithTimeout(uploading, r.Duration)
	defer cancel()
	var offered atomic.Int64
	unread := make([][]pushedVersion, r.Uploaders)
	for i := range unread {
		repo, next := fmt.Sprintf("%s-%d", r.hub.repo(), i), r.Data.checkpoint(rng)
		g.Go(func() error {
			for n := 0; offered.Add(int64(r.Data.Size)) <= int64(r.Limit) && pace.Wait(starting) == nil; n++ {
				to := repo
				if r.Delete {
					to = fmt.Sprint(repo, "-", n)
				}
				versions, err := r.pushVersions(uploading, r.hub.client(i, r.meter), to, next)
				if err != nil {
					return err
				}
				if r.Delete {
					deleters.Go(func() error { return errors.Join(r.read(ctx, versions), r.hub.client(i, nil).DeleteRepo(ctx, to)) })
				} else {
					unread[i] = append(unread[i], versions...)
				}
				next = versions[len(versions)-1].checkpoint.Next(checkpoint.Everything)
			}
			return nil
		})
	}
	err := g.Wait()
	return slices.Concat(unread...), err
}

// pushVersions pushes a new checkpoint and then its changed versions.
func (r *ingestRun) pushVersions(ctx context.Context, client *stockmimic.Client, repo string, c *checkpoint.Checkpoint) (versions []pushedVersion, _ error) {
	for name := "push_s"; len(versions) <= r.Changed; name, c = "changed_push_s", c.Next(checkpoint.Tensors) {
		start := time.Now()
		commit, err := push(ctx, client, repo, c.Files)
		if err != nil {
			return nil, err
		}
		r.add(name, time.Since(start).Seconds())
		versions = append(versions, pushedVersion{repo, commit, c})
	}
	return versions, nil
}

// read downloads the versions, and compares each file with the generator's SHA-256.
func (r *ingestRun) read(ctx context.Context, versions []pushedVersion) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(r.Uploaders)
	for _, v := range versions {
		g.Go(func() error {
			_, err := downloadRevision(ctx, r.hub.client(rand.IntN(len(r.hub.endpoints)), nil), v.repo, v.commit, digests(v.checkpoint), false)
			r.readBack.Add(v.checkpoint.Size())
			return err
		})
	}
	return g.Wait()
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
