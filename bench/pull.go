package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/internal/clock"
)

// crowd is a fleet that pulls one revision, all with one token.
type crowd struct {
	Pullers int           `default:"2500" help:"Go clients, each with connections of its own."`
	Stock   int           `help:"Stock clients among them."`
	Spread  time.Duration `default:"1s" help:"They arrive evenly over this time."`
	AtOnce  int           `default:"2" help:"Files that each Go client pulls at once. The stock client takes 8."`
	Plain   bool          `help:"Go clients use plain GET instead of Xet, and each computes SHA-256."`
	NoBytes bool          `help:"Go clients stop after the reconstructions. This times metadata on a machine that the bytes would saturate."`
}

// pulled is what a crowd measured.
type pulled struct {
	*meter
	seconds float64 // from the first arrival until the last puller is done
	spent   usage
	stored  int64 // the bytes that one puller fetches
	fetches int   // and its requests for them
}

// pull runs the crowd on main. Pullers skim; afterwards one full download is
// checked by SHA-256, against sums if there are any, and every puller's trace
// must equal that download's. It comes last so that it warms no cache.
func (c crowd) pull(ctx context.Context, t *target, repo string, sums map[string]string) (p pulled, err error) {
	p.meter = &meter{}
	var traces sync.Map
	if c.Stock > 0 && sums == nil {
		if sums, err = listedDigests(ctx, t.client(0, nil), repo); err != nil {
			return p, err
		}
	}
	p.spent, err = t.spend(func() error {
		return c.run(ctx, t, repo, sums, p.meter, &traces)
	})
	if err != nil {
		return p, err
	}
	p.seconds = p.quantile("done_at_s", 1)

	reference := &meter{}
	want, err := download(ctx, t.client(0, reference), repo, sums, false)
	if err != nil {
		return p, err
	}
	_, p.stored = reference.bytes()
	p.fetches = reference.count("fetch_s")
	for got := range traces.Range {
		if got := got.(fileTrace); want[got.path] != got.trace {
			return p, fmt.Errorf("a puller got other bytes for %s than the download that was checked by SHA-256", got.path)
		}
	}
	return p, nil
}

// run is the timed part of pull.
func (c crowd) run(ctx context.Context, t *target, repo string, sums map[string]string, m *meter, traces *sync.Map) error {
	g, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	arrive := func(i, n int) { clock.Sleep(ctx, time.Until(start.Add(c.Spread*time.Duration(i)/time.Duration(n)))) }
	for i := range c.Pullers {
		g.Go(func() error {
			arrive(i, c.Pullers)
			seconds, err := timed(func() error { return c.pullOne(ctx, t.client(i, m), repo, traces) })
			m.add("puller_s", seconds)
			m.add("done_at_s", time.Since(start).Seconds())
			return err
		})
	}
	for i := range c.Stock {
		g.Go(func() error {
			arrive(i, c.Stock)
			arrived := time.Since(start).Seconds()
			seconds, err := t.download(ctx, i, repo, sums)
			m.add("stock_puller_s", seconds)
			m.add("done_at_s", arrived+seconds)
			return err
		})
	}
	return g.Wait()
}

type fileTrace struct {
	path  string
	trace stockmimic.Trace
}

func (c crowd) pullOne(ctx context.Context, client *stockmimic.Client, repo string, traces *sync.Map) error {
	transport := stockmimic.NewTransport()
	defer transport.CloseIdleConnections()
	client.Transport = transport
	snapshot, err := client.Snapshot(ctx, repo, "main")
	if err != nil && stockmimic.Retryable(err) { // the stock client asks once, and leaves this to a load balancer
		snapshot, err = client.Snapshot(ctx, repo, "main")
	}
	if err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(max(c.AtOnce, 1))
	for _, e := range snapshot.Files {
		g.Go(func() error {
			if c.NoBytes && e.XetHash != "" {
				_, err := snapshot.Plan(ctx, e)
				return err
			}
			if c.Plain {
				return snapshot.DownloadPlain(ctx, e, io.Discard)
			}
			trace, err := snapshot.Skim(ctx, e)
			traces.LoadOrStore(fileTrace{e.Path, trace}, nil)
			return err
		})
	}
	return g.Wait()
}

func listedDigests(ctx context.Context, client *stockmimic.Client, repo string) (map[string]string, error) {
	files, err := client.Tree(ctx, repo, "main")
	sums := map[string]string{}
	for _, e := range files {
		if e.LFS.OID != "" {
			sums[e.Path] = e.LFS.OID
		}
	}
	return sums, err
}

// download checks every file of main, or only those in sums, against its listed hash, and the listed hashes against sums.
func download(ctx context.Context, client *stockmimic.Client, repo string, sums map[string]string, only bool) (map[string]stockmimic.Trace, error) {
	snapshot, err := client.Snapshot(ctx, repo, "main")
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	traces := map[string]stockmimic.Trace{}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(8)
	for _, e := range snapshot.Files {
		want, known := sums[e.Path]
		if only && !known {
			continue
		}
		g.Go(func() error {
			if known && e.LFS.OID != "" && e.LFS.OID != want {
				return fmt.Errorf("%s is listed with SHA-256 %s, but %s was pushed", e.Path, e.LFS.OID, want)
			}
			trace, err := snapshot.Download(ctx, e, io.Discard)
			mu.Lock()
			defer mu.Unlock()
			traces[e.Path] = trace
			return err
		})
	}
	err = g.Wait()
	for path := range sums {
		if _, ok := traces[path]; !ok {
			err = errors.Join(err, fmt.Errorf("%s was pushed but is not listed", path))
		}
	}
	return traces, err
}

type pullCmd struct {
	Repo       string      `help:"Pull this repository. Default: push a new checkpoint first."`
	Data       dataFlags   `embed:""`
	Crowd      crowd       `embed:""`
	Passes     int         `default:"1" help:"Times that the crowd pulls. Figures are of the last."`
	Caches     string      `default:"cold" enum:"cold,warm,kept" help:"Before the first pass, drop the gateways' caches (cold), pull once through each (warm), or do nothing (kept)."`
	Committers int         `help:"Clients that meanwhile each commit a small file to a repository of their own, ten times a second."`
	Target     targetFlags `embed:""`
	Slow       slowFlags   `embed:""`
}

func (c *pullCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	return c.Target.with(func(t *target) (err error) {
		var sums map[string]string
		if c.Repo == "" {
			cp := c.Data.checkpoint(rng)
			c.Repo, sums = t.repo(), digests(cp)
			if _, err := push(ctx, t.client(0, nil), c.Repo, cp.Files); err != nil {
				return err
			}
			if _, err := t.drain(); err != nil {
				return err
			}
		}
		switch c.Caches {
		case "cold":
			err = t.dropCaches()
		case "warm":
			_, err = crowd{Pullers: len(t.endpoints), AtOnce: 8}.pull(ctx, t, c.Repo, sums)
		}
		if err != nil {
			return err
		}
		stop, err := keepCommitting(ctx, t, c.Committers)
		if err != nil {
			return err
		}
		var p pulled
		err = c.Slow.on(t, rng).during(func() (err error) {
			for pass := range c.Passes {
				if p, err = c.Crowd.pull(ctx, t, c.Repo, sums); err != nil {
					return err
				}
				fmt.Printf("pass %d: %.2f s, hosts sent %.3f of the stored size\n", pass+1, p.seconds, float64(p.spent.hostOut)/float64(p.stored))
			}
			return nil
		})
		perSecond, commitErr := stop()
		if err = errors.Join(err, commitErr); err != nil || p.meter == nil {
			return err
		}
		out.set("commits_per_s", perSecond)
		p.print()
		out.set("pullers", c.Crowd.Pullers+c.Crowd.Stock)
		out.set("last_s", p.seconds)
		out.set("served_gb", gb(p.received))
		out.set("gb_per_s", gb(p.received)/p.seconds)
		out.set("metadata_p99_ms", 1000*p.quantile("metadata_s", 0.99))
		out.set("failed_tries", p.failedTries)
		out.set("host_bytes_x", float64(p.spent.hostOut)/float64(p.stored))
		out.set("gateway_cpu_s_per_gb", p.spent.cpu["gateway"]/gb(p.received))
		out.set("control_cpu_s", p.spent.cpu["control"])
		t.peakMemory(out)
		return nil
	})
}

// keepCommitting starts clients that each commit ten times a second, until stop is called.
func keepCommitting(ctx context.Context, t *target, clients int) (stop func() (perSecond float64, _ error), _ error) {
	repos := make([]string, clients)
	for i := range repos {
		repos[i] = t.repo()
		if err := t.client(i, nil).CreateRepo(ctx, repos[i], false); err != nil {
			return nil, err
		}
	}
	var g errgroup.Group
	var commits atomic.Int64
	running, end := context.WithCancel(ctx)
	start := time.Now()
	for i, repo := range repos {
		g.Go(func() error {
			for n := 1; clock.Sleep(running, time.Until(start.Add(time.Duration(n)*100*time.Millisecond))) == nil && running.Err() == nil; n++ {
				step := stockmimic.Commit{Summary: "Log a step", Add: []hubapi.Added{{Path: "step", Inline: true, Content: fmt.Append(nil, n)}}}
				if _, err := t.client(i, nil).Commit(ctx, repo, step); err != nil {
					return err
				}
				commits.Add(1)
			}
			return nil
		})
	}
	return func() (float64, error) {
		end()
		err := g.Wait()
		return float64(commits.Load()) / time.Since(start).Seconds(), err
	}, nil
}
