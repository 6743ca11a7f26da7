package upkeep

import (
	"testing"

	"granary/internal/control/leaderapi"
)

func TestCompactionWaitsForRepairsAndForTheBudget(t *testing.T) {
	q, lim := queueOf(2), roomy()
	lim.memory[leaderapi.Repair], lim.memory[leaderapi.Compact], lim.rate = 10, 1000, 100
	for gen := range uint64(2) {
		q.offer(newTask(leaderapi.Repair, gen))
		compaction := newTask(leaderapi.Compact, 10+gen)
		compaction.traffic = 500
		q.offer(compaction)
	}
	expect := func(seconds float64, running int, why string) {
		t.Helper()
		for id := range q.workers {
			q.arrive(leaderapi.Poll{Stager: id, Memory: 100}, at(seconds))
		}
		q.assign(lim, at(seconds))
		if q.running[leaderapi.Compact] != running {
			t.Fatalf("%d compactions run, though %s", q.running[leaderapi.Compact], why)
		}
	}
	expect(0, 0, "a repair waits")
	lim.memory[leaderapi.Repair] = 20
	expect(0, 1, "no repair waits, and the budget allows one")
	expect(3, 1, "the first is not paid for, and the share of checks is not theirs")
	expect(4, 2, "the first is paid for")
}
