package cleanup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/format/xet"
)

const (
	// compactionStall is how long a pass waits while none of its compactions runs, as when repairs take the whole budget.
	compactionStall = 5 * time.Second
	// quickPlan is how long finding the dead chunks may take and still be done for each status.
	quickPlan = 200 * time.Millisecond
)

// compactor is the leader's part in compaction. Package compaction makes the decisions, and stagers do the work.
type compactor struct {
	tenure      *tenure.Tenure
	disks       *disks.Client
	dispatcher  *dispatch.Dispatcher
	grace       time.Duration
	longestWait time.Duration // how long a pass waits for its compactions at most, so that the next pass is not late

	planTook atomic.Int64 // the duration of the last call of plan
	running  *compactions // those of the last pass; only a pass uses this field

	mu        sync.Mutex
	rewritten []xet.Hash // the bundles that have been compacted, and have yet to be offered for recoding
}

// compactions is the progress of the compactions that one pass found due. They go on after that pass has ended, until
// the next one takes over.
type compactions struct {
	stop context.CancelFunc

	mu        sync.Mutex
	left      int
	compacted int
	freed     int64     // the bytes that the finished ones have taken out
	estimated int64     // what the plan expected of the same ones
	active    time.Time // when one was last seen to run or end
}

// plan finds the dead chunks, by reading every file's record.
func (c *compactor) plan(ctx context.Context) (found compaction.Plan, err error) {
	began := time.Now()
	err = c.tenure.View(func(v *catalog.View) (err error) {
		found, err = compaction.MakePlan(ctx, v, clock.Now(), c.grace)
		return err
	})
	c.planTook.Store(int64(time.Since(began)))
	return found, err
}

// DeadBytes counts the stored bytes that no file uses, if that is quick. Otherwise it returns ofLastPass.
func (c *Cleaner) DeadBytes(ctx context.Context, ofLastPass int64) (int64, error) {
	if c.picture().Bundles > tenure.SnapshotGens || time.Duration(c.compactor.planTook.Load()) > quickPlan {
		return ofLastPass, nil
	}
	found, err := c.compactor.plan(ctx)
	return found.DeadBytes, err
}

// compact is the part of a cleanup pass that retires chunks and compacts what is due. It returns the dead bytes that
// remain.
func (c *compactor) compact(ctx context.Context, r *leaderapi.GCReport) (dead int64, _ error) {
	if err := c.describeOpaqueFiles(ctx); err != nil {
		return 0, err
	}
	found, err := c.plan(ctx)
	if err != nil {
		return 0, err
	}
	for user, epoch := range found.Forget {
		if _, err := remote.Do(ctx, c.tenure.Cluster, storage.NewUserEpoch{User: user, Seen: epoch}); err != nil {
			return 0, err
		}
	}
	run := c.start(found.Due)
	for some := range slices.Chunk(found.Retire, storage.SweepDeletes) {
		if _, err := remote.Do(ctx, c.tenure.Cluster, storage.RetireChunks{Bundles: some}); err != nil {
			return 0, err
		}
	}
	for some := range slices.Chunk(found.Forsaken, storage.SweepDeletes) {
		if _, err := remote.Do(ctx, c.tenure.Cluster, storage.MarkForsaken{Bases: some}); err != nil {
			return 0, err
		}
	}
	if err := c.askForRecoding(ctx, found.Rebase); err != nil {
		return 0, err
	}
	for until := time.Now().Add(c.longestWait); c.makesProgress(run) && time.Now().Before(until); {
		if err := clock.Sleep(ctx, tenure.Tick/4); err != nil {
			return 0, err
		}
	}
	if err := c.recodeRewritten(ctx); err != nil {
		return 0, err
	}
	run.mu.Lock()
	defer run.mu.Unlock()
	r.CompactedBundles, r.CompactedBytes, r.CompactionsLeft = run.compacted, run.freed, len(found.Due)-run.compacted
	return max(found.DeadBytes-run.estimated, 0), nil
}

// askForRecoding has the history of each repository that uses any of the bundles looked at again.
func (c *compactor) askForRecoding(ctx context.Context, bundles []xet.Hash) error {
	var users map[catalog.RepoID]bool
	if err := c.tenure.View(func(v *catalog.View) error {
		users = files.ReposUsing(v, slices.DeleteFunc(slices.Clone(bundles), func(hash xet.Hash) bool { return !storage.BundleByHash(v, hash).MayBePatched() }))
		return nil
	}); err != nil {
		return err
	}
	for repo := range users {
		if _, err := remote.Do(ctx, c.tenure.Cluster, revisions.NoteRecoded{Of: repo}); err != nil {
			return err
		}
	}
	return nil
}

// recodeRewritten offers for recoding what has been compacted so far. Compaction makes a patched bundle plain, and
// recoding passes over a plain one for as long as it has retired chunks.
func (c *compactor) recodeRewritten(ctx context.Context) error {
	c.mu.Lock()
	offered := slices.Clone(c.rewritten)
	c.mu.Unlock()
	if err := c.askForRecoding(ctx, offered); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rewritten = slices.Clone(c.rewritten[len(offered):])
	return nil
}

// start queues compactions, in place of those of the last pass that have not begun. One that fails waits for the next
// pass.
func (c *compactor) start(due []compaction.Due) *compactions {
	if c.running != nil {
		c.running.stop()
	}
	c.dispatcher.Replace(leaderapi.Compact, nil)

	tasks := make([]*dispatch.Task, len(due))
	for i := range due {
		tasks[i] = dispatch.NewCompaction(&due[i])
	}
	ctx, stop := context.WithCancel(c.tenure.Context())
	run := &compactions{stop: stop, left: len(due), active: time.Now()}
	c.running = run
	go c.dispatcher.RunAll(ctx, tasks, 0, func(t *dispatch.Task, r leaderapi.Result) {
		if r.Stored > 0 && !t.Compaction().Mends {
			c.mu.Lock()
			c.rewritten = append(c.rewritten, t.Compaction().Hash)
			c.mu.Unlock()
		}
		run.note(t, r)
	})
	return run
}

// note takes the result of one compaction.
func (run *compactions) note(t *dispatch.Task, r leaderapi.Result) {
	run.mu.Lock()
	defer run.mu.Unlock()
	run.left--
	run.active = time.Now()
	if r.Stored > 0 {
		run.compacted++
	}
	if r.Freed > 0 { // which it is not for a patched bundle
		due := t.Compaction()
		run.freed += r.Freed
		run.estimated += int64(float64(due.Ref.BodyLen) * due.Yield)
	}
}

// makesProgress reports whether some of the compactions are left, and they have not stalled.
func (c *compactor) makesProgress(run *compactions) bool {
	running := c.dispatcher.Load().Running[leaderapi.Compact] > 0
	run.mu.Lock()
	defer run.mu.Unlock()
	if running {
		run.active = time.Now()
	}
	return run.left > 0 && time.Since(run.active) < compactionStall
}
