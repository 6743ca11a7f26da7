package dispatch

import (
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

func repairsOf(from, to uint64) (tasks []*Task) {
	for gen := from; gen <= to; gen++ {
		t := newTask(leaderapi.Repair, gen)
		t.Rank, t.traffic = storage.Shards-1-storage.ShardsNeeded, 1<<40
		tasks = append(tasks, t)
	}
	return tasks
}

func TestTopUpsPassRepairsAndSpendNoBudget(t *testing.T) {
	q := queueOf(1)
	q.replace(leaderapi.Repair, repairsOf(1, 20))
	q.assign(roomy(), epoch) // the first repair uses up the budget
	pending, stuck := q.offerTopUps(1, slices.Concat(repairsOf(1, 1), repairsOf(19, 21)), epoch)
	q.replace(leaderapi.Repair, nil) // a census does not undo it
	q.assign(roomy(), epoch)
	// A top-up does not wait for the repair that is running.
	if !slices.Equal(q.gens(1), []uint64{1, 1, 19, 20, 21}) || !slices.Equal(pending, []uint64{1, 19, 20, 21}) || stuck != nil {
		t.Fatalf("%v run, %v are pending and %v are stuck", q.gens(1), pending, stuck)
	}
}

func TestASmallPushPassesALargeOne(t *testing.T) {
	q := queueOf(1)
	q.offerTopUps(1, repairsOf(1, 100), epoch)
	q.assign(roomy(), epoch)
	q.offerTopUps(2, repairsOf(201, 203), epoch)
	for _, running := range q.workers[1].tasks {
		q.end(running, running.ID)
	}
	q.assign(roomy(), epoch)
	if !slices.Equal(q.gens(1), []uint64{8, 9, 10, 11, 201, 202, 203}) {
		t.Fatalf("%v run", q.gens(1))
	}
}

func TestATopUpThatKeepsFailingIsStuck(t *testing.T) {
	q := queueOf(1)
	for try := range topUpTries {
		now := at(float64(try))
		if _, stuck := q.offerTopUps(1, repairsOf(1, 1), now); stuck != nil {
			t.Fatalf("it is stuck after %d failures", try)
		}
		q.assign(roomy(), now)
		failed := q.unique[taskKey{leaderapi.Repair, 1}]
		q.end(failed, failed.ID)
		q.retry(failed, repairsOf(1, 1)[0], 1, false, now)
	}
	if pending, stuck := q.offerTopUps(1, repairsOf(1, 1), at(topUpTries-1)); pending != nil || len(stuck) != 1 {
		t.Fatalf("%v are pending and %v are stuck", pending, stuck)
	}
}

func TestPushedBundlesAreRepairedAfterUrgentOnesAndBeforeTheRest(t *testing.T) {
	q := queueOf(1)
	q.pushed.Add(9, struct{}{})
	q.offer(repairsOf(9, 9)[0])
	census := repairsOf(1, 3)
	census[1].Rank, census[2].Rank = urgentRank+3, urgentRank
	q.replace(leaderapi.Repair, census)
	slices.SortFunc(q.waiting[leaderapi.Repair], ByUrgency)
	var order []uint64
	for _, waiting := range q.waiting[leaderapi.Repair] {
		order = append(order, waiting.Gen)
	}
	if !slices.Equal(order, []uint64{3, 9, 2, 1}) {
		t.Fatalf("the order is %v", order)
	}
}

func TestAStagerRunsTwoFullTopUpsAtOnceOrManySmallOnes(t *testing.T) {
	for memory, want := range map[int64]int{fullBundle + 50<<10: 2, 60 << 20: 2, leastMemory: 12} {
		q, lim, tasks := newQueue(time.Minute), roomy(), repairsOf(1, 50)
		lim.memory[leaderapi.Place] = 1 << 40
		for id := range catalog.NodeID(2) {
			q.arrive(leaderapi.Poll{Stager: id + 1, Memory: 2 << 30}, epoch)
		}
		for _, task := range tasks {
			task.Memory = memory
			task.Prefer(1)
		}
		q.offerTopUps(1, tasks, epoch)
		q.assign(lim, epoch)
		if keeper, other := len(q.gens(1)), len(q.gens(2)); keeper != want || other != 0 {
			t.Errorf("of top-ups of %d bytes, their keeper runs %d and another stager %d", memory, keeper, other)
		}
	}
}
