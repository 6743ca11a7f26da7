package dispatch

// A piece that one stager could not read may be well, and only the stager's route at fault. So such a check is not over. It
// goes to other stagers, and its caller gets one result for all of them.

import (
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// maxWitnesses is the most stagers that try one check.
const maxWitnesses = 3

// hearing is what the stagers that have tried a check have found together.
type hearing struct {
	leaderapi.Result // Silent has the pieces that none of them could read, and Error is the last one's
	witnesses        []catalog.NodeID
	began            time.Time // when the first was sent the job
}

// add takes one more result, and reports whether it is from a new witness.
func (h *hearing) add(r leaderapi.Result) bool {
	if len(h.witnesses) > 0 {
		r.Silent = slices.DeleteFunc(slices.Clone(r.Silent), func(at storage.Location) bool { return !slices.Contains(h.Silent, at) })
		r.Good, r.Bad, r.Broken = union(h.Good, r.Good), union(h.Bad, r.Bad), h.Broken || r.Broken
	}
	r.Refused = h.Refused
	h.Result = r
	if slices.Contains(h.witnesses, r.Stager) {
		return false
	}
	h.witnesses = append(h.witnesses, r.Stager)
	return true
}

func union(a, b []storage.Location) []storage.Location {
	return slices.Concat(a, slices.DeleteFunc(slices.Clone(b), func(at storage.Location) bool { return slices.Contains(a, at) }))
}

// settled reports whether a piece needs no further reading. After an error the good ones do, since they have not been
// compared with the bundle.
func (h *hearing) settled(at storage.Location) bool {
	return slices.Contains(h.Bad, at) || h.Error == "" && slices.Contains(h.Good, at)
}

// Evidence is what the stagers' failure to read some pieces shows.
type Evidence uint8

// The kinds of evidence.
const (
	Partial      Evidence = iota // another stager is still to try
	Inconclusive                 // no other will, but the fault may lie in their own routes
	Conclusive                   // several have tried, and most of the bundle's hosts did answer
)

func (h *hearing) evidence(again bool) Evidence {
	switch {
	case again:
		return Partial
	case len(h.witnesses) > 1 && len(h.Good) >= storage.Shards-storage.ShardsNeeded:
		return Conclusive
	}
	return Inconclusive
}

// hasNewWitness reports whether a stager that has not tried the task could run it.
func (q *queue) hasNewWitness(t *Task, lim limits) bool {
	for _, w := range q.workers {
		if !slices.Contains(t.hearing.witnesses, w.id) && q.isFit(w, t, lim) {
			return true
		}
	}
	return false
}

// hear takes the result of a check that has left pieces unread, now or in an earlier try. It has the refusals
// recorded, and then gives the task to another stager or concludes it. The task is not in the queue meanwhile.
func (d *Dispatcher) hear(t *Task, r leaderapi.Result, sentAt time.Time) {
	if t.hearing == nil {
		t.hearing = &hearing{began: sentAt}
	}
	h := t.hearing
	again := h.add(r) && len(h.witnesses) < maxWitnesses
	d.mu.Lock()
	again = again && d.queue.hasNewWitness(t, d.limits(time.Now()))
	d.mu.Unlock()

	marked, open, err := d.recorder.RecordRefusals(d.tenure.Context(), h.Silent, h.began, h.evidence(again))
	if d.tenure.Context().Err() != nil {
		return
	}
	d.tenure.LogFailure("recording the shards that hosts refuse", err)
	h.Bad, h.Refused = union(h.Bad, marked), union(h.Refused, marked)
	h.Silent = slices.DeleteFunc(slices.Clone(h.Silent), func(at storage.Location) bool { return slices.Contains(marked, at) })
	next, err := d.planNext(t)
	d.tenure.LogFailure("planning after a check", err)

	defer d.Assign()
	d.mu.Lock()
	defer d.mu.Unlock()
	if again && open {
		d.queue.wait(t)
	} else {
		d.conclude(t, h.Result, next)
	}
}
