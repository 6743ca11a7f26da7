package repair

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/tenure"
)

// WatchStaged queues the placement of each bundle as soon as it is staged, and a new copy if it has lost one. It looks
// at all staged bundles again every second, and returns when the tenure ends. It needs neither the index nor a census.
//
// applied returns a channel that is closed once the local catalog has applied a further entry.
func WatchStaged(t *tenure.Tenure, picture func() *fleet.Picture, d *dispatch.Dispatcher, applied func() <-chan struct{}) {
	var seen map[uint64]bool
	var renew time.Time
	for {
		changed, began := applied(), time.Now()
		all := !began.Before(renew)
		if all {
			renew = began.Add(time.Second)
		}
		p := picture()
		var found staged
		t.LogFailure("reading the staged bundles", t.Read(func(v *catalog.View) { found = planStaged(v, p, seen, all) }))
		seen = found.gens
		if found.fresh {
			t.Activity.Note(time.Now())
		}
		if len(found.tasks) > 0 {
			d.Offer(found.tasks...)
		}
		// Resting leaves most of a core to other work. The rest is bounded, since a look may have been long only
		// because this process was frozen, and new bundles wait meanwhile.
		if clock.Sleep(t.Context(), clock.Rest(began, 4, 2*time.Second)) != nil {
			return
		}
		select {
		case <-changed:
		case <-time.After(time.Until(renew)):
		case <-t.Context().Done():
		}
	}
}

// staged is what one look at the staged bundles has found.
type staged struct {
	gens  map[uint64]bool
	fresh bool // some of them are new since the last look, which shows that users are pushing
	tasks []*dispatch.Task
}

// planStaged plans for the staged bundles that have not been seen before, or for all of them.
// It stops once it has enough tasks to fill the queue.
func planStaged(v *catalog.View, p *fleet.Picture, seen map[uint64]bool, all bool) staged {
	found := staged{gens: make(map[uint64]bool, len(seen))}
	for gen := range storage.StagedSince(v, 0) {
		found.gens[gen] = true
		if seen[gen] && !all {
			continue
		}
		found.fresh = found.fresh || !seen[gen]
		g, _ := storage.GenerationByID(v, gen)
		for _, kind := range []leaderapi.Kind{leaderapi.Copy, leaderapi.Place} {
			if job, ok := plan.Job(p, &g, kind); ok {
				found.tasks = append(found.tasks, dispatch.NewTask(p, job))
			}
		}
		if len(found.tasks) >= 2*dispatch.MaxWaiting {
			break
		}
	}
	return found
}
