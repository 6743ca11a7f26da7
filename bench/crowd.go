package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
	fetches int   // the requests that one puller makes for them
}

// pull has the crowd pull main. To save processor time, the pullers only skim the bytes and keep a trace of them.
// Afterwards one full download is checked by SHA-256, against sums if that is not nil, and every puller's trace must
// equal that download's. It comes last so that it warms no cache.
func (c crowd) pull(ctx context.Context, t *target, repo string, sums map[string]string) (p pulled, err error) {
	p.meter = &meter{}
	var traces sync.Map
	if c.Stock > 0 && sums == nil {
		if sums, err = listedDigests(ctx, t.client(0, nil), repo); err != nil {
			return p, err
		}
	}
	p.spent, err = t.measureUsage(func() error {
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
	arrive := func(i, n int) {
		delay := c.Spread * time.Duration(i) / time.Duration(n)
		clock.Sleep(ctx, time.Until(start.Add(delay)))
	}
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

// download downloads every file of main, or only those in sums if only is set. It checks each file against its listed
// hash, and the listed hashes against sums.
func download(ctx context.Context, client *stockmimic.Client, repo string, sums map[string]string, only bool) (map[string]stockmimic.Trace, error) {
	return downloadRevision(ctx, client, repo, "main", sums, only)
}

func downloadRevision(ctx context.Context, client *stockmimic.Client, repo, revision string, sums map[string]string, only bool) (map[string]stockmimic.Trace, error) {
	snapshot, err := client.Snapshot(ctx, repo, revision)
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
