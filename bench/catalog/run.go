package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest"
	staging "granary/internal/gateway/upload"
)

type runCmd struct {
	shape
	Binary string        `default:"bin/granary" type:"existingfile"`
	Events []string      `default:"census,steady,kill,freeze,wipe,census,lose-host,restart-host,space,cleanup" enum:"census,steady,kill,freeze,wipe,lose-host,restart-host,space,cleanup" help:"Any of ${enum}."`
	Steady time.Duration `default:"30s" help:"How long the steady event lasts."`
	Keep   bool          `help:"Keep the nodes' folders and logs."`

	controls *controls
	catalog  *remote.Client
	hosts    *standIns

	mu           sync.Mutex
	commits      map[int][]time.Duration // by the number of bundles
	preparations map[int][]time.Duration // the same, for all the steps before each commit
}

// Checkpoints of 4 GB and 140 GB. Together they add about 70 bundles a second, or 17 TB/h.
var writers = map[int]time.Duration{64: 200 * time.Millisecond, 2200: 2 * time.Second}

func (c *runCmd) Run(ctx context.Context) (err error) {
	dir := filepath.Join(c.Dir, "run")
	must(0, os.RemoveAll(dir))
	if !c.Keep {
		defer os.RemoveAll(dir)
	}
	if c.hosts, err = newStandIns(ctx, c.shape); err != nil {
		return err
	}
	c.commits = map[int][]time.Duration{}
	c.preparations = map[int][]time.Duration{}
	server := httptest.NewServer(c.hosts.handler())
	defer server.Close()
	start := time.Now()
	if c.controls, err = startControls(c.Binary, filepath.Join(c.Dir, "seed"), dir); err != nil {
		return err
	}
	defer func() {
		c.controls.stop()
		fmt.Printf("peak_memory_gb=%.2f\n", float64(c.controls.peak)/1e9)
	}()
	c.catalog = remote.New(c.controls.client, c.controls.peers)
	if _, err := remote.Do(ctx, c.catalog, hostNodes(server.URL, 0)); err != nil {
		return err
	}
	fmt.Printf("start: first_commit_s=%.2f\n", time.Since(start).Seconds())

	ctx, done := context.WithCancel(ctx)
	defer done()
	g, ctx := errgroup.WithContext(ctx)
	for bundles, every := range writers {
		g.Go(func() error { return c.write(ctx, bundles, every) })
	}
	g.Go(func() error {
		for _, event := range c.Events {
			if err := c.measure(ctx, event); err != nil {
				return err
			}
		}
		return errFinished
	})
	if err := g.Wait(); !errors.Is(err, errFinished) {
		return err
	}
	return nil
}

var errFinished = errors.New("finished")

// write commits checkpoints that are 95% old bundles to random repositories, and times the commit's step.
func (c *runCmd) write(ctx context.Context, bundles int, every time.Duration) error {
	for tick := time.Tick(every); ; <-tick {
		i := c.Repos/100 + rand.IntN(c.Repos-c.Repos/100) // the first hundredth is for cleanup
		repo, err := remote.Read(ctx, c.catalog, repos.GetRepo{Type: repos.Model, Name: repoName(i)})
		if err != nil {
			return err
		}
		hashes, from := make([]xet.Hash, bundles), i*bundlesPerRepo+rand.IntN(bundlesPerRepo-bundles)
		var uploads errgroup.Group
		uploads.SetLimit(16)
		for j := range hashes {
			if hashes[j] = bundleHash(uint64(from + j)); j%20 == 19 {
				hashes[j] = digest('n', rand.Uint64())
				uploads.Go(func() error { return c.upload(ctx, hashes[j]) })
			}
		}
		err = uploads.Wait()
		record, commit := checkpoint(repo.ID, 1<<32+rand.Uint64N(1<<50), hashes)
		if err == nil {
			_, err = remote.Do(ctx, c.catalog, record)
		}
		var sums []catalog.SHA256
		for _, f := range record.Files {
			sums = append(sums, f.SHA256)
		}
		began := time.Now()
		if err == nil {
			err = ingest.Prepare(ctx, c.catalog, staging.Target{User: admin, Repo: repo.ID}, sums)
		}
		start := time.Now()
		if err == nil {
			_, err = remote.Do(ctx, c.catalog, commit)
		}
		// While a host is out, a gateway would have its bundles topped up. Here the refusal is only counted.
		if e, ok := errors.AsType[*catalog.Error](err); err != nil && (!ok || e.Code != storage.NotDurable) {
			return err
		}
		c.mu.Lock()
		if err == nil {
			c.commits[bundles] = append(c.commits[bundles], time.Since(start))
			c.preparations[bundles] = append(c.preparations[bundles], start.Sub(began))
			ingest.Index(c.catalog, repo.ID, sums)
		} else {
			c.commits[0] = append(c.commits[0], 0)
		}
		c.mu.Unlock()
	}
}

func (c *runCmd) upload(ctx context.Context, hash xet.Hash) error {
	open, err := remote.Do(ctx, c.catalog, storage.OpenUpload{Hash: hash})
	if err == nil {
		c.hosts.add(open.Gen)
		_, err = remote.Do(ctx, c.catalog, upload(open.Gen, hash))
	}
	return err
}

func (c *runCmd) awaitStatus(ctx context.Context, ok func(leaderapi.Status) bool) {
	until(ctx, func() bool {
		time.Sleep(200 * time.Millisecond)
		st, err := remote.Call(ctx, c.catalog, leaderapi.StatusMethod, struct{}{})
		return err == nil && ok(st)
	})
}

// measure prints one line: how long the event took, and the commits meanwhile.
func (c *runCmd) measure(ctx context.Context, event string) error {
	leader, term := c.controls.settle(ctx)
	c.mu.Lock()
	clear(c.commits)
	clear(c.preparations)
	c.mu.Unlock()
	start, probing := time.Now(), make(chan time.Duration)
	during, stop := context.WithCancel(ctx)
	go func() { probing <- c.longestPause(during) }()
	note, err := c.cause(ctx, event, leader)
	stop()
	line := fmt.Sprintf("%s: took_s=%.1f%s longest_pause_ms=%d", event, time.Since(start).Seconds(), note, (<-probing).Milliseconds())
	_, now := c.controls.settle(ctx)
	if ctx.Err() != nil {
		line, now = line+" (interrupted)", term
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, bundles := range []int{64, 2200} {
		line += percentiles(fmt.Sprint("prepare", bundles), c.preparations[bundles]) + percentiles(fmt.Sprint("commit", bundles), c.commits[bundles])
	}
	fmt.Println(line, fmt.Sprintf("refused=%d elections=%d", len(c.commits[0]), now-term))
	return errors.Join(err, ctx.Err())
}

func percentiles(name string, times []time.Duration) string {
	t := slices.Sorted(slices.Values(times))
	if len(t) == 0 {
		return ""
	}
	return fmt.Sprintf(" %s_ms(n,p50,p99)=%d,%d,%d", name, len(t), t[len(t)/2].Milliseconds(), t[len(t)*99/100].Milliseconds())
}

// longestPause is the slowest of a stream of commands that do nothing.
func (c *runCmd) longestPause(ctx context.Context) (longest time.Duration) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		start := time.Now()
		_, _ = remote.Do(ctx, c.catalog, storage.CloseAttempts{})
		longest = max(longest, time.Since(start))
	}
	return longest
}

func (c *runCmd) cause(ctx context.Context, event string, leader int) (note string, err error) {
	awaitHost := func(ok func(storage.Node) bool) {
		until(ctx, func() bool {
			nodes, err := remote.Read(ctx, c.catalog, storage.ListNodes{})
			return err == nil && ok(nodes[0])
		})
	}
	verified := func(n storage.Node) bool { return !n.Lost && n.Verified }
	switch event {
	case "census": // a new leader's first, for which it builds its index
		c.awaitStatus(ctx, func(st leaderapi.Status) bool { return !st.Pending.Census })
	case "space":
		note, err = c.space(ctx)
	case "steady":
		end := time.Now().Add(c.Steady)
		until(ctx, func() bool { return time.Now().After(end) })
	case "kill", "freeze":
		var pauses []int64
		for range 5 {
			start := time.Now()
			if _ = c.controls.procs[leader].Process.Signal(syscall.SIGSTOP); event == "kill" {
				_ = c.controls.procs[leader].Process.Kill()
			}
			time.Sleep(5 * time.Millisecond) // for the signal to land
			if _, err := remote.Do(ctx, c.catalog, storage.CloseAttempts{}); err != nil {
				return "", err
			}
			pauses = append(pauses, time.Since(start).Milliseconds())
			c.controls.kill(leader)
			c.controls.start(leader)
			leader, _ = c.controls.settle(ctx)
		}
		note = fmt.Sprint(" failover_ms=", pauses)
	case "wipe":
		follower := (leader + 1) % 5
		c.controls.kill(follower)
		err = os.RemoveAll(c.controls.nodeDir(follower))
		c.controls.start(follower)
		c.controls.settle(ctx)
	case "lose-host":
		boot := c.hosts.boots[0].Swap(0)
		awaitHost(func(n storage.Node) bool { return n.Lost })
		lost := time.Now()
		c.awaitStatus(ctx, func(st leaderapi.Status) bool {
			note = fmt.Sprintf(" to_repair=%d planned_after_s=%.1f", st.Repair.Waiting, time.Since(lost).Seconds())
			return st.Repair.Waiting > int64(c.bundles()/hosts) // far more than the bundles that were written without the host
		})
		c.hosts.boots[0].Store(boot)
		awaitHost(verified)
	case "restart-host":
		_, err = remote.Do(ctx, c.catalog, storage.NodesLost{IDs: []catalog.NodeID{1}}) // so that it starts a new life under the same boot
		awaitHost(verified)
	case "cleanup":
		return c.cleanUp(ctx)
	}
	return note, err
}

// cleanUp deletes a hundredth of the repositories, and runs the passes that retire and then delete their bundles.
func (c *runCmd) cleanUp(ctx context.Context) (string, error) {
	for i := range c.Repos / 100 {
		if _, err := remote.Do(ctx, c.catalog, repos.DeleteRepo{User: admin, Repo: catalog.RepoID(100 + i)}); err != nil {
			return "", err
		}
	}
	var report leaderapi.GCReport
	for range 2 {
		var err error
		if report, err = remote.CallLong(ctx, c.catalog, leaderapi.GCMethod, struct{}{}); err != nil {
			return "", err
		}
	}
	return fmt.Sprint(" deleted_bundles=", report.DeletedBundles), nil
}
