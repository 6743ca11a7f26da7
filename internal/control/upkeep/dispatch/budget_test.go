package dispatch

import (
	"math"
	"testing"

	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/tenure"
)

func TestRepairsAndChecksShareTheBudget(t *testing.T) {
	for name, c := range map[string]struct{ waiting, want [kinds]float64 }{
		"only repairs":       {[kinds]float64{leaderapi.Repair: 999}, [kinds]float64{leaderapi.Repair: 600}},
		"only audits":        {[kinds]float64{leaderapi.Audit: 999}, [kinds]float64{leaderapi.Audit: 600}},
		"repairs and audits": {[kinds]float64{leaderapi.Repair: 999, leaderapi.Audit: 999}, [kinds]float64{leaderapi.Repair: 360, leaderapi.Audit: 240}},
		"a few rechecks":     {[kinds]float64{leaderapi.Repair: 999, leaderapi.Recheck: 30}, [kinds]float64{leaderapi.Repair: 570, leaderapi.Recheck: 30}},
		"placements too": {[kinds]float64{leaderapi.Place: 999, leaderapi.Repair: 999, leaderapi.Audit: 999},
			[kinds]float64{leaderapi.Place: 999, leaderapi.Repair: 360, leaderapi.Audit: 240}},
	} {
		q, lim := queueOf(1), roomy()
		lim.rate = 1000
		for kind, n := range c.waiting {
			for gen := range uint64(n) {
				job := newTask(leaderapi.Kind(kind), gen)
				job.traffic = 100
				q.offer(job)
			}
		}
		var ran [kinds]float64
		for now := epoch; now.Before(at(59)); now = now.Add(tenure.Tick) { // the budget starts with a second's worth
			w := q.arrive(leaderapi.Poll{Stager: 1, Memory: 100}, now)
			q.assign(lim, now)
			for id, job := range w.tasks {
				ran[job.Kind]++
				q.end(job, id)
			}
		}
		for kind, want := range c.want {
			if math.Abs(ran[kind]-want) > 5 {
				t.Errorf("with %s, the jobs of each kind were %v, not %v", name, ran, c.want)
				break
			}
		}
	}
}
