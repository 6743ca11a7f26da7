package dispatch

import (
	"granary/internal/catalog"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/plan"
)

// patchingRuns is how many stagers may vanish over one task before its bundles are left plain.
const patchingRuns = 3

// NewRecoding returns a task that stores bundles as patches. They have size bytes together, and the first is generation gen.
func NewRecoding(gen uint64, plans *leaderapi.Plans, size int64) *Task {
	// At worst a stager reads each bundle and its bases from the hosts, and writes the shards of a patch of a third of the size.
	return &Task{Ticket: leaderapi.Ticket{Kind: leaderapi.Recode, Gen: gen, Memory: recodingMemory(size)},
		traffic: 3 * size, plans: plans}
}

// recodingMemory is for one bundle's bases, its patch and a pack.
func recodingMemory(size int64) int64 { return max(3*min(size, fullBundle), leastMemory) }

func (t *Task) patchingJob(v *catalog.View) (leaderapi.Job, bool) {
	t.runs++
	job, ok := plan.Patches(v, t.plans)
	job.Ticket = t.Ticket
	return job, ok && t.runs <= patchingRuns
}
