// Package dispatch hands jobs to the stagers that poll for them. It decides which job runs where and when: the most
// urgent first, within each stager's memory, and within a budget of bandwidth for the jobs that can wait.
//
// It does not look for work. Packages repair, verify and cleanup offer it tasks, and package plan turns a task into a
// job at the moment when a stager takes it. Running a job twice, or late, is harmless, so the queue is kept only in
// memory.
package dispatch

import (
	"context"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
)

// gatherPollsFor is how long a new leader hands out nothing, so that it first hears which jobs are running already.
const gatherPollsFor = 2 * tenure.Tick

// Recorder takes what jobs have found out about pieces.
type Recorder interface {
	// RecordFindings puts a result into the catalog. starts has each checked node's Starts as of the job's beginning.
	RecordFindings(ctx context.Context, r leaderapi.Result, starts map[catalog.NodeID]uint32) error
	// RecordRefusals judges the pieces that jobs, begun at the given time, could not read. It returns the pieces that it has
	// marked, and whether any of the others is still in doubt.
	RecordRefusals(ctx context.Context, silent []storage.Location, began time.Time, by Evidence) (marked []storage.Location, open bool, err error)
	// NoteChange says that pieces may have changed in a way that the last census does not know.
	NoteChange()
}

// Config is what a Dispatcher needs.
type Config struct {
	Picture  func() *fleet.Picture
	Recorder Recorder
	// Bandwidth caps the jobs that can wait, in bytes a second. If it is zero, the cap follows the number of hosts.
	Bandwidth int64
	// MaxBackoff is the longest pause before a failed repair or check is tried again.
	MaxBackoff time.Duration
}

// Dispatcher queues tasks, and hands them to the stagers that poll. It is safe for concurrent use.
type Dispatcher struct {
	tenure    *tenure.Tenure
	picture   func() *fleet.Picture
	recorder  Recorder
	bandwidth int64

	movements movements

	mu      sync.Mutex
	queue   *queue
	rebuilt int64 // shards that repairs have written
}

// New returns a Dispatcher with an empty queue.
func New(t *tenure.Tenure, cfg Config) *Dispatcher {
	return &Dispatcher{tenure: t, picture: cfg.Picture, recorder: cfg.Recorder, bandwidth: cfg.Bandwidth, queue: newQueue(cfg.MaxBackoff),
		movements: movements{last: map[uint64]time.Time{}}}
}

// Assign gives stagers all the tasks that the limits allow. Offers, polls and results call it. It must also be called
// regularly, because the budget grows and pauses end as time goes by.
func (d *Dispatcher) Assign() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); now.Sub(d.tenure.Began) > gatherPollsFor {
		d.queue.assign(d.limits(now), now)
	}
}

// Offer queues the tasks for which there is room. A task that is queued already is updated instead.
func (d *Dispatcher) Offer(tasks ...*Task) {
	d.mu.Lock()
	for _, t := range tasks {
		d.queue.offer(t)
	}
	d.mu.Unlock()
	d.Assign()
}

// Replace makes these the waiting tasks of their kind, except that waiting repairs of recently pushed bundles stay too, as do
// the tasks for which RunAll still waits. It does not touch the tasks that are running, and starts none.
func (d *Dispatcher) Replace(kind leaderapi.Kind, tasks []*Task) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue.replace(kind, tasks)
}

// RunsAtOnce is the most tasks that one call of RunAll has in the queue.
const RunsAtOnce = 64

// RunAll runs audits or compactions in order, all with the given rank, and calls each with their results, one at a
// time. A task that turns out to have nothing to do gets an empty result. It returns early if ctx ends.
func (d *Dispatcher) RunAll(ctx context.Context, tasks []*Task, rank int, each func(*Task, leaderapi.Result)) {
	type outcome struct {
		t *Task
		r leaderapi.Result
	}
	done := make(chan outcome, RunsAtOnce)
	for running := 0; len(tasks) > 0 || running > 0; {
		if len(tasks) > 0 && running < RunsAtOnce {
			t := tasks[0]
			t.Rank, t.report = rank, func(r leaderapi.Result) { done <- outcome{t, r} }
			t.isAwaited = func() bool { return ctx.Err() == nil }
			tasks, running = tasks[1:], running+1
			d.Offer(t)
			continue
		}
		select {
		case o := <-done:
			running--
			each(o.t, o.r)
		case <-ctx.Done():
			return
		}
	}
}

// Load is what a Dispatcher is doing.
type Load struct {
	Running        [kinds]int // by kind of job; a top-up counts as a repair
	ShardsRebuilt  int64      // by repairs, during this tenure
	BytesPerSecond int64      // the most that the jobs which can wait may use at present
}

// Load returns the load at this moment.
func (d *Dispatcher) Load() Load {
	d.mu.Lock()
	defer d.mu.Unlock()
	load := Load{ShardsRebuilt: d.rebuilt, BytesPerSecond: d.limits(time.Now()).rate}
	copy(load.Running[:], d.queue.running[:])
	load.Running[leaderapi.Repair] += d.queue.running[topUps]
	return load
}
