package dispatch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/tenure"
)

var epoch = time.Unix(1e9, 0)

func at(seconds float64) time.Time { return epoch.Add(time.Duration(seconds * float64(time.Second))) }

func roomy() limits {
	return limits{[kinds]int64{1000, 1000, 1000, 1000, 1000}, 1e9, func(catalog.NodeID, leaderapi.Kind) bool { return true },
		func(catalog.NodeID, leaderapi.Kind) bool { return false }}
}

func newTask(kind leaderapi.Kind, gen uint64, holders ...catalog.NodeID) *Task {
	return &Task{Ticket: leaderapi.Ticket{Kind: kind, Gen: gen, Memory: 10}, sources: holders}
}

// queueOf has stagers 1 to n, each with room for ten tasks.
func queueOf(n catalog.NodeID) *queue {
	q := newQueue(time.Minute)
	for id := range n {
		q.arrive(leaderapi.Poll{Stager: id + 1, Memory: 100}, epoch)
	}
	return q
}

func (q *queue) gens(stager catalog.NodeID) (gens []uint64) {
	for _, t := range q.workers[stager].tasks {
		gens = append(gens, t.Gen)
	}
	slices.Sort(gens)
	return gens
}

func TestPlacementsSpreadOverTheHoldersAndOverflowOnlyFromALongQueue(t *testing.T) {
	q := queueOf(3)
	for gen := range uint64(14 + lookAhead) {
		q.offer(newTask(leaderapi.Place, 100+gen, 1, 2))
	}
	q.assign(roomy(), epoch)
	if c := len(q.gens(3)); c != 0 {
		t.Fatalf("a stager that has no copy has %d jobs", c)
	}
	q.offer(newTask(leaderapi.Place, 1000, 1, 2))
	q.offer(newTask(leaderapi.Place, 1001, 1, 2))
	q.assign(roomy(), epoch)
	if a, b, c := len(q.gens(1)), len(q.gens(2)), len(q.gens(3)); a != 7 || b != 7 || c != 2 {
		t.Fatalf("the stagers have %d, %d and %d jobs", a, b, c)
	}
	// Placements that hang leave room for a lost copy to be replaced, though not by a holder.
	q.offer(newTask(leaderapi.Copy, 99, 1, 3))
	q.assign(roomy(), epoch)
	if !slices.Contains(q.gens(2), 99) {
		t.Fatalf("stager 2 has %v", q.gens(2))
	}
}

func TestAPlacementWaitsOnlyForASoundHolder(t *testing.T) {
	for name, spoil := range map[string]func(*worker, *Task){
		"busy":           func(*worker, *Task) {},
		"hung up":        func(w *worker, _ *Task) { w.hungUp = true },
		"cut off":        func(w *worker, _ *Task) { w.cutOff, w.cutOffAt = true, epoch },
		"silent":         func(w *worker, _ *Task) { w.lapses = at(-1) },
		"failing":        func(w *worker, _ *Task) { w.failedAt = epoch },
		"failed at this": func(w *worker, job *Task) { job.Avoid(w.id) },
	} {
		q, job := queueOf(2), newTask(leaderapi.Place, 50, 1)
		for gen := range uint64(7) {
			q.offer(newTask(leaderapi.Place, gen, 1))
		}
		q.assign(roomy(), epoch)
		spoil(q.workers[1], job)
		q.offer(job)
		q.offer(newTask(leaderapi.Place, 51, 2))
		q.assign(roomy(), epoch)
		if name == "busy" && !slices.Equal(q.gens(2), []uint64{51}) || name != "busy" && job.worker == nil && len(q.gens(2)) < 7 {
			t.Errorf("when the holder is %s, the other stager has %v", name, q.gens(2))
		}
	}
}

// A holder may poll for ever and never have room for the job: because its disk hangs, or because smaller jobs take
// each bit of room as it comes free.
func TestAJobWaitsOnlySoLongForItsHolder(t *testing.T) {
	q, job := queueOf(2), newTask(leaderapi.Place, 50, 1)
	for gen := range uint64(7) {
		q.offer(newTask(leaderapi.Place, gen, 1))
	}
	q.offer(job)
	for second := range 7 {
		now := at(float64(second))
		for id := range q.workers {
			q.arrive(leaderapi.Poll{Stager: id, Memory: 100}, now)
		}
		q.assign(roomy(), now)
		if started := job.worker != nil; started != (second >= 5) {
			t.Fatalf("after %d seconds, the other stager has %v", second, q.gens(2))
		}
	}
}

func TestTheKeeperPlacesUnlessItIsMuchBusier(t *testing.T) {
	q := queueOf(3)
	for gen := range uint64(6) {
		job := newTask(leaderapi.Place, gen, 1, 2, 3)
		job.keeper = func() catalog.NodeID { return 2 }
		q.offer(job)
	}
	q.assign(roomy(), epoch)
	if gens := q.gens(2); !slices.Equal(gens, []uint64{0, 1, 2, 5}) {
		t.Fatalf("the keeper has %v", gens)
	}
}

func TestSilentStagerLosesItsJobs(t *testing.T) {
	q := queueOf(2)
	job := newTask(leaderapi.Place, 7, 1)
	q.offer(job)
	q.assign(roomy(), epoch)
	first := job.Ticket
	q.arrive(leaderapi.Poll{Stager: 2, Memory: 100}, at(2))
	q.assign(roomy(), at(2))
	if job.worker.id != 1 {
		t.Fatal("the job moved early")
	}
	q.assign(roomy(), at(3))
	if job.worker.id != 2 {
		t.Fatal("the job did not move")
	}
	// The first stager wakes, and neither its poll nor its result disturbs the second.
	q.arrive(leaderapi.Poll{Stager: 1, Memory: 100, Running: []leaderapi.Ticket{first}}, at(3))
	if q.end(job, first.ID) || job.worker.id != 2 || q.running[leaderapi.Place] != 1 {
		t.Fatalf("%d jobs run", q.running[leaderapi.Place])
	}
}

func TestStagerCutOffFromTheHostsKeepsItsJobsOnlyIfAllAre(t *testing.T) {
	q, job := queueOf(2), newTask(leaderapi.Place, 7, 1)
	q.offer(job)
	q.assign(roomy(), epoch)
	for second := 1.0; second < 20; second++ {
		q.arrive(leaderapi.Poll{Stager: 1, Memory: 100, CutOff: true}, at(second))
		q.arrive(leaderapi.Poll{Stager: 2, Memory: 100, CutOff: second <= 10}, at(second))
		q.assign(roomy(), at(second))
		if (job.worker.id == 2) != (second >= 13) {
			t.Fatalf("after %v s stager %d has the job", second, job.worker.id)
		}
	}
}

func TestJobWhoseAnswerWasLostIsHandedOutAgain(t *testing.T) {
	q := queueOf(1)
	job := newTask(leaderapi.Place, 7)
	q.offer(job)
	q.assign(roomy(), epoch)
	job.sent = true
	q.arrive(leaderapi.Poll{Stager: 1, Memory: 100, Running: []leaderapi.Ticket{job.Ticket}}, epoch)
	if job.worker == nil {
		t.Fatal("a running job was taken back")
	}
	q.arrive(leaderapi.Poll{Stager: 1, Memory: 100}, epoch)
	if len(q.waiting[leaderapi.Place]) != 1 {
		t.Fatal("the job does not wait")
	}
}

func TestNewLeaderAdoptsRunningJobs(t *testing.T) {
	q := queueOf(1)
	q.offer(newTask(leaderapi.Place, 7))
	q.arrive(leaderapi.Poll{Stager: 2, Memory: 100, Running: []leaderapi.Ticket{{ID: 5, Kind: leaderapi.Place, Gen: 7, Memory: 10}}}, epoch)
	q.offer(newTask(leaderapi.Place, 7))
	q.assign(roomy(), epoch)
	if len(q.gens(1)) != 0 || q.running[leaderapi.Place] != 1 {
		t.Fatalf("%d jobs run", q.running[leaderapi.Place])
	}
}

func TestFailedJobBacksOffAndGoesElsewhere(t *testing.T) {
	q := queueOf(2)
	job := newTask(leaderapi.Repair, 7, 1)
	q.offer(job)
	var ran []catalog.NodeID
	for now := epoch; now.Before(at(600)); now = now.Add(tenure.Tick) {
		q.arrive(leaderapi.Poll{Stager: 1, Memory: 100}, now)
		q.arrive(leaderapi.Poll{Stager: 2, Memory: 100}, now)
		q.assign(roomy(), now)
		if job.worker != nil {
			last := job
			ran, job = append(ran, job.worker.id), newTask(leaderapi.Repair, 7, 1)
			q.end(last, last.ID)
			q.retry(last, job, ran[len(ran)-1], false, now)
		}
	}
	if len(ran) < 10 || len(ran) > 20 || ran[0] == ran[1] {
		t.Fatalf("in ten minutes it ran on %v", ran)
	}
}

func TestRepairKeepsToItsBudgetNearestToLossFirst(t *testing.T) {
	q, lim := queueOf(1), roomy()
	lim.rate = 1000
	for gen := range uint64(500) {
		job := newTask(leaderapi.Repair, gen)
		job.Rank, job.traffic = int(gen*7%20), 250
		q.offer(job)
	}
	var ranks []int
	for now := epoch; now.Before(at(60)); now = now.Add(tenure.Tick) {
		w := q.arrive(leaderapi.Poll{Stager: 1, Memory: 10}, now)
		q.assign(lim, now)
		for id, job := range w.tasks {
			ranks = append(ranks, job.Rank)
			q.end(job, id)
		}
	}
	if n := len(ranks); n < 236 || n > 246 || !slices.IsSorted(ranks) {
		t.Fatalf("a budget for 240 repairs ran %d, with ranks %v", n, ranks)
	}
}

func TestUrgentRepairsDisplaceAFullQueue(t *testing.T) {
	q := queueOf(1)
	for gen := range uint64(MaxWaiting) {
		q.offer(newTask(leaderapi.Repair, gen))
	}
	urgent := newTask(leaderapi.Repair, 1<<40)
	if q.offer(urgent) {
		t.Fatal("the queue has no bound")
	}
	q.replace(leaderapi.Repair, []*Task{urgent, newTask(leaderapi.Repair, 3)})
	q.assign(roomy(), epoch)
	if !slices.Equal(q.gens(1), []uint64{3, 1 << 40}) || len(q.unique) != 2 {
		t.Fatalf("%v run, of %d", q.gens(1), len(q.unique))
	}
}

func TestQueueNeverLosesATaskOrOverfillsAStager(t *testing.T) {
	for seed := range uint64(200) {
		rng, q, now := rand.New(rand.NewPCG(seed, 0)), newQueue(time.Second), epoch
		open := map[taskKey]bool{}
		for range 300 {
			now = now.Add(time.Duration(rng.IntN(300)) * time.Millisecond)
			stager := catalog.NodeID(1 + rng.IntN(3))
			switch w := q.workers[stager]; rng.IntN(3) {
			case 0:
				job := newTask(leaderapi.Kind(rng.IntN(int(leaderapi.Audit))), rng.Uint64N(20), stager)
				job.Memory = 1 + rng.Int64N(60)
				open[taskKey{job.Kind, job.Gen}] = q.offer(job)
			case 1:
				q.arrive(leaderapi.Poll{Stager: stager, Memory: 100}, now)
			case 2:
				if w == nil {
					break
				}
				for id, job := range w.tasks {
					job.sent = true
					if job.Gen%2 == 0 {
						q.end(job, id)
						delete(open, taskKey{job.Kind, job.Gen})
					}
				}
			}
			q.assign(roomy(), now)
			tasks := len(slices.Concat(q.waiting[:]...))
			for _, w := range q.workers {
				var used int64
				for _, job := range w.tasks {
					tasks, used = tasks+1, used+job.Memory
				}
				if used > w.memory {
					t.Fatalf("seed %d: a stager has %d bytes of jobs", seed, used)
				}
			}
			if tasks != len(open) || tasks != len(q.unique) {
				t.Fatalf("seed %d: the queue has %d tasks of %d", seed, tasks, len(open))
			}
		}
	}
}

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
