package dispatch

import (
	"slices"
	"time"

	"granary/internal/control/leaderapi"
	"granary/internal/hedge"
)

const (
	// lookAhead is how many tasks of a lane may wait for a stager that has their bytes while another stager has room.
	// Beyond that, such as when stagers are added to a backlog, help is worth the traffic.
	lookAhead = 256
	// longestWait is how long a task may wait for such a stager. That one may be slow or stuck although it polls, or
	// smaller tasks may take all the room that it frees.
	longestWait = 5 * time.Second
	// topUpMemory stops a stager's top-ups at two full bundles. They take its disk, its cores and its link in both
	// directions, which uploads need too. Two keep it busy, and more would only get a larger share of all three.
	topUpMemory = fullBundle * 3 / 2
	// failureMemory is how long a stager that has failed a job comes after the others.
	failureMemory = 10 * time.Second
)

// choose picks the least loaded stager with room, favouring one that has the
// bundle on its own disk and has not just failed.
func (q *queue) choose(t *Task, lim limits, now time.Time) (best *worker) {
	var least float64
	for _, w := range q.workers {
		var used int64
		for _, n := range w.used {
			used += n
		}
		for _, n := range w.stuck {
			used += n
		}
		isSource := slices.Contains(t.sources, w.id)
		// No lane may take all of a stager, or jobs that wait for stalled hosts would block the other lanes.
		full := used+t.Memory > w.memory || w.used[t.lane()] > 0 && w.used[t.lane()]+t.Memory > w.memory*3/4
		full = full || t.topUp && w.used[topUps] >= topUpMemory
		if !q.canRun(w, t, lim) || used > 0 && full || t.Kind == leaderapi.Copy && isSource {
			continue
		}
		cost := float64(used) / float64(w.memory)
		if !isSource {
			cost++
		} else if t.keeper != nil && t.keeper() == w.id {
			// The keeper's copy is the one that checks read, so it is the likeliest to be in the page cache. That is worth
			// running beside two more jobs.
			cost -= 2.5 * float64(t.Memory) / float64(w.memory)
		}
		for i, id := range t.failedOn {
			if id == w.id {
				cost += float64(4 * (i + 1))
			}
		}
		if now.Sub(w.failedAt) < failureMemory || len(w.stuck) > 0 {
			cost += 2
		}
		if best == nil || cost < least {
			best, least = w, cost
		}
	}
	return best
}

// canRun reports whether w could run the task if it had room. A second opinion comes from the same stager only if no other is left.
func (q *queue) canRun(w *worker, t *Task, lim limits) bool {
	if t.hearing != nil && slices.Contains(t.hearing.witnesses, w.id) && q.hasNewWitness(t, lim) {
		return false
	}
	return q.isFit(w, t, lim)
}

// isFit reports whether w is in a state to run the task.
func (q *queue) isFit(w *worker, t *Task, lim limits) bool {
	return !w.hungUp && !q.stranded(w, t) && lim.suits(w.id, t.Kind)
}

// waitsForSource reports whether the task should not go to chosen, because that would have to fetch the whole bundle
// while a sound stager that has it is merely busy.
func (q *queue) waitsForSource(t *Task, chosen *worker, lim limits, now time.Time) bool {
	if t.Kind == leaderapi.Copy || slices.Contains(t.sources, chosen.id) {
		return false
	}
	patient := t.passedAt.IsZero() || now.Sub(t.passedAt) < longestWait
	for _, id := range t.sources {
		if w := q.workers[id]; patient && w != nil && q.canRun(w, t, lim) && !slices.Contains(t.failedOn, id) && now.Sub(w.failedAt) >= failureMemory {
			return true
		}
	}
	if t.Kind == leaderapi.Place && len(t.sources) > 0 {
		hedge.LatePlacer.Count(1)
	}
	return false
}
