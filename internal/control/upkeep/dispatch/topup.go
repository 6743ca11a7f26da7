package dispatch

import (
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/control/leaderapi"
)

// A top-up is a repair that a push needs before it may commit. Top-ups wait in a lane of their own, which has no
// budget and in which users take turns.

const (
	// topUpTries is how many failures in a row make a push give up on the hosts.
	topUpTries = 2
	// maxPushed is how many generations of recent pushes the leader remembers. That is 16 TB of full bundles.
	maxPushed = 1 << 18
)

// NotePushed remembers generations that a push builds on. The next push is likely to need them too, so their repairs
// go before all but the urgent ones.
func (d *Dispatcher) NotePushed(gens []uint64) {
	for _, gen := range gens {
		d.queue.pushed.Add(gen, struct{}{})
	}
}

// Pushed lists the generations that NotePushed remembers.
func (d *Dispatcher) Pushed() []uint64 { return d.queue.pushed.Keys() }

// OfferTopUps queues repairs as one user's top-ups. It returns the generations whose top-ups are now pending, and
// those that have failed too often to wait for.
func (d *Dispatcher) OfferTopUps(user catalog.UserID, repairs []*Task) (pending, stuck []uint64) {
	defer d.Assign()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.queue.offerTopUps(user, repairs, time.Now())
}

// offerTopUps queues each repair as a top-up, unless its generation has one already or keeps failing. If an ordinary
// repair of the generation is waiting, that moves to the top-ups' lane. If one is running, it may be waiting for a slow
// host, so the top-up runs beside it.
//
// Top-ups start in the order of their turns. A user's next turn is the last one plus the size of that top-up, and no
// earlier than the turn that is being served. So users get equal shares, and a small push overtakes a large one.
func (q *queue) offerTopUps(user catalog.UserID, repairs []*Task, now time.Time) (pending, stuck []uint64) {
	promoted := false
	for _, t := range repairs {
		old := q.unique[taskKey{t.Kind, t.Gen}]
		if old != nil && old.failures >= topUpTries && now.Before(old.notBefore) {
			stuck = append(stuck, t.Gen)
			continue
		}
		pending = append(pending, t.Gen)
		if old != nil && old.topUp || len(q.waiting[topUps]) >= MaxWaiting && q.nextTurn[user] > q.turn {
			continue
		}
		if old != nil && old.worker == nil {
			old.sources = t.sources
			t, promoted = old, true
		}
		t.topUp, t.turn = true, max(q.nextTurn[user], q.turn)
		q.nextTurn[user] = t.turn + t.Memory
		q.wait(t)
	}
	if promoted {
		q.waiting[leaderapi.Repair] = slices.DeleteFunc(q.waiting[leaderapi.Repair], func(t *Task) bool { return t.topUp })
	}
	return pending, stuck
}
