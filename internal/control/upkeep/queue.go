package upkeep

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/must"
)

const (
	maxWaiting = 1 << 15 // tasks of one kind; the rest are found in the catalog later
	pollHold   = time.Second
	// A stager that has not polled for this long loses its jobs.
	pollLapse = pollHold + 1500*time.Millisecond
	// A repair with this few losses to spare does not yield to pushes and pulls. Half the
	// margin is gone, so whatever took it could take the rest.
	urgentRank = (storage.Shards - storage.ShardsNeeded) / 2
)

// kinds is the number of kinds of job.
const kinds = leaderapi.Compact + 1

// Tasks wait in lanes. Each kind of job has one, and top-ups have another.
const (
	topUps = kinds
	lanes  = kinds + 1
)

// laneOrder is the order in which lanes get a stager's room.
var laneOrder = [lanes]leaderapi.Kind{leaderapi.Copy, topUps, leaderapi.Place, leaderapi.Repair, leaderapi.Recheck, leaderapi.Audit, leaderapi.Compact}

// depth is how thoroughly a task checks its pieces.
type depth uint8

const (
	wholePiece depth = iota // each is read and authenticated
	lastBlock               // only the end of each is
	rebuilt                 // as wholePiece, and the shards are compared with the rebuilt bundle
)

// task is a job that waits or runs.
type task struct {
	leaderapi.Ticket
	rank    int              // the lowest goes first, and then the oldest generation
	traffic int64            // bytes to and from hosts
	holders []catalog.NodeID // stagers with a copy

	topUp bool  // it is a repair that a push needs; see topup.go
	turn  int64 // orders top-ups

	// These three are set only for a check of given pieces. Other jobs are planned afresh when they are handed out.
	check  []storage.Location
	depth  depth
	report func(leaderapi.Result)

	due *compaction.Due // set for a compaction

	notBefore time.Time
	failures  int
	failedOn  []catalog.NodeID // the last few stagers on which it failed
	worker    *worker
	sent      bool
	lives     map[catalog.NodeID]uint32 // the Starts of each node to be checked, when the task was sent
}

func byUrgency(a, b *task) int {
	return cmp.Or(cmp.Compare(a.turn, b.turn), a.rank-b.rank, cmp.Compare(a.Gen, b.Gen))
}

func (t *task) lane() leaderapi.Kind {
	if t.topUp {
		return topUps
	}
	return t.Kind
}

type taskKey struct {
	kind leaderapi.Kind
	gen  uint64
}

// worker is a stager that polls.
type worker struct {
	id       catalog.NodeID
	memory   int64
	tasks    map[uint64]*task
	used     [lanes]int64
	lapses   time.Time
	hungUp   bool
	cutOff   bool
	cutOffAt time.Time // when it last said that it was cut off
	failedAt time.Time
	wake     chan struct{} // wakes its latest poll
}

// limits bounds the jobs that run at once, and the rate of those that can wait.
type limits struct {
	memory [kinds]int64 // over all stagers
	rate   int64        // bytes a second
	suits  func(catalog.NodeID, leaderapi.Kind) bool
}

// queue decides which stager runs which job, and when.
type queue struct {
	waiting    [lanes][]*task
	unsorted   [lanes]bool
	unique     map[taskKey]*task // every waiting or running task, except audits, compactions, and repairs that a top-up has overtaken
	running    [lanes]int
	used       [lanes]int64
	workers    map[catalog.NodeID]*worker
	someReach  bool // a stager has been reaching the hosts for a while
	maxBackoff time.Duration
	budget

	turn     int64                        // of the top-up that started last
	nextTurn map[catalog.UserID]int64     // of each user's next top-up
	pushed   *lru.Cache[uint64, struct{}] // generations that recent pushes built on; it has its own lock

	writes recentWrites // shards that are due a spot check later
}

func newQueue(maxBackoff time.Duration) *queue {
	return &queue{unique: map[taskKey]*task{}, workers: map[catalog.NodeID]*worker{}, maxBackoff: maxBackoff,
		nextTurn: map[catalog.UserID]int64{}, pushed: must.Get(lru.New[uint64, struct{}](maxPushed))}
}

// offer adds a task if there is room, or updates the one of the same kind and generation.
// It reports whether the queue has the task now.
func (q *queue) offer(t *task) bool {
	early := q.isEarly(t)
	if early {
		t.rank = min(t.rank, urgentRank+1)
	}
	if old := q.unique[taskKey{t.Kind, t.Gen}]; old != nil {
		if old.worker == nil && !old.topUp {
			q.unsorted[t.Kind] = q.unsorted[t.Kind] || old.rank != t.rank
			old.rank, old.traffic, old.Memory, old.holders = t.rank, t.traffic, t.Memory, t.holders
			for _, at := range t.check {
				if !slices.Contains(old.check, at) {
					old.check = append(old.check, at)
				}
			}
		}
		return true
	}
	if len(q.waiting[t.Kind]) >= maxWaiting && !early {
		return false
	}
	q.wait(t)
	return true
}

// isEarly reports whether a task repairs a bundle that the next push is likely to need. Only urgent repairs go before it.
func (q *queue) isEarly(t *task) bool { return t.Kind == leaderapi.Repair && q.pushed.Contains(t.Gen) }

// replace makes these the waiting tasks of their kind, so that urgent ones displace the rest.
func (q *queue) replace(kind leaderapi.Kind, tasks []*task) {
	keep := make(map[uint64]bool, len(tasks))
	for _, t := range tasks {
		keep[t.Gen] = true
	}
	q.waiting[kind] = slices.DeleteFunc(q.waiting[kind], func(t *task) bool {
		drop := !keep[t.Gen] && !q.isEarly(t)
		if drop {
			delete(q.unique, taskKey{kind, t.Gen})
		}
		return drop
	})
	for _, t := range tasks {
		q.offer(t)
	}
}

func (q *queue) wait(t *task) {
	if t.Kind < leaderapi.Audit {
		q.unique[taskKey{t.Kind, t.Gen}] = t
	}
	q.waiting[t.lane()], q.unsorted[t.lane()] = append(q.waiting[t.lane()], t), true
}

func (q *queue) start(t *task, w *worker) {
	t.worker, w.tasks[t.ID] = w, t
	w.used[t.lane()] += t.Memory
	q.used[t.lane()] += t.Memory
	q.running[t.lane()]++
	q.turn = max(q.turn, t.turn)
}

// end takes a task from its stager and forgets it. It reports false if that has happened already.
func (q *queue) end(t *task, id uint64) bool {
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

// retry queues next, which is the work that remains after the stager has run last. While there is no progress,
// each try waits longer.
func (q *queue) retry(last, next *task, by catalog.NodeID, progress bool, now time.Time) {
	if !progress {
		next.failures, next.failedOn = last.failures+1, append(last.failedOn[max(len(last.failedOn)-7, 0):], by)
		longest := q.maxBackoff
		if next.Kind <= leaderapi.Place {
			longest = 2 * time.Second
		}
		next.notBefore = now.Add(clock.Doubling(tick, longest)(next.failures))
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
		w = &worker{id: p.Stager, tasks: map[uint64]*task{}}
		q.workers[w.id] = w
		for _, ticket := range p.Running {
			q.adopt(ticket, w)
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
	for id, t := range w.tasks {
		if t.sent && !running[id] { // the answer was lost, or the stager restarted
			q.end(t, id)
			q.wait(t)
		}
	}
	w.signal()
	w.wake = make(chan struct{}, 1)
	return w
}

// adopt takes over a job that an earlier leader handed out.
func (q *queue) adopt(ticket leaderapi.Ticket, w *worker) {
	key := taskKey{ticket.Kind, ticket.Gen}
	old := q.unique[key]
	if !ticket.Kind.Writes() || old != nil && old.worker != nil {
		return
	}
	if old != nil {
		q.waiting[old.lane()] = slices.DeleteFunc(q.waiting[old.lane()], func(t *task) bool { return t == old })
	}
	q.unique[key] = &task{Ticket: ticket, sent: true}
	q.start(q.unique[key], w)
}

func (w *worker) signal() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// reclaim takes jobs from stagers that are silent, or that cannot reach the hosts while another can. It leaves
// jobs that are only late, since running those twice would double the load on hosts that are merely slow.
func (q *queue) reclaim(now time.Time) {
	q.someReach = false
	for _, w := range q.workers {
		q.someReach = q.someReach || now.Sub(w.cutOffAt) > pollLapse && !now.After(w.lapses)
	}
	for id, w := range q.workers {
		lapsed := now.After(w.lapses)
		for _, t := range w.tasks {
			if lapsed || q.stranded(w, t) {
				q.end(t, t.ID)
				q.wait(t)
			}
		}
		if lapsed {
			delete(q.workers, id)
		}
	}
}

func (q *queue) stranded(w *worker, t *task) bool {
	return w.cutOff && q.someReach && t.Kind != leaderapi.Copy
}

// assign gives out all the jobs that the limits allow.
func (q *queue) assign(lim limits, now time.Time) {
	q.reclaim(now)
	q.earn(lim.rate, now)
	for _, lane := range laneOrder {
		if q.unsorted[lane] {
			q.unsorted[lane] = false
			slices.SortFunc(q.waiting[lane], byUrgency)
		}
		if q.assignLane(lane, lim, now) {
			q.waiting[lane] = slices.DeleteFunc(q.waiting[lane], func(t *task) bool { return t.worker != nil })
		}
	}
}

func (q *queue) assignLane(lane leaderapi.Kind, lim limits, now time.Time) (started bool) {
	kind := lane
	if lane == topUps {
		kind = leaderapi.Place // top-ups may take as much as placement, and spend no credit either
	}
	if lane == leaderapi.Compact && q.repairsWait(now) {
		return false
	}
	for _, t := range q.waiting[lane] {
		if now.Before(t.notBefore) {
			continue
		}
		if q.running[lane] > 0 && q.used[lane]+t.Memory > lim.memory[kind] || !q.allows(kind) {
			break
		}
		w := q.choose(t, lim, now)
		if w == nil && kind == leaderapi.Copy {
			continue // a stager may still suit the next copy
		} else if w == nil {
			break
		}
		q.spend(kind, t.traffic)
		t.ID, started = rand.Uint64(), true
		q.start(t, w)
		w.signal()
	}
	return started
}

// choose picks the least loaded stager with room, favouring one that has the
// bundle on its own disk and has not just failed.
func (q *queue) choose(t *task, lim limits, now time.Time) (best *worker) {
	var least float64
	for _, w := range q.workers {
		var used int64
		for _, n := range w.used {
			used += n
		}
		holds := slices.Contains(t.holders, w.id)
		// No lane may take a whole stager, or stalled hosts would hold up every other.
		full := used+t.Memory > w.memory || w.used[t.lane()] > 0 && w.used[t.lane()]+t.Memory > w.memory*3/4
		if w.hungUp || q.stranded(w, t) || !lim.suits(w.id, t.Kind) || used > 0 && full || t.Kind == leaderapi.Copy && holds {
			continue
		}
		cost := float64(used) / float64(w.memory)
		if !holds {
			cost++
		}
		for i, id := range t.failedOn {
			if id == w.id {
				cost += float64(4 * (i + 1))
			}
		}
		if now.Sub(w.failedAt) < 10*time.Second {
			cost += 2
		}
		if best == nil || cost < least {
			best, least = w, cost
		}
	}
	return best
}

// urgent reports whether a bundle that is close to loss waits for repair.
func (q *queue) urgent() bool {
	return len(q.waiting[leaderapi.Repair]) > 0 && q.waiting[leaderapi.Repair][0].rank <= urgentRank
}
