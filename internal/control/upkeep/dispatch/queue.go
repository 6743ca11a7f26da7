package dispatch

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/must"
)

const (
	// MaxWaiting is the most tasks of one kind that wait. The rest are found in the catalog again later.
	MaxWaiting = 1 << 15
	// A stager that has not polled for pollLapse loses its jobs.
	pollLapse = leaderapi.PollWait + 1500*time.Millisecond
	// A repair whose bundle can take only urgentRank more losses does not yield to pushes and pulls. Half the
	// margin is gone, so whatever took it could take the rest.
	urgentRank = (storage.Shards - storage.ShardsNeeded) / 2
)

// kinds is the number of kinds of job.
const kinds = leaderapi.Recode + 1

// Tasks wait in lanes. Each kind of job has one, and top-ups have another.
const (
	topUps = kinds
	lanes  = kinds + 1
)

// laneOrder is the order in which lanes get a stager's room.
var laneOrder = [lanes]leaderapi.Kind{leaderapi.Copy, topUps, leaderapi.Place, leaderapi.Repair,
	leaderapi.Recheck, leaderapi.Audit, leaderapi.Compact, leaderapi.Recode}

type taskKey struct {
	kind leaderapi.Kind
	gen  uint64
}

// worker is a stager that polls.
type worker struct {
	id       catalog.NodeID
	memory   int64            // how much it has for jobs
	tasks    map[uint64]*Task // those that it runs, by the ticket's ID
	used     [lanes]int64     // the memory of those tasks
	stuck    map[uint64]int64 // the memory of the jobs that were taken from it as overdue and that it still runs, by ID
	lapses   time.Time        // when it loses its jobs, unless it polls again
	hungUp   bool             // it closed the connection of its latest poll
	cutOff   bool             // its latest poll said that no host answers it
	cutOffAt time.Time        // when it last said that
	failedAt time.Time        // when it last failed a job that writes
	wake     chan struct{}    // wakes its latest poll
}

// queue decides which stager runs which job, and when. It does no I/O, reads no clock, and is not safe for concurrent
// use.
type queue struct {
	waiting  [lanes][]*Task
	unsorted [lanes]bool
	// unique has every task that waits or runs, so that none is queued twice. It leaves out audits, compactions, and
	// running repairs that a top-up has overtaken.
	unique     map[taskKey]*Task
	running    [lanes]int
	used       [lanes]int64 // the memory of the running tasks
	workers    map[catalog.NodeID]*worker
	someReach  bool // some stager has been reaching the hosts for a while
	maxBackoff time.Duration
	hints      hints
	budget

	turn     int64                        // the turn of the top-up that started last
	nextTurn map[catalog.UserID]int64     // the turn that each user's next top-up gets
	pushed   *lru.Cache[uint64, struct{}] // generations that recent pushes built on; it has its own lock
}

func newQueue(maxBackoff time.Duration) *queue {
	return &queue{unique: map[taskKey]*Task{}, workers: map[catalog.NodeID]*worker{}, maxBackoff: maxBackoff,
		hints: hints{byGen: map[uint64]Hint{}}, nextTurn: map[catalog.UserID]int64{}, pushed: must.Get(lru.New[uint64, struct{}](maxPushed))}
}

// offer adds a task if there is room, or updates the one of the same kind and generation.
// It reports whether the queue has the task now.
func (q *queue) offer(t *Task) bool {
	q.applyHint(t)
	early := q.isEarly(t)
	if early {
		t.Rank = min(t.Rank, urgentRank+1)
	}
	if old := q.unique[taskKey{t.Kind, t.Gen}]; old != nil {
		if old.worker == nil && !old.topUp {
			q.unsorted[t.Kind] = q.unsorted[t.Kind] || old.Rank != t.Rank || old.carrier != t.carrier
			old.Rank, old.carrier, old.traffic, old.Memory, old.sources = t.Rank, t.carrier, t.traffic, t.Memory, t.sources
			for _, at := range t.check {
				if !slices.Contains(old.check, at) {
					old.check = append(old.check, at)
				}
			}
		}
		return true
	}
	if len(q.waiting[t.Kind]) >= MaxWaiting && !early {
		return false
	}
	q.wait(t)
	return true
}

// isEarly reports whether a task repairs a bundle that the next push is likely to need. Only urgent repairs go before it.
func (q *queue) isEarly(t *Task) bool { return t.Kind == leaderapi.Repair && q.pushed.Contains(t.Gen) }

// replace makes these the waiting tasks of their kind, so that urgent ones displace the rest. Repairs of recently
// pushed bundles stay, and so do tasks whose results are awaited.
func (q *queue) replace(kind leaderapi.Kind, tasks []*Task) {
	keep := make(map[uint64]bool, len(tasks))
	for _, t := range tasks {
		keep[t.Gen] = true
	}
	q.waiting[kind] = slices.DeleteFunc(q.waiting[kind], func(t *Task) bool {
		drop := !keep[t.Gen] && !q.isEarly(t) && (t.isAwaited == nil || !t.isAwaited())
		if drop {
			delete(q.unique, taskKey{kind, t.Gen})
		}
		return drop
	})
	for _, t := range tasks {
		q.offer(t)
	}
}

// wait puts a task in its lane, whether or not the lane is full.
func (q *queue) wait(t *Task) {
	if t.Kind < leaderapi.Audit {
		q.unique[taskKey{t.Kind, t.Gen}] = t
	}
	q.waiting[t.lane()], q.unsorted[t.lane()] = append(q.waiting[t.lane()], t), true
}

// start gives a task to a stager. The caller takes it out of its lane.
func (q *queue) start(t *Task, w *worker) {
	t.worker, w.tasks[t.ID] = w, t
	w.used[t.lane()] += t.Memory
	q.used[t.lane()] += t.Memory
	q.running[t.lane()]++
	q.turn = max(q.turn, t.turn)
}

// end takes a task from its stager and forgets it. It reports false if the run with this id has ended already.
func (q *queue) end(t *Task, id uint64) bool {
	w := t.worker
	if w == nil || t.ID != id {
		return false
	}
	delete(w.tasks, t.ID)
	if key := (taskKey{t.Kind, t.Gen}); q.unique[key] == t {
		delete(q.unique, key)
	}
	w.used[t.lane()] -= t.Memory
	q.used[t.lane()] -= t.Memory
	q.running[t.lane()]--
	t.worker, t.sent = nil, false
	return true
}

// retry queues next, which is the work that remains after the stager by has run last. While there is no progress, each
// try waits longer.
func (q *queue) retry(last, next *Task, by catalog.NodeID, progress bool, now time.Time) {
	if !progress {
		next.failures, next.failedOn = last.failures+1, append(last.failedOn[max(len(last.failedOn)-7, 0):], by)
		longest := q.maxBackoff
		if next.Kind <= leaderapi.Place {
			longest = 2 * time.Second
		}
		next.notBefore = now.Add(clock.Doubling(tenure.Tick, longest)(next.failures))
		if w := q.workers[by]; w != nil && next.Kind.Writes() {
			w.failedAt = now
		}
	}
	q.offer(next)
}

// arrive notes a poll, and settles any difference over which jobs the stager has.
func (q *queue) arrive(p leaderapi.Poll, now time.Time) *worker {
	w := q.workers[p.Stager]
	if w == nil {
		w = &worker{id: p.Stager, tasks: map[uint64]*Task{}, stuck: map[uint64]int64{}}
		q.workers[w.id] = w
		for _, ticket := range p.Running {
			q.adopt(ticket, w, now)
		}
	}
	w.memory, w.lapses, w.hungUp = p.Memory, now.Add(pollLapse), false
	w.cutOff = p.CutOff
	if w.cutOff {
		w.cutOffAt = now
	}
	running := make(map[uint64]bool, len(p.Running))
	for _, ticket := range p.Running {
		running[ticket.ID] = true
	}
	maps.DeleteFunc(w.stuck, func(id uint64, _ int64) bool { return !running[id] })
	for id, t := range w.tasks {
		if t.sent && !running[id] { // the answer with this job was lost, its result was lost, or the stager restarted
			q.end(t, id)
			q.wait(t)
		}
	}
	w.signal()
	w.wake = make(chan struct{}, 1)
	return w
}

// adopt takes over a job that an earlier leader handed out.
func (q *queue) adopt(ticket leaderapi.Ticket, w *worker, now time.Time) {
	key := taskKey{ticket.Kind, ticket.Gen}
	old := q.unique[key]
	if !ticket.Kind.Writes() || old != nil && old.worker != nil {
		return
	}
	if old != nil {
		q.waiting[old.lane()] = slices.DeleteFunc(q.waiting[old.lane()], func(t *Task) bool { return t == old })
	}
	q.unique[key] = &Task{Ticket: ticket, sent: true, sentAt: now}
	q.start(q.unique[key], w)
}

func (w *worker) signal() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// reclaim takes jobs from stagers that are silent, whose disks have failed, or that cannot reach the hosts while
// another can. It also takes jobs that are overdue, which only a hanging disk explains. It leaves
// jobs that are only late, since running those twice would double the load on hosts that are merely slow.
func (q *queue) reclaim(lim limits, now time.Time) {
	q.someReach = false
	for _, w := range q.workers {
		q.someReach = q.someReach || now.Sub(w.cutOffAt) > pollLapse && !now.After(w.lapses)
	}
	for id, w := range q.workers {
		lapsed := now.After(w.lapses)
		for _, t := range w.tasks {
			overdue := t.overdue(now)
			if overdue {
				t.overruns++
				t.Avoid(id)
				w.stuck[t.ID] = t.Memory
			}
			if lapsed || overdue || lim.failed(id, t.Kind) || q.stranded(w, t) {
				q.end(t, t.ID)
				q.wait(t)
			}
		}
		if lapsed {
			delete(q.workers, id)
		}
	}
}

// stranded reports whether a task needs the hosts, and w cannot reach them although another stager can.
func (q *queue) stranded(w *worker, t *Task) bool {
	return w.cutOff && q.someReach && t.Kind != leaderapi.Copy
}

// assign gives out all the jobs that the limits allow.
func (q *queue) assign(lim limits, now time.Time) {
	q.reclaim(lim, now)
	q.earn(lim.rate, now)
	for _, lane := range laneOrder {
		if q.unsorted[lane] {
			q.unsorted[lane] = false
			slices.SortFunc(q.waiting[lane], ByUrgency)
		}
		if q.assignLane(lane, lim, now) {
			q.waiting[lane] = slices.DeleteFunc(q.waiting[lane], func(t *Task) bool { return t.worker != nil })
		}
	}
}

// assignLane starts the tasks of one lane in order, until a limit is reached. It reports whether it started any.
func (q *queue) assignLane(lane leaderapi.Kind, lim limits, now time.Time) (started bool) {
	kind := lane
	if lane == topUps {
		kind = leaderapi.Place // top-ups have the limits of placement, and so spend no credit
	}
	if (lane == leaderapi.Compact || lane == leaderapi.Recode) && q.repairsWait(now) {
		return false
	}
	passed := 0 // the tasks that wait for a stager which has their bytes
	for _, t := range q.waiting[lane] {
		if now.Before(t.notBefore) || q.awaitsTurn(t, now) {
			continue
		}
		if q.running[lane] > 0 && q.used[lane]+t.Memory > lim.memory[kind] || !q.allows(kind) {
			break
		}
		w := q.choose(t, lim, now)
		if w == nil && kind == leaderapi.Copy {
			continue // which stagers can take a copy depends on the bundle, so try the next one
		} else if w == nil {
			break
		}
		if passed < lookAhead && q.waitsForSource(t, w, lim, now) {
			passed, t.passedAt = passed+1, cmp.Or(t.passedAt, now)
			continue
		}
		q.spend(kind, t.traffic)
		t.ID, started = rand.Uint64(), true
		q.start(t, w)
		w.signal()
	}
	return started
}

// urgent reports whether a bundle that is close to loss waits for repair.
func (q *queue) urgent() bool {
	return len(q.waiting[leaderapi.Repair]) > 0 && q.waiting[leaderapi.Repair][0].Rank <= urgentRank
}

// repairsWait reports whether a repair could start but for the limits. No compaction or recoding starts then.
func (q *queue) repairsWait(now time.Time) bool {
	ready := func(t *Task) bool { return !now.Before(t.notBefore) }
	return slices.ContainsFunc(q.waiting[leaderapi.Repair], ready) || slices.ContainsFunc(q.waiting[topUps], ready)
}
