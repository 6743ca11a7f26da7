package dispatch

import (
	"slices"
	"testing"

	"granary/internal/control/leaderapi"
)

func TestAPlacementWaitsForItsPlanButNotForEver(t *testing.T) {
	q := queueOf(3)
	planned := Hint{Plans: &leaderapi.Plans{Bundles: make([]leaderapi.BundlePlan, 1)}, Keeper: 3}
	for gen := range uint64(3) {
		q.hint(1+gen, Hint{PlanFollows: true}, true, epoch)
		q.offer(newTask(leaderapi.Place, 1+gen, 1))
	}
	started := func(seconds float64) []uint64 {
		for _, w := range q.workers {
			q.arrive(leaderapi.Poll{Stager: w.id, Memory: 1 << 30}, at(seconds))
		}
		l := roomy()
		l.memory[leaderapi.Place] = 1 << 40
		q.assign(l, at(seconds))
		return slices.Concat(q.gens(1), q.gens(2), q.gens(3))
	}
	if got := started(1); len(got) > 0 {
		t.Fatalf("%v have not waited", got)
	}
	q.hint(1, planned, false, at(2))
	q.hint(2, Hint{}, false, at(2)) // none was found
	if got := started(2); !slices.Equal(got, []uint64{2, 1}) || !slices.Equal(q.gens(3), []uint64{1}) {
		t.Fatalf("%v have started, and %v on the base's keeper", got, q.gens(3))
	}
	if got := started(leaderapi.PlanWithin.Seconds() + 1); len(got) != 3 {
		t.Errorf("only %v have started, though the last one's gateway is silent", got)
	}
	if q.hint(4, planned, false, at(40)) {
		t.Error("a bundle that the hub had already is to be patched")
	}
}
