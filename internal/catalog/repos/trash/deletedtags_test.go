package trash_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
)

func deleteTags(r *catalogtest.Rig, repo catalog.RepoID, names ...string) {
	for _, name := range names {
		catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: name})
		catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Tag: true, Name: name})
	}
}

func wantHolding(r *catalogtest.Rig, repo catalog.RepoID, want int) {
	r.T.Helper()
	if got := len(slices.Collect(revisions.DeletedTags(r.View(), repo))); got != want {
		r.T.Fatalf("%d deleted tags hold commits, want %d", got, want)
	}
	repostest.Recount(r, repo)
}

func numbered(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("t", i))
	}
	return names
}

func TestAWriterCanForgetDeletedTags(t *testing.T) {
	r := catalogtest.New(t)
	repo, other := r.NewRepo("admin/model"), r.NewRepo("admin/other")
	deleteTags(r, repo, numbered(700)...)
	deleteTags(r, other, "t1", "u")
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: "live"})
	catalogtest.Refuses(r, catalog.Forbidden, trash.ForgetTags{User: r.NewUser("eve"), Repo: repo})
	catalogtest.Refuses(r, catalog.Exists, trash.ForgetTags{User: r.Admin, Repo: repo, Name: "live"})
	for _, name := range []string{"t", "u"} {
		catalogtest.Refuses(r, catalog.NotFound, trash.ForgetTags{User: r.Admin, Repo: repo, Name: name})
	}
	catalogtest.Do(r, trash.ForgetTags{User: r.Admin, Repo: repo, Name: "t1"})
	wantHolding(r, repo, 699)
	for catalogtest.Do(r, trash.ForgetTags{User: r.Admin, Repo: repo}).More {
		continue
	}
	wantHolding(r, repo, 0)
	wantHolding(r, other, 2)
}

func TestAPassGoesThroughAllDeletedTagsInSteps(t *testing.T) {
	r := catalogtest.New(t)
	young, old := r.NewRepo("admin/young"), r.NewRepo("admin/old")
	deleteTags(r, old, numbered(700)...)
	r.Now = r.Now.Add(time.Hour)
	deleteTags(r, young, "t1")
	for _, left := range []int{1, 0} {
		for catalogtest.Do(r, trash.LetGoOfTags{Age: time.Hour}) {
			continue
		}
		wantHolding(r, old, 0)
		wantHolding(r, young, left)
		r.Now = r.Now.Add(time.Hour)
	}
}
