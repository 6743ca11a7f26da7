package dispatch

// A bundle that could not be patched while its client waited is staged plain. Its placement then first tries the patch, which
// reads less from the hosts than the shards would write. So it has the limits of any placement, and needs no room of its own.
//
// A bundle that carries a patch can never become one. So the next version must not lean on it meanwhile, and waits its turn.

import (
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/plan"
)

// mostHintBytes bounds the memory of the hints. The bundles of those that do not fit are recoded in the background.
const mostHintBytes = 64 << 20

// turnWithin is the longest that a placement waits for the previous version's.
const turnWithin = 2 * time.Minute

// Hint says how a staged bundle can be stored as a patch.
type Hint struct {
	Plans       *leaderapi.Plans // of that one bundle; nil if there is none
	Keeper      catalog.NodeID   // of its main base
	Previous    []uint64         // the generations that the plan names
	PlanFollows bool

	given time.Time
}

func (h Hint) size() int {
	const perHint, perSegment = 512, 128
	if h.Plans == nil {
		return perHint
	}
	return perHint + perSegment*(len(h.Plans.Bundles[0].Plan)+len(h.Plans.Bundles[0].Foreign))
}

// hints has the Hint of each generation whose placement has not begun.
type hints struct {
	byGen   map[uint64]Hint
	size    int
	sweptAt time.Time
}

// PatchFirst gives a generation's placement a hint, and reports whether it has. Unless isNew, it only replaces an earlier one.
func (d *Dispatcher) PatchFirst(gen uint64, h Hint, isNew bool) bool {
	defer d.Assign()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.queue.hint(gen, h, isNew, time.Now())
}

func (q *queue) hint(gen uint64, h Hint, isNew bool, now time.Time) bool {
	q.sweepHints(now)
	_, replaces := q.hints.byGen[gen]
	q.hints.remove(gen)
	taken := (replaces || isNew) && (h.Plans != nil || h.PlanFollows) && q.hints.size+h.size() <= mostHintBytes
	if taken {
		h.given = now
		q.hints.byGen[gen], q.hints.size = h, q.hints.size+h.size()
	}
	if t := q.unique[taskKey{leaderapi.Place, gen}]; t != nil && t.worker == nil && replaces {
		t.notBefore = time.Time{}
		q.applyHint(t)
	}
	return taken
}

func (hs *hints) remove(gen uint64) {
	if h, ok := hs.byGen[gen]; ok {
		hs.size -= h.size()
		delete(hs.byGen, gen)
	}
}

// sweepHints forgets the old hints for which no placement waits, as when the upload has failed.
func (q *queue) sweepHints(now time.Time) {
	if now.Sub(q.hints.sweptAt) < leaderapi.PlanWithin {
		return
	}
	q.hints.sweptAt = now
	for gen, h := range q.hints.byGen {
		if now.Sub(h.given) > leaderapi.PlanWithin && q.unique[taskKey{leaderapi.Place, gen}] == nil {
			q.hints.remove(gen)
		}
	}
}

// applyHint makes a placement wait for its plan, or prefer the stager that keeps its base.
func (q *queue) applyHint(t *Task) {
	switch h, ok := q.hints.byGen[t.Gen]; {
	case !ok || t.Kind != leaderapi.Place:
	case h.PlanFollows:
		t.notBefore = h.given.Add(leaderapi.PlanWithin)
	default:
		t.sources, t.keeper, t.Memory = []catalog.NodeID{h.Keeper}, nil, max(t.Memory, recodingMemory(t.size))
	}
}

// AwaitsPatch reports whether any of the generations is about to be stored as a patch.
func (d *Dispatcher) AwaitsPatch(gens []uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(gens, d.queue.awaitsPatch)
}

func (q *queue) awaitsPatch(gen uint64) bool {
	_, hinted := q.hints.byGen[gen]
	t := q.unique[taskKey{leaderapi.Place, gen}]
	return t != nil && (hinted || t.patchesFirst)
}

// awaitsTurn reports whether a placement's patch would lean on an older generation that awaits its own.
func (q *queue) awaitsTurn(t *Task, now time.Time) bool {
	if t.Kind != leaderapi.Place {
		return false
	}
	h := q.hints.byGen[t.Gen]
	return slices.ContainsFunc(h.Previous, func(gen uint64) bool { return gen < t.Gen && q.awaitsPatch(gen) }) && now.Sub(h.given) < turnWithin
}

// takePlans returns the plans that a placement should try first, or nil. They are tried only once.
func (q *queue) takePlans(v *catalog.View, job leaderapi.Job) *leaderapi.Plans {
	h := q.hints.byGen[job.Gen]
	q.hints.remove(job.Gen)
	if h.Plans == nil || h.Plans.Bundles[0].Hash != job.Generation.Ref.Hash {
		return nil
	}
	if patching, ok := plan.Patches(v, h.Plans); ok {
		return patching.Plans
	}
	return nil
}
