package lifecycle_test

import (
	"fmt"
	"testing"

	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/trees"
)

func TestAbandonedCopyIsReleased(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	var changes []trees.Change
	for i := range 400 {
		changes = append(changes, r.Put(repo, fmt.Sprint(i), trees.Large, fmt.Sprint(i)))
	}
	r.Commit(repo, changes...)
	id := catalogtest.Do(r, lifecycle.BeginDuplicate{User: r.Admin, Source: repo, Name: "admin/copy"})
	if catalogtest.Do(r, lifecycle.ContinueDuplicate{r.Admin, id}).Done {
		t.Fatal("one step copied everything")
	}
	catalogtest.Do(r, lifecycle.DeleteRepo{r.Admin, repo})
	catalogtest.Refuses(r, repos.RepoNotFound, lifecycle.ContinueDuplicate{r.Admin, id})
	for r.Now = r.Now.Add(2 * lifecycle.AbandonAfter); catalogtest.Do(r, lifecycle.Release{}); {
		continue
	}
	if left := r.View().Meta().LogicalBytes; left != 0 {
		t.Errorf("%d bytes are still committed", left)
	}
}
