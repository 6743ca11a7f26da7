package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
	"granary/internal/gateway/ingest"
	"granary/internal/rpc"
	staging "granary/internal/upload"
)

type runCmd struct {
	shape
	Binary      string        `default:"bin/granary" type:"existingfile"`
	Events      []string      `default:"census,steady,kill,freeze,census,wipe,restart-host,lose-host,cut-off,space,cleanup,backup,restore,fsck" enum:"census,steady,kill,freeze,wipe,restart-host,lose-host,cut-off,space,cleanup,backup,restore,fsck,scatter,small,elect,idle" help:"Any of ${enum}."`
	Steady      time.Duration `default:"30s" help:"How long the events steady, small and idle last."`
	Pushers     int           `default:"256" help:"Clients that push at once in the event small."`
	Sharing     int           `default:"1" enum:"1,4,16,64" help:"Small bundles that share one pack in the event small. The hub itself never packs them."`
	Slower      int           `default:"1" help:"Commit checkpoints this many times less often. 6 is the larger lab's pace."`
	Memory      string        `default:"8GiB" help:"Each control node's --memory."`
	Compactions int           `default:"50000" help:"How many of the due compactions cleanup runs."`
	Shards      string        `type:"path" help:"Where the hosts keep backups, which take about four times the catalog's room (default: in --dir)."`
	Profiles    string        `type:"path" help:"A folder for CPU profiles of the node that leads when each event begins."`
	Keep        bool          `help:"Keep the nodes' folders and logs."`

	controls *controls
	catalog  *remote.Client
	fleet    *fleet

	fail        context.CancelCauseFunc // ends the run
	stopWriters func()
	idling      atomic.Bool

	mu           sync.Mutex
	commits      map[int][]time.Duration // by the number of bundles
	preparations map[int][]time.Duration // the same, for all the steps before each commit
}

// writers maps the number of bundles in a checkpoint to how often one is committed. The checkpoints have 4 GB and 140
// GB, and together add about 70 new bundles a second, or 17 TB/h.
var writers = map[int]time.Duration{64: 200 * time.Millisecond, 2200: 2 * time.Second}

func (c *runCmd) Run(ctx context.Context) (err error) {
	dir := filepath.Join(c.Dir, "run")
	must(0, os.RemoveAll(dir))
	if !c.Keep {
		defer os.RemoveAll(dir)
	}
	must(0, os.MkdirAll(dir, 0o700))
	shards := must(os.MkdirTemp(cmp.Or(c.Shards, dir), "shards"))
	defer os.RemoveAll(shards)
	secret := rpc.NewSecret()
	if c.fleet, err = startFleet(ctx, c.shape, secret, shards); err != nil {
		return err
	}
	defer c.fleet.stop()
	c.commits = map[int][]time.Duration{}
	c.preparations = map[int][]time.Duration{}
	start := time.Now()
	if c.controls, err = startControls(c.Binary, c.Memory, filepath.Join(c.Dir, "seed"), dir, secret); err != nil {
		return err
	}
	defer func() {
		c.controls.stop()
		fmt.Printf("peak_memory_gb=%.2f\n", float64(c.controls.peak)/1e9)
	}()
	c.catalog = remote.New(c.controls.client, c.controls.peers)
	until(ctx, func() bool {
		u, err := c.catalog.Upgrade(ctx)
		return err == nil && u.Version == catalog.Latest
	})
	if err := c.fleet.join(ctx, c.catalog); err != nil {
		return err
	}
	fmt.Printf("start: first_commit_s=%.2f\n", time.Since(start).Seconds())

	ctx, c.fail = context.WithCancelCause(ctx)
	defer c.fail(nil)
	c.startWriters(ctx)
	for _, event := range c.Events {
		if err := c.measure(ctx, event); err != nil {
			return err
		}
	}
	return nil
}

// startWriters starts the commits. c.stopWriters then lets those under way finish.
func (c *runCmd) startWriters(ctx context.Context) {
	writing, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	for bundles, every := range writers {
		running.Go(func() {
			for tick := c.tick(every); writing.Err() == nil; <-tick {
				if err := c.write(ctx, bundles); err != nil {
					c.fail(err)
				}
			}
		})
	}
	if c.Runs > 0 {
		running.Go(func() {
			if err := c.train(ctx, writing); err != nil {
				c.fail(err)
			}
		})
	}
	c.stopWriters = func() { stop(); running.Wait() }
}

func (c *runCmd) tick(every time.Duration) <-chan time.Time {
	return time.Tick(every * time.Duration(max(c.Slower, 1)))
}

// write commits a checkpoint that is 95% old bundles to a random repository.
func (c *runCmd) write(ctx context.Context, bundles int) error {
	i := c.Repos/100 + rand.IntN(c.Repos-c.Repos/100) // the first hundredth is for cleanup
	repo, err := remote.Read(ctx, c.catalog, repos.GetRepo{Type: repos.Model, Name: repoName(i)})
	if err != nil {
		return err
	}
	hashes, from := make([]xet.Hash, bundles), i*bundlesPerRepo+rand.IntN(bundlesPerRepo-bundles)
	var uploads errgroup.Group
	uploads.SetLimit(16)
	for j := range hashes {
		hashes[j] = bundleHash(uint64(from + j))
		if j%20 == 19 {
			hashes[j] = digest('n', rand.Uint64())
			uploads.Go(func() error { return c.upload(ctx, hashes[j]) })
		}
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	return c.commit(ctx, repo.ID, 1<<32+rand.Uint64N(1<<50), hashes)
}

// commit records and commits a checkpoint of stored bundles, and times the steps.
func (c *runCmd) commit(ctx context.Context, repo catalog.RepoID, version uint64, hashes []xet.Hash) error {
	record, commit := checkpoint(repo, version, hashes)
	to, bundles := staging.Target{User: admin, Repo: repo}, len(hashes)
	err := ingest.Record(ctx, c.catalog, to, record.Files)
	var sums []catalog.SHA256
	for _, f := range record.Files {
		sums = append(sums, f.SHA256)
	}
	began := time.Now()
	if err == nil {
		err = ingest.Prepare(ctx, c.catalog, to, sums)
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
		ingest.Index(c.catalog, repo, sums)
	} else {
		c.commits[0] = append(c.commits[0], 0)
	}
	c.mu.Unlock()
	return nil
}

func (c *runCmd) upload(ctx context.Context, hash xet.Hash) error {
	open, err := remote.Do(ctx, c.catalog, storage.OpenUpload{Hash: hash})
	if err == nil {
		record := upload(open.Gen, hash)
		record.Receipts = c.fleet.place(open.Gen, open.Gen, shardLen)
		_, err = remote.Do(ctx, c.catalog, record)
	}
	return err
}

// notes are an event's own figures.
type notes struct {
	text  string
	start time.Time
}

func (n *notes) add(format string, args ...any) { n.text += " " + fmt.Sprintf(format, args...) }

func (n *notes) restart() { n.start = time.Now() }

// lap notes the time since the last lap or restart.
func (n *notes) lap(name string) {
	n.add("%s_s=%.2f", name, time.Since(n.start).Seconds())
	n.restart()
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
	var profiling sync.WaitGroup
	defer profiling.Wait()
	if c.Profiles != "" {
		profiling.Go(func() { c.profile(during, event, leader) })
	}
	note, process, cpu := &notes{start: start}, c.controls.procs[leader], c.controls.cpu(leader)
	err := c.cause(ctx, event, leader, note)
	stop()
	if c.controls.procs[leader] == process {
		note.add("leader_cpu_s=%.1f", (c.controls.cpu(leader) - cpu).Seconds())
	}
	line := fmt.Sprintf("%s: took_s=%.1f%s longest_pause_ms=%d", event, time.Since(start).Seconds(), note.text, (<-probing).Milliseconds())
	if err != nil {
		c.fail(err)
	}
	_, now := c.controls.settle(ctx)
	if ctx.Err() != nil {
		line += " (interrupted)"
	} else if event != "restore" { // which makes the term jump
		line += fmt.Sprint(" elections=", now-term)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, bundles := range []int{64, 2200, bundlesPerStep} {
		line += percentiles(fmt.Sprint("prepare", bundles), c.preparations[bundles]) + percentiles(fmt.Sprint("commit", bundles), c.commits[bundles])
	}
	fmt.Printf("%s refused=%d\n", line, len(c.commits[0]))
	return context.Cause(ctx)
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
		if c.idling.Load() {
			continue
		}
		start := time.Now()
		_, _ = remote.Do(ctx, c.catalog, storage.CloseAttempts{})
		longest = max(longest, time.Since(start))
	}
	return longest
}

func (c *runCmd) cause(ctx context.Context, event string, leader int, note *notes) error {
	switch event {
	case "census": // A new leader's first census, for which it builds its index.
		c.awaitStatus(ctx, func(st leaderapi.Status) bool { return !st.Pending.Census })
	case "steady":
		return clock.Sleep(ctx, c.Steady)
	case "small":
		return c.pushSmall(ctx, note)
	case "idle":
		return c.idle(ctx, leader, note)
	case "elect":
		return c.elect(ctx, leader, note)
	case "kill":
		return c.failOver(ctx, leader, syscall.SIGKILL, note)
	case "freeze":
		return c.failOver(ctx, leader, syscall.SIGSTOP, note)
	case "wipe":
		return c.wipe(ctx, (leader+1)%len(c.controls.procs))
	case "restart-host":
		c.restartHost(ctx, note)
	case "lose-host":
		c.loseHost(ctx, note)
	case "cut-off":
		c.cutOff(ctx, note)
	case "scatter":
		c.scatter(ctx, note)
	case "space":
		return c.space(ctx, note)
	case "cleanup":
		return c.cleanUp(ctx, note)
	case "backup":
		return c.backUp(ctx, leader, note)
	case "restore":
		return c.restore(ctx, note)
	case "fsck":
		return c.fsck(ctx, note)
	}
	return nil
}
