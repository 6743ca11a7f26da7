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

func TestAVersionIsNotPatchedOnOneThatAwaitsItsOwnPatch(t *testing.T) {
	q := queueOf(1)
	for gen := uint64(1); gen <= 3; gen++ {
		q.hint(gen, Hint{Plans: &leaderapi.Plans{Bundles: make([]leaderapi.BundlePlan, 1)}, Keeper: 1, Previous: []uint64{gen - 1, 3}}, true, epoch)
		q.offer(newTask(leaderapi.Place, gen, 1))
	}
	expect := func(seconds float64, want ...uint64) {
		t.Helper()
		q.arrive(leaderapi.Poll{Stager: 1, Memory: 1 << 30}, at(seconds))
		l := roomy()
		l.memory[leaderapi.Place] = 1 << 40
		q.assign(l, at(seconds))
		if got := q.gens(1); !slices.Equal(got, want) {
			t.Fatalf("after %v s, %v are being placed, and not %v", seconds, got, want)
		}
	}
	expect(1, 1)
	first := q.unique[taskKey{leaderapi.Place, 1}]
	q.hints.remove(1) // as when the job is sent
	first.patchesFirst = true
	expect(2, 1)
	q.end(first, first.ID)
	expect(3, 2)
	expect(turnWithin.Seconds(), 2, 3)
}
