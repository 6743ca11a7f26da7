package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	controls "granary/internal/catalog/remote"
	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

// The streams of random numbers, after those of the Workload's own clients.
const (
	nemesisStream = (1 + iota) << 32
	probeStream
	moverStream
	stockStream
	releaserStream
	guestStream
	fleetStream
	prunerStream
	undoStream
	retainerStream
	ancestorStream
	claimantStream
	rollbackStream
	visitorStream
	ranksStream
	tunerStream
	bucketStream
)

type run struct {
	plan     Plan
	cluster  *cluster.Cluster
	workload *Workload
	nemesis  *nemesis
	watcher  *watcher
	fleet    *fleet
	tuners   []*tuner
	logf     func(format string, args ...any)

	cold   atomic.Bool // while set, caches are dropped, so that most reads go to stagers and hosts
	backup backup

	compacted atomic.Int64 // bundles
	expired   atomic.Int64 // files
	steps     atomic.Int64 // that ranks have pushed

	stuck atomic.Bool // a wait has run out of patience

	mu     sync.Mutex
	result Result
}

// Run puts a cluster through storms of faults under the workload and cleanup,
// until the planned number is reached or a promise is broken. After each storm the
// hub must repair itself. In the end every saved commit must read back, also
// with all the losses that are promised at once, and deleting everything must
// empty the disks. The history goes to history.jsonl in the cluster's folder.
func Run(ctx context.Context, c *cluster.Cluster, plan Plan, logf func(string, ...any)) (Result, error) {
	log, err := os.Create(filepath.Join(c.Dir, "history.jsonl"))
	if err != nil {
		return Result{}, err
	}
	defer log.Close()
	r := &run{plan: plan, cluster: c, workload: plan.workload(c, &History{Log: log, Direct: true}),
		logf: func(format string, args ...any) { logf(time.Now().Format("15:04:05.000 ")+format, args...) }}
	d := newDisks(c)
	if r.watcher, err = newWatcher(c, r.workload, d); err != nil {
		return Result{}, err
	}
	r.nemesis = &nemesis{cluster: c, disks: d, outages: &outages{}, user: r.workload.newUser(probeStream), logf: r.logf,
		rng: rand.New(rand.NewPCG(plan.Seed, nemesisStream)), harmed: map[string]bool{}, saved: map[string]bool{}, counts: map[string]int{}}
	r.nemesis.shuffleDeck(plan)
	r.fleet = newFleet(r)

	stages := []func(context.Context) error{r.setUp, r.underLoad(r.rounds), r.settle, r.badDay, r.deleteAll}
	if plan.HalfWorking {
		stages[1] = r.underLoad(r.ailAll)
	}
	if plan.Restore {
		stages = []func(context.Context) error{r.setUp, r.underLoad(r.backUpAndGoOn), r.restore, r.readBack, r.giveUp, r.settle, r.badDay}
	}
	for _, stage := range stages {
		err = stage(ctx)
		r.check()
		if err != nil || r.broken() {
			break
		}
	}
	r.result.Faults, r.result.Events, r.result.DiskChecks = r.nemesis.counts, r.workload.History.Summary(), r.watcher.checks
	r.result.Pulls = r.fleet.summary()
	r.result.Deep = r.deepVersions()
	r.result.Compacted, r.result.Expired, r.result.Patched = r.compacted.Load(), r.expired.Load(), r.patchedVersions()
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

func (r *run) check() { r.found(Check(r.workload.History.SoFar())...) }

// broken reports whether the run has found a reason to end.
func (r *run) broken() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stuck.Load() || slices.ContainsFunc(r.result.Violations, func(v Violation) bool {
		return r.plan.Seeks == nil || v.Promise == *r.plan.Seeks
	})
}

// setUp makes the accounts, and the repositories that last the whole run.
func (r *run) setUp(ctx context.Context) error {
	w := r.workload
	err := w.addOwners(ctx)
	if err == nil && r.plan.has("tuning") {
		err = r.addTuners()
	}
	repos := []string{w.releasesRepo(), w.retainedRepo()}
	for i := range w.Endpoints {
		repos = append(repos, w.markerRepo(i))
	}
	for _, repo := range repos {
		c := w.client(0, repo)
		err = errors.Join(err, w.History.create(ctx, c, repo).failure(), r.nemesis.user.commitMarker(ctx, c, repo).failure())
	}
	return errors.Join(err, w.setRule(ctx), r.listAncestors(ctx))
}

// underLoad returns a stage that runs the script while all the clients and watchers are at work.
func (r *run) underLoad(script func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		var background sync.WaitGroup
		defer background.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		r.startWatching(ctx, &background)
		r.startClients(ctx, &background)
		r.recover(ctx)
		if r.broken() {
			return nil
		}
		if !r.plan.HalfWorking { // no ailment puts back an old folder
			if err := r.nemesis.saveFolders(); err != nil {
				return err
			}
		}
		return script(ctx)
	}
}

// startClients returns once every stock client has worked, and so has a warm cache, and the servers have too.
func (r *run) startClients(ctx context.Context, background *sync.WaitGroup) {
	w := r.workload
	background.Go(func() { w.Run(ctx) })
	if r.plan.has("guests") {
		background.Go(func() { w.newUser(guestStream).hostGuests(ctx) })
	}
	if r.plan.has("undos") {
		background.Go(func() { w.newUser(undoStream).undoMistakes(ctx) })
	}
	for i := range uint64(releasers) {
		if r.plan.has("releases") {
			background.Go(func() {
				(&releaser{user: w.newUser(releaserStream + i), repo: w.releasesRepo(), name: fmt.Sprint(i, "-")}).run(ctx)
			})
		}
	}
	if r.plan.has("retention") {
		background.Go(func() {
			(&retainer{releaser: releaser{user: w.newUser(retainerStream), repo: w.retainedRepo()}}).run(ctx)
		})
		background.Go(func() { w.newUser(rollbackStream).keepRollbacks(ctx, r.watcher.catalog) })
	}
	if r.plan.has("claims") {
		background.Go(func() { r.claimAlways(ctx) })
	}
	for i := range pruners {
		if r.plan.has("pruning") {
			background.Go(func() {
				(&pruner{user: w.newUser(prunerStream + uint64(i)), catalog: r.watcher.catalog, name: i}).run(ctx)
			})
		}
	}
	for _, t := range r.tuners {
		background.Go(func() { t.run(ctx) })
		defer r.awaitMore(ctx, "a version of "+t.owner+" leans on a patched one", &t.deep, 0)
	}
	if r.plan.has("ranks") {
		job := &rankedJob{user: w.newUser(ranksStream), run: r, takers: r.fleet.newStepTakers()}
		background.Go(func() { job.train(ctx) })
		defer r.await(ctx, "followers have taken the ranks' patches", job.takers.worked)
		defer r.awaitMore(ctx, "the ranks have pushed a step", &r.steps, 0)
	}
	if r.plan.has("buckets") {
		s := &syncer{user: w.newUser(bucketStream)}
		background.Go(func() { s.run(ctx) })
		defer r.awaitMore(ctx, "a bucket has taken a batch", &s.saved, 0)
	}
	if r.plan.has("servers") {
		background.Go(func() { r.fleet.run(ctx) })
		defer r.await(ctx, "the servers have pulled in every way", r.fleet.worked)
	}
	if r.plan.has("stock clients") {
		m := &mover{user: w.newUser(moverStream), name: "moving-", commits: commitsInRepo, pause: 100 * time.Millisecond, model: modelOf}
		background.Go(func() { m.run(ctx) })
		stock := newStockUsers(r.cluster, m, r.nemesis.outages)
		for _, s := range stock {
			background.Go(func() { s.run(ctx) })
		}
		for _, s := range stock {
			r.await(ctx, "every stock client has worked", func(context.Context) error { return s.worked() })
		}
	}
}

// startWatching also starts cleanup, and the dropping of caches.
func (r *run) startWatching(ctx context.Context, background *sync.WaitGroup) {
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
	every(200*time.Millisecond, func() { r.found(r.watcher.checkDurable(ctx)...) })
	every(300*time.Millisecond, func() {
		if name := r.watcher.leader(ctx); name != "" {
			leader.Store(name)
		}
	})
	every(500*time.Millisecond, func() {
		r.result.Staged = max(r.result.Staged, r.nemesis.disks.fullestStager())
		if r.result.Staged > stagingCap {
			r.found(violated(AllOrNone, "a stager held %d bytes, over its cap of %d", r.result.Staged, stagingCap))
		}
	})
	every(300*time.Millisecond, func() {
		if r.cold.Load() {
			r.watcher.dropCaches(ctx)
		}
	})
	pass := leaderapi.GCMethod
	if r.plan.Restore {
		pass = leaderapi.GCWithoutBackupMethod // the other would replace the backup a second after it was taken
	}
	every(time.Second, func() {
		if did, err := controls.CallLong(ctx, r.watcher.catalog, pass, struct{}{}); err == nil { // faults make it fail
			r.result.Cleanups++
			r.compacted.Add(int64(did.CompactedBundles))
			r.expired.Add(int64(did.ExpiredFiles))
		}
	})
}

// rounds follows each storm with trials.
func (r *run) rounds(ctx context.Context) error {
	for i := 0; i < r.plan.Storms && !r.broken(); i++ {
		if err := r.storm(ctx, i); err != nil {
			return err
		}
		for _, trials := range allTrials {
			trials = slices.DeleteFunc(slices.Clone(trials), func(t trial) bool { return !r.plan.has(t.name) })
			if len(trials) == 0 || r.broken() {
				continue
			}
			t := trials[i%len(trials)]
			r.logf("trial: %s", t.name)
			r.nemesis.counts[t.name]++
			if err := t.run(r, ctx); err != nil {
				return fmt.Errorf("%s: %w", t.name, err)
			}
			r.check()
			r.recover(ctx)
		}
		if r.nemesis.rng.IntN(4) == 0 && !r.broken() {
			if err := r.nemesis.saveFolders(); err != nil {
				return err
			}
		}
	}
	return nil
}

// storm runs the storm with this number, and waits for repair. Every other storm has cold
// caches, and every third begins with a long absence.
func (r *run) storm(ctx context.Context, i int) error {
	storm, drawn, mishaps := r.nemesis.storm, drawnInStorm, min(mishapsInStorm, len(r.nemesis.deck))
	if !r.plan.has("drawn faults") {
		drawn = 0
	} else if i%3 == 2 {
		storm = r.nemesis.longStorm
	}
	r.cold.Store(i%2 == 0)
	defer r.cold.Store(false)
	compacted, expired, patched := r.compacted.Load(), r.expired.Load(), r.patchedVersions()
	if err := storm(drawn, mishaps); err != nil {
		return err
	}
	r.logf("%d bundles were compacted during the storm, %d files expired and %d versions were patched",
		r.compacted.Load()-compacted, r.expired.Load()-expired, r.patchedVersions()-patched)
	r.result.Space = max(r.result.Space, r.nemesis.disks.space())
	r.check()
	r.recover(ctx)
	r.awaitSpaceBack(ctx, compacted, expired)
	r.awaitPatches(ctx, patched)
	return nil
}

// awaitSpaceBack requires that compaction and retention get beyond these counts, if the plan gives them work.
func (r *run) awaitSpaceBack(ctx context.Context, compacted, expired int64) {
	if r.plan.has("pruning") {
		r.awaitMore(ctx, "a bundle is compacted", &r.compacted, compacted)
	}
	if r.plan.has("retention") {
		r.awaitMore(ctx, "a file expires", &r.expired, expired)
	}
}

// awaitMore requires that a count rises above what it was.
func (r *run) awaitMore(ctx context.Context, what string, count *atomic.Int64, was int64) {
	r.await(ctx, what, func(context.Context) error {
		if count.Load() == was {
			return fmt.Errorf("the count is still %d", was)
		}
		return nil
	})
}
