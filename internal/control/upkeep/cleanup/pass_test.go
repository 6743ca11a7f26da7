package cleanup_test

import (
	"testing"
	"time"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

func TestNewLeaderNeitherSkipsNorRepeatsCleanup(t *testing.T) {
	r := upkeeptest.NewRig(t, 0, 0)
	passesAfterElection := func(every time.Duration) uint64 {
		r.Config.GCEvery = every
		r.Elect()
		must.Do(r.Cleaner.PassIfDue())
		return must.Get(r.Tenure.Meta()).CleanupPass
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, files.Sweep{})) // its leader died part-way
	if n := passesAfterElection(time.Hour); n != 2 {
		t.Fatalf("%d passes began, so the unfinished one was not made up for", n)
	}
	if n := passesAfterElection(time.Hour); n != 2 {
		t.Fatalf("%d passes began, so an election started one early", n)
	}
	if n := passesAfterElection(-time.Hour); n != 3 {
		t.Fatalf("%d passes began, so an election put off one that was due", n)
	}
}
