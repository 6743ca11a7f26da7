package upkeep

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/must"
)

func repairsOf(from, to uint64) (tasks []*task) {
	for gen := from; gen <= to; gen++ {
		t := newTask(leaderapi.Repair, gen)
		t.rank, t.traffic = storage.Shards-1-storage.ShardsNeeded, 1<<40
		tasks = append(tasks, t)
	}
	return tasks
}

func TestTopUpsPassRepairsAndSpendNoBudget(t *testing.T) {
	q := queueOf(1)
	q.replace(leaderapi.Repair, repairsOf(1, 20))
	q.assign(roomy(), epoch) // the first repair uses up the budget
	pending, stuck := q.want(1, slices.Concat(repairsOf(1, 1), repairsOf(19, 21)), epoch)
	q.replace(leaderapi.Repair, nil) // a census does not undo it
	q.assign(roomy(), epoch)
	// A top-up does not wait for the repair that is running.
	if !slices.Equal(q.gens(1), []uint64{1, 1, 19, 20, 21}) || !slices.Equal(pending, []uint64{1, 19, 20, 21}) || stuck != nil {
		t.Fatalf("%v run, %v are pending and %v are stuck", q.gens(1), pending, stuck)
	}
}

func TestASmallPushPassesALargeOne(t *testing.T) {
	q := queueOf(1)
	q.want(1, repairsOf(1, 100), epoch)
	q.assign(roomy(), epoch)
	q.want(2, repairsOf(201, 203), epoch)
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
		if _, stuck := q.want(1, repairsOf(1, 1), now); stuck != nil {
			t.Fatalf("it is stuck after %d failures", try)
		}
		q.assign(roomy(), now)
		failed := q.unique[taskKey{leaderapi.Repair, 1}]
		q.end(failed, failed.ID)
		q.retry(failed, repairsOf(1, 1)[0], 1, false, now)
	}
	if pending, stuck := q.want(1, repairsOf(1, 1), at(topUpTries-1)); pending != nil || len(stuck) != 1 {
		t.Fatalf("%v are pending and %v are stuck", pending, stuck)
	}
}

func TestPushedBundlesAreRepairedAfterUrgentOnesAndBeforeTheRest(t *testing.T) {
	q := queueOf(1)
	q.pushed.Add(9, struct{}{})
	q.offer(repairsOf(9, 9)[0])
	census := repairsOf(1, 3)
	census[1].rank, census[2].rank = urgentRank+3, urgentRank
	q.replace(leaderapi.Repair, census)
	slices.SortFunc(q.waiting[leaderapi.Repair], byUrgency)
	var order []uint64
	for _, waiting := range q.waiting[leaderapi.Repair] {
		order = append(order, waiting.Gen)
	}
	if !slices.Equal(order, []uint64{3, 9, 2, 1}) {
		t.Fatalf("the order is %v", order)
	}
}

func TestLeaderTopsUpWhatAPushLacksAndRemembersTheRest(t *testing.T) {
	r := newRig(t, 36, 1)
	// on places a bundle on host 4, and on the 29 that follow another.
	on := func(after catalog.NodeID) uint64 {
		return r.place(func(i int) catalog.NodeID {
			if i == 0 {
				return 4
			}
			return after + catalog.NodeID(i)
		})[0].Gen
	}
	lose := func(from, to catalog.NodeID) {
		for id := from; id <= to; id++ {
			must.Get(remote.Do(r.ctx, r.Cluster, storage.NodesLost{IDs: []catalog.NodeID{id}}))
		}
		must.Do(r.refresh())
	}
	weak, whole, cold := on(4), on(6), on(6)
	early := r.pushedRepairs()
	r.hear(0)
	lose(5, 5)
	got := must.Get(r.topUp(r.ctx, leaderapi.TopUp{User: 1, Gens: []uint64{weak, whole}}))
	must.Do(early())
	if !slices.Equal(got.Pending, []uint64{weak}) || got.Stuck != nil || len(r.queue.waiting[topUps]) != 1 || len(r.queue.unique) != 1 {
		t.Fatalf("the answer is %+v, and %d tasks wait", got, len(r.queue.unique))
	}

	lose(35, 35)
	must.Do(early())
	if r.queue.unique[taskKey{leaderapi.Repair, whole}] == nil || r.queue.unique[taskKey{leaderapi.Repair, cold}] != nil {
		t.Error("only the pushed bundle should be queued before a census")
	}

	lose(6, 14) // which leaves fewer than 30 hosts
	if got := must.Get(r.topUp(r.ctx, leaderapi.TopUp{User: 1, Gens: []uint64{weak}, Wait: true})); len(got.Stuck) != 1 {
		t.Errorf("the answer is %+v", got)
	}
}

func TestHeldShardsCountOnThreeStagersAndGoOnceAHostHasThem(t *testing.T) {
	r := newRig(t, 36, 1)
	gen := r.place(func(i int) catalog.NodeID { return 4 + catalog.NodeID(i) })[0].Gen
	record := func(index uint8, nodes ...catalog.NodeID) storage.Recorded {
		opened := must.Get(remote.Do(r.ctx, r.Cluster, storage.OpenAttempts{Owner: 1, Gens: []uint64{gen}}))
		o := storage.Outcome{Attempt: opened[0].Attempt, Gen: gen}
		for _, id := range nodes {
			o.Receipts = append(o.Receipts, storage.Receipt{Node: id, BootID: 1, Index: index})
		}
		return must.Get(remote.Do(r.ctx, r.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{o}}))[0]
	}
	expect := func(got storage.Recorded, durable bool, condemned int) {
		t.Helper()
		if got.Health.Durable() != durable || len(got.Condemned) != condemned {
			t.Fatalf("the outcome is %+v", got)
		}
	}
	expect(record(1, 1, 2, 3), true, 3) // its host has it
	must.Get(remote.Do(r.ctx, r.Cluster, storage.NodesLost{IDs: []catalog.NodeID{5, 6}}))
	expect(record(1, 1, 2, 3), false, 0) // shard 2 is lost too
	expect(record(2, 1, 2), false, 0)
	expect(record(2, 2), false, 1) // one stager counts once
	expect(record(2, 3), true, 0)

	r.hear(0)
	g := must.Get(remote.Read(r.ctx, r.Cluster, storage.GetGenerations{Gens: []uint64{gen}}))[0]
	if job, ok := r.picture.Load().plan(&g, leaderapi.Place); !ok || len(job.Write) > 0 || !slices.Equal(job.Move, []uint8{1, 2}) {
		t.Fatalf("the job writes %v and moves %v", job.Write, job.Move)
	}

	expect(record(1, 34), true, 4)
	must.Get(remote.Do(r.ctx, r.Cluster, storage.NodesLost{IDs: []catalog.NodeID{3}}))
	expect(record(0), false, 0)
	expect(record(2, 35), true, 4)
}
