package branching_test

import (
	"fmt"
	"testing"

	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/lifecycle"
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
