package verify_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/health"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

func TestRoutineAuditsReachEveryShardButYieldToUsers(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	var shards []storage.Location
	for range 20 {
		shards = append(shards, r.Place(upkeeptest.InOrder)...)
	}
	r.Config.AuditEvery = time.Nanosecond
	r.Elect()
	read := r.RunStager(t, func(at storage.Location) bool { return at == shards[11] })
	step := r.Auditor.AuditNext
	r.Tenure.Activity.Note(time.Now())
	if step() != nil || r.Auditor.Audited() != 0 {
		t.Error("audits ran at full pace beside users")
	}
	r.Tenure.Activity.Note(time.Time{})
	for range 2 {
		must.Do(step())
	}
	if reads, missing := read(), r.Missing(); len(reads) != 20*30 || !slices.Equal(missing, shards[11:12]) {
		t.Fatalf("%d shards were read, and %v are missing", len(reads), missing)
	}
}

func TestNewLeaderGoesOnWhereTheAuditStopped(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	var gens []uint64
	for range 20 {
		gens = append(gens, r.Place(upkeeptest.InOrder)[0].Gen)
	}
	began := time.Now()
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.NoteAudit{Position: storage.AuditPosition{Round: 1, Next: gens[15]}}))
	r.Config.AuditEvery = time.Nanosecond
	r.Elect()
	r.Tenure.Activity.Note(time.Time{})
	read := r.RunStager(t, func(storage.Location) bool { return false })
	step := r.Auditor.AuditNext
	must.Do(step())
	reads := read()
	for at := range reads {
		if at.Gen < gens[15] || len(reads) != 5*30 {
			t.Fatalf("%d shards were read, among them %v", len(reads), at)
		}
	}
	r.Tenure.Activity.Note(time.Now())
	must.Do(step())
	r.Control.View(func(v *catalog.View) {
		if at, _ := storage.AuditProgress(v); at != (storage.AuditPosition{Round: 2, Next: 1}) {
			t.Errorf("the next leader would start at %+v", at)
		}
	})
	if age := must.Get(r.Reporter.Describe()).UnauditedAgeSeconds; age <= 0 || age > time.Since(began).Seconds() {
		t.Errorf("the oldest unaudited age is %v s", age)
	}
}

func TestUnauditedAgeFollowsTheOldestBundle(t *testing.T) {
	r, rng := upkeeptest.NewRig(t, 0, 0), rand.New(rand.NewPCG(1, 1))
	var times []time.Time // before each note
	for step := range 35 {
		at := storage.AuditPosition{Round: uint64(1 + step/10), Next: uint64(1 + step%10)}
		times = append(times, time.Now())
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.NoteAudit{Position: at}))
		stale := storage.AuditPosition{Round: at.Round, Next: rng.Uint64N(at.Next)} // from a deposed leader
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.NoteAudit{Position: stale}))
		r.Control.View(func(v *catalog.View) {
			oldest := append(times, time.Now())[max(step-10, 0):] // the next bundle was last read a round ago
			if got, since := storage.AuditProgress(v); got != at || since.Before(oldest[0]) || since.After(oldest[1]) {
				t.Errorf("at %+v the catalog has %+v, and all audited since %v, not %v", at, got, since, oldest[0])
			}
		})
	}
}

func TestOneBadShardLeadsToTheOthersOnItsHost(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	var shards []storage.Location
	for range 150 {
		shards = append(shards, r.Place(upkeeptest.InOrder)...)
	}
	// The search starts near the end, wraps round, and stops after a long clean run.
	bad := []storage.Location{shards[3], shards[30], shards[140], shards[149]}
	read := r.RunStager(t, func(at storage.Location) bool { return slices.Contains(bad, at) })
	must.Get(r.Auditor.Suspect(r.Ctx, []storage.Location{shards[140], shards[141], {Node: 4, Gen: 1 << 40}}))
	for deadline := time.Now().Add(time.Minute); len(r.Missing()) < len(bad) && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		must.Do(r.Auditor.FollowUp())
	}
	r.Tenure.Wait()
	if reads, missing := read(), r.Missing(); len(reads) > 120 || !slices.Equal(missing, bad) {
		t.Fatalf("%d shards were read, and %v are missing", len(reads), missing)
	}
}

// The host answers probes and lists every shard, so only reading shows anything.
func TestHostThatDropsShardsLaterIsFoundOut(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	var shards []storage.Location
	for range 10 {
		shards = append(shards, r.Place(upkeeptest.InOrder)...)
		must.Do(r.Marker.RecordFindings(r.Ctx, leaderapi.Result{Written: shards[len(shards)-1:]}, nil))
	}
	must.Do(r.Auditor.SpotCheck(time.Now()))
	r.Tenure.Began = time.Time{}
	if jobs := must.Get(r.Dispatcher.Poll(r.Ctx, leaderapi.Poll{Stager: 1, Memory: 1 << 30})); len(jobs) > 0 {
		t.Fatal("a shard was checked before its host could have dropped it")
	}
	read := r.RunStager(t, func(at storage.Location) bool { return slices.Contains(shards[4:], at) })
	for deadline := time.Now().Add(time.Minute); len(r.Missing()) < 6 && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		must.Do(r.Auditor.SpotCheck(time.Now().Add(health.DefaultDelays.Host)))
		must.Do(r.Auditor.FollowUp())
	}
	r.Tenure.Wait()
	read()
	must.Do(r.Health.Refresh())
	if missing, state := r.Missing(), r.Picture().Node(shards[0].Node).State(); !slices.Equal(missing, shards[4:]) || state != leaderapi.Sick {
		t.Fatalf("%v are missing, and the host is %s", missing, state)
	}
}
