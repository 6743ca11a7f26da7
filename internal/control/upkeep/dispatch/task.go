package dispatch

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/plan"
	"granary/internal/stager/kept"
)

// leastMemory is charged even to a tiny job, which still keeps 30 connections open.
const leastMemory = 8 << 20

// Depth is how thoroughly a check reads its pieces.
type Depth uint8

// The depths of a check.
const (
	WholePiece Depth = iota // each piece is read and authenticated
	LastBlock               // only the end of each piece is
	Rebuilt                 // as WholePiece, and the shards are also compared with the rebuilt bundle
)

// Task is a job that waits or runs. It names only a generation and a kind of work, because the job is planned
// again from the catalog when a stager takes it. From the time it is offered until its result is reported, it belongs to the
// Dispatcher.
type Task struct {
	leaderapi.Ticket
	Rank    int              // the lowest goes first, and then the oldest generation
	carrier bool             // it repairs a carrier, which goes first among those of its rank
	size    int64            // of the generation
	traffic int64            // bytes to and from hosts
	sources []catalog.NodeID // stagers that have the bundle's bytes on their own disks
	// keeper finds the source that will keep its copy, if the task is a placement. It takes a pass over the roster.
	keeper func() catalog.NodeID

	topUp bool  // it is a repair that a push is waiting for
	turn  int64 // orders the top-ups

	check   []storage.Location // for a check of given pieces, those pieces
	depth   Depth
	hearing *hearing         // set while a check that has left pieces unread goes from stager to stager
	due     *compaction.Due  // for a compaction, what to drop
	plans   *leaderapi.Plans // for patching
	runs    int              // how often patching has been handed out

	report    func(leaderapi.Result) // called with the Dispatcher locked, so it must not block
	isAwaited func() bool            // set by RunAll, and true until that gives up

	notBefore time.Time
	passedAt  time.Time // when it first let a stager with room go by, to wait for one of its sources
	failures  int
	overruns  int              // how often it has been overdue
	failedOn  []catalog.NodeID // the last few stagers on which it failed
	worker    *worker          // nil while it waits
	sent      bool             // the worker has been told of it
	sentAt    time.Time
	// starts has the Starts of each node that the job checks, as of when the job was sent.
	starts map[catalog.NodeID]uint32
}

// NewTask turns a planned job into a task. It works out what the job will cost, and how urgent it is.
func NewTask(p *fleet.Picture, job leaderapi.Job) *Task {
	g := &job.Generation
	t := &Task{Ticket: job.Ticket, size: g.Ref.Len(), sources: plan.Sources(p, job)}
	if job.Kind == leaderapi.Place && len(g.Copies) > 0 {
		gen, roster := g.Ref.Gen, p.Roster
		t.keeper = sync.OnceValue(func() catalog.NodeID {
			keeper, _ := kept.Keeper(roster, gen)
			return keeper.ID
		})
	}
	shard := g.Ref.Len() / storage.ShardsNeeded
	t.traffic = shard * int64(len(job.Write)+2*len(job.Move)+len(job.Check))
	if len(job.Write)+len(job.Move) > 0 || job.Rebuild || job.Kind == leaderapi.Copy || len(g.Copies) > 0 {
		t.Memory = g.Ref.Len()
	}
	if len(job.Write) > 0 || job.Rebuild && !leaderapi.HasData(job.Check) {
		t.traffic += g.Ref.Len()
	}
	// A check needs little memory, but is charged for some, so that checks cannot crowd the hosts.
	t.Memory = max(t.Memory, t.traffic/4, leastMemory)
	// The rank is how many more losses the bundle can take.
	switch near := fleet.Count(g, p.Reaches); job.Kind {
	case leaderapi.Copy, leaderapi.Place:
		t.Rank = near.Copies - 1
		if len(g.Copies) == 0 {
			// The bundle has held shards and no staged copy. If each shard that the hosts lack is held on three stagers,
			// it ranks like a bundle with all its copies. Each shard that is not makes it one step more urgent.
			lacking := storage.Shards - near.Shards - near.SafelyHeld
			t.Rank = storage.Copies - 1 - lacking
		}
	case leaderapi.Repair:
		t.Rank = near.Shards - storage.ShardsNeeded
	}
	return t
}

// carrierLead is by how many shards a carrier's repair is put ahead. See journal/failure-domains.md.
const carrierLead = 3

// CarrierRank is the rank of a carrier's repair, if a plain bundle's would have the given one. Losing a base loses every version
// that leans on it, so it goes before bundles that are about as weak. It never passes a weaker one whose repair is urgent.
func CarrierRank(rank int) int { return max(rank-carrierLead, min(rank, urgentRank+1)) }

// NewTaskIn is NewTask, but also looks up whether a repair is a carrier's.
func NewTaskIn(v *catalog.View, p *fleet.Picture, job leaderapi.Job) *Task {
	t := NewTask(p, job)
	if job.Kind == leaderapi.Repair && storage.IsCarrier(v, job.Gen) {
		t.Rank, t.carrier = CarrierRank(t.Rank), true
	}
	return t
}

// NewCheck returns a task that reads the given pieces of g. Its kind is Recheck or Audit.
func NewCheck(p *fleet.Picture, g *storage.Generation, kind leaderapi.Kind, pieces []storage.Location, depth Depth) *Task {
	job := leaderapi.Job{Ticket: leaderapi.Ticket{Kind: kind, Gen: g.Ref.Gen}, Generation: *g, Rebuild: depth == Rebuilt}
	if depth != LastBlock { // a read of one block is too small to count against the budget
		job.Check = pieces
	}
	t := NewTask(p, job)
	t.check, t.depth = pieces, depth
	return t
}

// NewCompaction returns a task that stores a bundle anew without its dead chunks.
func NewCompaction(due *compaction.Due) *Task {
	// The old generation is read once. Each shard of the new one is written and read back.
	live := int64(float64(due.Ref.Len()) * (1 - due.Yield))
	return &Task{Ticket: leaderapi.Ticket{Kind: leaderapi.Compact, Gen: due.Gen, Memory: max(due.Ref.Len(), leastMemory)},
		traffic: due.Ref.Len() + 2*live*storage.Shards/storage.ShardsNeeded, due: due}
}

// Compaction returns what was given to NewCompaction.
func (t *Task) Compaction() *compaction.Due { return t.due }

// Prefer notes that a stager is likely to have the bundle on its own disk, which makes it the first choice.
func (t *Task) Prefer(stager catalog.NodeID) { t.sources = append(t.sources, stager) }

// Avoid notes that a stager has failed at the task, which makes it the last choice.
func (t *Task) Avoid(stager catalog.NodeID) { t.failedOn = append(t.failedOn, stager) }

// ByUrgency orders tasks of one kind as they are handed out.
func ByUrgency(a, b *Task) int {
	return cmp.Or(cmp.Compare(a.turn, b.turn), a.Rank-b.Rank, a.class()-b.class(), cmp.Compare(a.Gen, b.Gen))
}

// class orders the tasks of one rank. The placements of small bundles, such as packs, pass a backlog of large ones. They would
// otherwise use up the little room that those leave them in staging.
func (t *Task) class() int {
	switch {
	case t.carrier:
		return -1
	case t.Kind == leaderapi.Place && t.size > leaderapi.LongestSmallBundle:
		return 1
	}
	return 0
}

// overdue reports whether the task has run for twice as long as a stager spends on the network for it. A check or a
// compaction reads in several rounds, and gets more. The time doubles at each overrun, so that any job can finish.
func (t *Task) overdue(now time.Time) bool {
	limit := 2 * leaderapi.Patience(t.Memory) << min(t.overruns, 6)
	if !t.Kind.Writes() {
		limit *= 4
	}
	return t.sent && now.Sub(t.sentAt) > limit
}

// end gives the task back to whoever offered it, with its result.
func (t *Task) end(r leaderapi.Result) {
	t.hearing = nil
	if t.report != nil {
		t.report(r)
	}
}

func (t *Task) lane() leaderapi.Kind {
	if t.topUp {
		return topUps
	}
	return t.Kind
}

// job plans the task from the catalog as it is now. It reports false if there is nothing left to do.
func (t *Task) job(v *catalog.View, p *fleet.Picture) (job leaderapi.Job, ok bool) {
	if t.plans != nil {
		return t.patchingJob(v)
	}
	g, plain := storage.GenerationByID(v, t.Gen)
	if !plain && (t.due != nil || t.depth == Rebuilt) {
		g = storage.PatchedByID(v, t.Gen)
	}
	switch {
	case t.isNeedless(v):
	case t.topUp:
		job, ok = plan.TopUp(p, &g)
	case t.due != nil:
		job, ok = plan.Compaction(p, v, &g, &t.due.Compaction)
	case g.Patch != nil:
		job.Generation, ok = g, true
	default:
		job, ok = plan.Job(p, &g, t.Kind)
	}
	for at := range g.Pieces() {
		if slices.Contains(t.check, at) && !slices.Contains(job.Check, at) {
			job.Check, ok = append(job.Check, at), true
		}
	}
	if t.hearing != nil {
		job.Check = slices.DeleteFunc(job.Check, t.hearing.settled)
		ok = len(job.Check) > 0
	}
	// Copying from a draining host may be what failed, so every other try codes those shards anew.
	if t.failures%2 == 1 && t.Kind != leaderapi.Copy {
		job.Write, job.Move = append(job.Write, job.Move...), nil
	}
	job.Ticket = t.Ticket
	job.Rebuild = t.depth == Rebuilt || t.Kind == leaderapi.Recheck
	job.Spot = t.depth == LastBlock
	return job, ok
}

// isNeedless reports whether the task would place plain bytes that a patch has replaced, and that are about to go.
func (t *Task) isNeedless(v *catalog.View) bool {
	return t.Kind == leaderapi.Place && storage.AwaitsNote(v, t.Gen)
}
