package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/bench/checkpoint"
	controls "granary/internal/cluster"
	"granary/internal/hubclient"
	"granary/internal/keeper"
	"granary/test/cluster"
)

const (
	faultsInStorm = 12 // between two waits for repair
	stagingCap    = 128 << 20
)

// Plan is the size of a run.
type Plan struct {
	Seed   uint64 // decides faults and traffic, but not their timing
	Faults int
	// Heavy makes pushes fewer and so large that they fill staging and overflow the caches.
	Heavy bool
	// Domains is the number of failure domains, or 0 for none.
	Domains int
}

// Options is the cluster that Run expects: small staging and caches, and cleanup with almost no grace.
func (p Plan) Options() cluster.Options {
	return cluster.Options{Gateways: 3, Args: []string{fmt.Sprint("--domains=", p.Domains),
		"--gc-grace=1s", fmt.Sprint("--staging-size=", stagingCap), "--cache-size=64MiB", "--host-latency=20ms"}}
}

// Result is what a run did and found.
type Result struct {
	Violations []Violation
	Faults     map[string]int // by kind and role
	Events     map[string]int // by kind and outcome
	DiskChecks int
	Cleanups   int
	Staged     int64 // the most bytes seen on one stager
	// Recovery is the longest time from the end of a storm until everything was repaired.
	Recovery time.Duration
}

// Injected is the number of faults.
func (r Result) Injected() (n int) {
	for _, count := range r.Faults {
		n += count
	}
	return n
}

type run struct {
	cluster  *cluster.Cluster
	workload *Workload
	nemesis  *nemesis
	watcher  *watcher
	logf     func(format string, args ...any)

	mu     sync.Mutex
	result Result
}

// Run puts a cluster through storms of faults under the workload and cleanup,
// until the given number is reached or a promise is broken. After each storm the
// hub must repair itself. In the end every saved commit must read back, also
// with all the losses that are promised at once, and deleting everything must
// empty the disks. The history goes to history.jsonl in the cluster's folder.
func Run(ctx context.Context, c *cluster.Cluster, plan Plan, logf func(string, ...any)) (Result, error) {
	log, err := os.Create(filepath.Join(c.Dir, "history.jsonl"))
	if err != nil {
		return Result{}, err
	}
	defer log.Close()
	r := &run{cluster: c, logf: func(format string, args ...any) { logf(time.Now().Format("15:04:05.000 ")+format, args...) }}
	r.workload = &Workload{Endpoints: c.Gateways(), User: c.User, Token: c.Token, Seed: plan.Seed,
		Clients: 12, Size: 2 << 20, Think: 180 * time.Millisecond, History: &History{Log: log}}
	if plan.Heavy {
		r.workload.Size, r.workload.Think = 64<<20, time.Second
	}
	d := newDisks(c)
	if r.watcher, err = newWatcher(c, r.workload, d); err != nil {
		return Result{}, err
	}
	r.nemesis = &nemesis{cluster: c, disks: d, rng: rand.New(rand.NewPCG(plan.Seed, 1<<32)), logf: r.logf,
		harmed: map[string]bool{}, saved: map[string]bool{}, counts: map[string]int{}}

	err = r.storms(ctx, plan.Faults)
	for _, stage := range []func(context.Context) error{r.settle, r.badDay, r.deleteAll} {
		if r.check(); err != nil || r.broken() {
			break
		}
		err = stage(ctx)
	}
	r.check()
	r.result.Faults, r.result.Events, r.result.DiskChecks = r.nemesis.counts, r.workload.History.Summary(), r.watcher.checks
	return r.result, err
}

func (r *run) found(violations ...Violation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range violations {
		if !slices.Contains(r.result.Violations, v) {
			r.result.Violations = append(r.result.Violations, v)
		}
	}
}

func (r *run) check() { r.found(Check(r.workload.History.Events())...) }

func (r *run) broken() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.result.Violations) > 0
}

func (r *run) storms(ctx context.Context, faults int) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	every := func(pause time.Duration, job func()) {
		background.Go(func() {
			for ; ctx.Err() == nil && !r.broken(); time.Sleep(pause) {
				job()
			}
		})
	}
	var leader atomic.Value
	leader.Store("")
	r.nemesis.leader = func() string { return leader.Load().(string) }
	background.Go(func() { r.workload.Run(ctx) })
	every(200*time.Millisecond, func() { r.found(r.watcher.checkDurable(ctx)...) })
	every(300*time.Millisecond, func() {
		if name := r.watcher.leader(ctx); name != "" {
			leader.Store(name)
		}
	})
	every(500*time.Millisecond, func() {
		if r.result.Staged = max(r.result.Staged, r.nemesis.disks.fullestStager()); r.result.Staged > stagingCap {
			r.found(violated(AllOrNone, "a stager held %d bytes, over its cap of %d", r.result.Staged, stagingCap))
		}
	})
	var cold atomic.Bool // in every other storm, most reads go to stagers and hosts
	every(300*time.Millisecond, func() {
		if cold.Load() {
			r.watcher.dropCaches(ctx)
		}
	})
	every(time.Second, func() {
		if _, err := controls.CallLong(ctx, r.watcher.catalog, keeper.GCMethod, struct{}{}); err == nil { // faults make it fail
			r.result.Cleanups++
		}
	})

	if r.recover(ctx); !r.broken() {
		if err := r.nemesis.saveFolders(); err != nil {
			return err
		}
	}
	for i := 0; faults > 0 && !r.broken(); i, faults = i+1, faults-faultsInStorm {
		cold.Store(i%2 == 0)
		storm := r.nemesis.storm
		if i%3 == 2 {
			storm = r.nemesis.longStorm
		}
		if err := storm(min(faults, faultsInStorm)); err != nil {
			return err
		}
		r.check()
		r.recover(ctx)
		if r.nemesis.rng.IntN(4) == 0 && !r.broken() {
			if err := r.nemesis.saveFolders(); err != nil {
				return err
			}
		}
	}
	return nil
}

// await polls until try succeeds. Running out of patience is a violation.
func (r *run) await(ctx context.Context, what string, try func(context.Context) error) {
	for began, told := time.Now(), time.Now(); !r.broken(); time.Sleep(250 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		err := try(ctx)
		cancel()
		switch {
		case err == nil:
			return
		case time.Since(began) > cluster.Patience:
			r.found(violated(Recovers, "waited %v until %s: %v", cluster.Patience, what, err))
		case time.Since(told) > 15*time.Second:
			told = time.Now()
			r.logf("still waiting until %s: %v", what, err)
			r.check() // a broken promise may be the reason
		}
	}
}

// recover waits, under load, until the hub could take all the promised losses again.
func (r *run) recover(ctx context.Context) {
	began := time.Now()
	r.await(ctx, "every node is ready", r.ready)
	u := user{r.workload, rand.New(rand.NewPCG(r.nemesis.rng.Uint64(), 0)), nil, 0}
	for i := range u.Endpoints {
		r.await(ctx, "a push and both kinds of pull work", func(ctx context.Context) error {
			repo := fmt.Sprintf("%s/faults-%d-probe", u.User, u.Seed)
			e := u.push(ctx, u.client(i), repo, checkpoint.New(u.rng.Uint64(), 60e3, 3))
			for _, plain := range []bool{false, true} {
				if e.Kind != Upload && e.Outcome == OK {
					e = u.History.pull(ctx, u.client(i), repo, e.Commit, plain, nil)
				}
			}
			if e.Kind != Fetch || e.Outcome != OK {
				return errors.New(e.String())
			}
			return nil
		})
	}
	if r.nemesis.spoiled { // audits would find the damage, but take minutes
		r.await(ctx, "a deep check passes", func(context.Context) error {
			_, err := r.cluster.Granary("fsck", "--deep")
			return err
		})
	}
	r.awaitStatus(ctx, "nothing is degraded", func(s cluster.Status) bool { return s.Bundles.Degraded+s.Bundles.Lost == 0 })
	files := r.watcher.saved()
	r.await(ctx, "saved files have 30 shards", func(ctx context.Context) error { return r.watcher.checkWhole(ctx, files) })
	if r.broken() {
		return
	}
	clear(r.nemesis.harmed)
	r.nemesis.spoiled = false
	r.result.Recovery = max(r.result.Recovery, time.Since(began))
	r.logf("repaired after %.1f s, with %d saved files", time.Since(began).Seconds(), len(files))
}

func (r *run) awaitStatus(ctx context.Context, what string, ok func(cluster.Status) bool) {
	r.await(ctx, what, func(context.Context) error {
		s, err := r.cluster.Status()
		if err == nil && !ok(s) {
			return fmt.Errorf("the status is %+v", s)
		}
		return err
	})
}

func (r *run) ready(ctx context.Context) error {
	for _, n := range r.cluster.Nodes("") {
		if !r.cluster.Alive(n.Name) {
			r.found(violated(Recovers, "%s ended by itself", n.Name))
		}
		probe := hubclient.Request{Step: hubclient.Step(n.Name), Method: http.MethodGet, URL: n.Ops + "/readyz"}
		if err := (&hubclient.Client{}).Do(ctx, probe, nil); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) readBack(ctx context.Context) error {
	if err := r.cluster.Sim("drop-caches"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, cluster.Patience)
	defer cancel()
	commits, violations := r.workload.ReadBack(ctx)
	r.found(violations...)
	r.logf("read back %d commits", commits)
	return nil
}

// settle follows the last storm, with the load gone.
func (r *run) settle(ctx context.Context) error {
	r.awaitStatus(ctx, "staging drains and repair ends", cluster.Whole)
	files := r.watcher.saved()
	r.await(ctx, "saved files have 30 shards", func(ctx context.Context) error { return r.watcher.checkWhole(ctx, files) })
	return r.readBack(ctx)
}

// badDay destroys all that the first promise allows at once, and reads everything while those nodes are gone.
func (r *run) badDay(ctx context.Context) error {
	var nodes []string
	for _, role := range []string{"control", "stager", "host"} {
		all := r.cluster.Names(role)
		for _, i := range r.nemesis.rng.Perm(len(all))[:mayLose[role]] {
			nodes = append(nodes, all[i])
		}
	}
	r.logf("wipe %v", nodes)
	revive, err := r.nemesis.wipe(nodes)
	if err != nil {
		return err
	}
	if err := errors.Join(r.readBack(ctx), revive()); err != nil {
		return err
	}
	r.recover(ctx)
	return nil
}

func (r *run) deleteAll(ctx context.Context) error {
	h := r.workload.History
	for _, repo := range h.repos() {
		r.await(ctx, repo+" is deleted", func(ctx context.Context) error {
			if e := h.delete(ctx, r.workload.client(0), repo); e.Outcome != OK && e.Outcome != Absent {
				return errors.New(e.String())
			}
			return nil
		})
	}
	r.await(ctx, "the disks are empty", func(context.Context) error {
		if _, err := r.cluster.Granary("gc"); err != nil {
			return err
		}
		if left := r.nemesis.disks.leftovers(); len(left) > 0 {
			return fmt.Errorf("%d files are left, such as %v", len(left), left[:min(len(left), 3)])
		}
		return nil
	})
	r.awaitStatus(ctx, "the counters are zero", func(s cluster.Status) bool {
		return cluster.Whole(s) && s.LogicalBytes == 0 && s.UniqueBytes == 0 && s.Bundles.Placed == 0
	})
	r.logf("nothing is left")
	return nil
}
