package upkeep

// This file is the leader's part in compaction. Package compaction makes the decisions.

import (
	"context"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
)

// compactionStall is how long a pass waits while none of its compactions runs, as when repairs take the whole budget.
const compactionStall = 5 * time.Second

// compactor runs the compactions that one pass found due. It outlives the pass, until the next one takes over.
type compactor struct {
	stop context.CancelFunc

	mu               sync.Mutex
	left             int
	compacted        int
	freed, estimated int64 // by those that were compacted
	active           time.Time
}

func (l *leader) surveyChunks(ctx context.Context) (plan compaction.Plan, err error) {
	began := time.Now()
	err = l.View(func(v *catalog.View) (err error) {
		plan, err = compaction.MakePlan(ctx, v, clock.Now(), l.GCGrace)
		return err
	})
	l.surveyTook.Store(int64(time.Since(began)))
	return plan, err
}

// deadBytes counts afresh if that is quick. Otherwise it returns what the last pass left.
func (l *leader) deadBytes(ctx context.Context, ofLastPass int64) (int64, error) {
	if l.picture.Load().bundles > walkGens || time.Duration(l.surveyTook.Load()) > quickCensus {
		return ofLastPass, nil
	}
	plan, err := l.surveyChunks(ctx)
	return plan.DeadBytes, err
}

// compact is the part of a cleanup pass that retires chunks and compacts what is due. It returns the dead bytes that remain.
// The caller holds l.cleaning.
func (l *leader) compact(ctx context.Context, r *leaderapi.GCReport) (dead int64, _ error) {
	if m, err := l.meta(); err != nil || m.Version < catalog.V2 {
		return 0, err
	}
	if err := l.describeOpaqueFiles(ctx); err != nil {
		return 0, err
	}
	plan, err := l.surveyChunks(ctx)
	if err != nil {
		return 0, err
	}
	c := l.startCompactions(plan.Due)
	for some := range slices.Chunk(plan.Retire, storage.SweepDeletes) {
		if _, err := remote.Do(ctx, l.Cluster, storage.RetireChunks{Bundles: some}); err != nil {
			return 0, err
		}
	}
	// The wait is bounded so that the next pass is not late.
	for until := time.Now().Add(l.GCEvery / 2); l.isCompacting(c) && time.Now().Before(until); {
		if err := clock.Sleep(ctx, tick/4); err != nil {
			return 0, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	r.CompactedBundles, r.CompactedBytes, r.CompactionsLeft = c.compacted, c.freed, len(plan.Due)-c.compacted
	return max(plan.DeadBytes-c.estimated, 0), nil
}

// startCompactions replaces the last pass's compactions that have not begun. One that fails waits for the next pass.
func (l *leader) startCompactions(due []compaction.Due) *compactor {
	if l.compactor != nil {
		l.compactor.stop()
	}
	l.mu.Lock()
	l.queue.waiting[leaderapi.Compact] = nil
	l.mu.Unlock()

	tasks := make([]*task, len(due))
	for i := range due {
		d := &due[i]
		// The old generation is read once. Each shard of the new one is written and read back.
		kept := int64(float64(d.Ref.Len()) * (1 - d.Yield))
		tasks[i] = &task{Ticket: leaderapi.Ticket{Kind: leaderapi.Compact, Gen: d.Gen, Memory: max(d.Ref.Len(), leastMemory)},
			traffic: d.Ref.Len() + 2*kept*storage.Shards/storage.ShardsNeeded, due: d}
	}
	ctx, stop := context.WithCancel(l.ctx)
	c := &compactor{stop: stop, left: len(due), active: time.Now()}
	l.compactor = c
	go l.runAll(ctx, tasks, 0, func(t *task, r leaderapi.Result) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.left, c.active = c.left-1, time.Now()
		if r.Stored > 0 {
			c.compacted, c.freed = c.compacted+1, c.freed+r.Freed
			c.estimated += int64(float64(t.due.Ref.BodyLen) * t.due.Yield)
		}
	})
	return c
}

// isCompacting reports whether c has work left, and has not stalled.
func (l *leader) isCompacting(c *compactor) bool {
	l.mu.Lock()
	running := l.queue.running[leaderapi.Compact] > 0
	l.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if running {
		c.active = time.Now()
	}
	return c.left > 0 && time.Since(c.active) < compactionStall
}

// planCompaction returns the job for a compaction, if it could succeed now.
func (p *picture) planCompaction(v *catalog.View, g *storage.Generation, c *storage.Compaction) (leaderapi.Job, bool) {
	ok := c.StillValid(v) && !p.cutOff && health(g, p.reaches).Readable() && p.room(&storage.Generation{}) >= storage.Shards
	return leaderapi.Job{Generation: *g, Compaction: c}, ok
}

// repairsWait reports whether a repair could start but for the limits. No compaction starts then.
func (q *queue) repairsWait(now time.Time) bool {
	ready := func(t *task) bool { return !now.Before(t.notBefore) }
	return slices.ContainsFunc(q.waiting[leaderapi.Repair], ready) || slices.ContainsFunc(q.waiting[topUps], ready)
}
