package upkeep

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/must"
)

// check stands for a stager that finds pieces good or bad. read counts its reads of each.
func (r *rig) check(t *testing.T, bad func(storage.Location) bool) (read func() map[storage.Location]int) {
	ctx, stop := context.WithCancel(r.ctx)
	reads := map[storage.Location]int{}
	var stager sync.WaitGroup
	r.began = time.Time{}
	stager.Go(func() {
		for ctx.Err() == nil {
			jobs, _ := r.poll(ctx, leaderapi.Poll{Stager: 1, Memory: 1 << 30})
			for _, job := range jobs {
				result := leaderapi.Result{Stager: 1, ID: job.ID}
				for _, at := range job.Check {
					reads[at]++
					if bad(at) {
						result.Bad = append(result.Bad, at)
					} else {
						result.Good = append(result.Good, at)
					}
				}
				if _, err := r.done(r.ctx, result); err != nil {
					t.Error(err)
				}
			}
		}
	})
	return func() map[storage.Location]int { stop(); stager.Wait(); return reads }
}

func (r *rig) missing() (pieces []storage.Location) {
	r.control.View(func(v *catalog.View) {
		for g := range storage.Generations(v, 0) {
			for at, p := range g.Pieces() {
				if p.Missing {
					pieces = append(pieces, at)
				}
			}
		}
	})
	return pieces
}

func inOrder(i int) catalog.NodeID { return catalog.NodeID(4 + i) }

func TestRoutineAuditsReachEveryShardButYieldToUsers(t *testing.T) {
	r := newRig(t, 30, 1)
	var shards []storage.Location
	for range 20 {
		shards = append(shards, r.place(inOrder)...)
	}
	read := r.check(t, func(at storage.Location) bool { return at == shards[11] })
	r.AuditEvery = time.Nanosecond
	step := r.auditor()
	r.noteBusy()
	if step() != nil || r.audited.Load() != 0 {
		t.Error("audits ran at full pace beside users")
	}
	r.mu.Lock()
	r.busyAt = time.Time{}
	r.mu.Unlock()
	for range 2 { // from a random start to the end, and then from the first
		must.Do(step())
	}
	if reads, missing := read(), r.missing(); len(reads) != 20*30 || !slices.Equal(missing, shards[11:12]) {
		t.Fatalf("%d shards were read, and %v are missing", len(reads), missing)
	}
}

func TestNewLeaderGoesOnWhereTheAuditStopped(t *testing.T) {
	r := newRig(t, 30, 1)
	var gens []uint64
	for range 20 {
		gens = append(gens, r.place(inOrder)[0].Gen)
	}
	began := time.Now()
	must.Get(remote.Do(r.ctx, r.Cluster, storage.NoteAudit{Position: storage.AuditPosition{Round: 1, Next: gens[15]}}))
	r.AuditEvery, r.busyAt = time.Nanosecond, time.Time{}
	read := r.check(t, func(storage.Location) bool { return false })
	step := r.auditor()
	must.Do(step())
	reads := read()
	for at := range reads {
		if at.Gen < gens[15] || len(reads) != 5*30 {
			t.Fatalf("%d shards were read, among them %v", len(reads), at)
		}
	}
	r.noteBusy()
	must.Do(step())
	r.control.View(func(v *catalog.View) {
		if at, _ := storage.AuditProgress(v); at != (storage.AuditPosition{Round: 2, Next: 1}) {
			t.Errorf("the next leader would start at %+v", at)
		}
	})
	if age := must.Get(r.describe()).UnauditedAgeSeconds; age <= 0 || age > time.Since(began).Seconds() {
		t.Errorf("the oldest unaudited age is %v s", age)
	}
}

func TestUnauditedAgeFollowsTheOldestBundle(t *testing.T) {
	r, rng := newRig(t, 0, 0), rand.New(rand.NewPCG(1, 1))
	var times []time.Time // before each note
	for step := range 35 {
		at := storage.AuditPosition{Round: uint64(1 + step/10), Next: uint64(1 + step%10)}
		times = append(times, time.Now())
		must.Get(remote.Do(r.ctx, r.Cluster, storage.NoteAudit{Position: at}))
		stale := storage.AuditPosition{Round: at.Round, Next: rng.Uint64N(at.Next)} // from a deposed leader
		must.Get(remote.Do(r.ctx, r.Cluster, storage.NoteAudit{Position: stale}))
		r.control.View(func(v *catalog.View) {
			oldest := append(times, time.Now())[max(step-10, 0):] // the next bundle was last read a round ago
			if got, since := storage.AuditProgress(v); got != at || since.Before(oldest[0]) || since.After(oldest[1]) {
				t.Errorf("at %+v the catalog has %+v, and all audited since %v, not %v", at, got, since, oldest[0])
			}
		})
	}
}

func TestOneBadShardLeadsToTheOthersOnItsHost(t *testing.T) {
	r := newRig(t, 30, 1)
	var shards []storage.Location
	for range 150 {
		shards = append(shards, r.place(inOrder)...)
	}
	// The search starts near the end, wraps round, and stops after a long clean run.
	bad := []storage.Location{shards[3], shards[30], shards[140], shards[149]}
	read := r.check(t, func(at storage.Location) bool { return slices.Contains(bad, at) })
	must.Get(r.suspect(r.ctx, []storage.Location{shards[140], shards[141], {Node: 4, Gen: 1 << 40}}))
	for deadline := time.Now().Add(time.Minute); len(r.missing()) < len(bad) && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		must.Do(r.auditSuspects())
	}
	r.work.Wait()
	if reads, missing := read(), r.missing(); len(reads) > 120 || !slices.Equal(missing, bad) {
		t.Fatalf("%d shards were read, and %v are missing", len(reads), missing)
	}
}
