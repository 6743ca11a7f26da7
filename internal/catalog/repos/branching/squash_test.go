package branching_test

import (
	"fmt"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
)

func TestASquashReportsWhatBackgroundStepsFreedToo(t *testing.T) {
	const count = 3000
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	var added []trees.Change
	for i := range count {
		added = append(added, r.Put(repo, fmt.Sprint("old/", i), trees.Large, fmt.Sprint(1000+i)))
	}
	r.Commit(repo, added...)
	r.Commit(repo, trees.Change{Path: "old"})
	catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "main", Summary: "squash"})
	var freed largefiles.Freed
	for step := (trash.Reclaimed{More: true}); step.More; freed.Add(step.Freed) {
		catalogtest.Do(r, lifecycle.Release{})
		step = catalogtest.Do(r, trash.Reclaim{User: r.Admin, Repo: repo})
	}
	if freed.Files != count || freed.Bytes != 4*count {
		t.Errorf("it reports %+v", freed)
	}
}

// fill gives a new branch a history with so many files that nothing else has, and that its head has not.
func fill(r *catalogtest.Rig, repo catalog.RepoID, branch string, count int) {
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: branch})
	var added []trees.Change
	for i := range count {
		added = append(added, r.Put(repo, fmt.Sprint("old/", i), trees.Large, fmt.Sprint(branch, 1000+i)))
	}
	for _, changes := range [][]trees.Change{added, {{Path: "old"}}} {
		catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, Rev: branch, Summary: "data", Changes: changes})
	}
}

func TestEachSquashReportsOnlyWhatItFrees(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	want := map[uint64]int{1: 3000, 2: 1000}
	fill(r, repo, "a", want[1])
	fill(r, repo, "b", want[2])
	fill(r, repo, "c", 500)
	catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "a", Summary: "squash", Request: 1})
	catalogtest.Do(r, lifecycle.Release{})
	catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "b", Summary: "squash", Request: 2})
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Name: "c"})
	for _, request := range []uint64{2, 1} {
		var freed largefiles.Freed
		for step := (trash.Reclaimed{More: true}); step.More; freed.Add(step.Freed) {
			step = catalogtest.Do(r, trash.Reclaim{User: r.Admin, Repo: repo, Request: request})
		}
		if freed.Files != want[request] || freed.Bytes != 5*int64(want[request]) {
			t.Errorf("a squash that freed %d files reports %+v", want[request], freed)
		}
	}
}

func TestALaterSquashDropsAnAbandonedReport(t *testing.T) {
	for wait, want := range map[time.Duration]int{time.Minute: 3, 2 * time.Hour: 0} {
		r := catalogtest.New(t)
		repo := r.NewRepo("admin/model")
		fill(r, repo, "a", 3)
		catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "a", Summary: "squash", Request: 1})
		r.Now = r.Now.Add(wait)
		catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "main", Summary: "squash", Request: 2})
		if got := catalogtest.Do(r, trash.Reclaim{User: r.Admin, Repo: repo, Request: 1}); got.Files != want {
			t.Errorf("after %v the report has %+v", wait, got)
		}
	}
}

func TestASquashIsHeldByAnUndoOnlyUntilThatIsIdle(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	fill(r, repo, "a", 3)
	fill(r, repo, "b", 1000)
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Name: "b"})
	repostest.ReleaseAll(r)
	catalogtest.Do(r, repostest.UndoOfNewest(r))
	catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "a", Summary: "squash", Request: 1})
	reclaim := trash.Reclaim{User: r.Admin, Repo: repo, Request: 1}
	step := catalogtest.Do(r, reclaim)
	if !step.Held || !step.More {
		t.Fatalf("during the undo it answers %+v", step)
	}
	r.Now = r.Now.Add(2 * time.Minute)
	var freed largefiles.Freed
	for ; step.More; freed.Add(step.Freed) {
		if step = catalogtest.Do(r, reclaim); step.Held {
			t.Fatal("an undo that nobody is finishing holds it")
		}
	}
	if freed.Files != 3 {
		t.Errorf("it reports %+v", freed)
	}
	repostest.Recount(r, repo)
}
