package quotas_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/trees"
)

func TestQuotaFollowsEveryChangeAndLetsNoneGrowPastIt(t *testing.T) {
	r := catalogtest.New(t)
	lab := catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation}).ID
	repo, other := r.NewRepo("lab/run"), r.NewRepo("admin/other")
	file := func(repo catalog.RepoID, letter string, n int) trees.Change {
		return r.Put(repo, "w.bin", trees.Large, strings.Repeat(letter, n))
	}
	first := file(repo, "a", 40)
	r.Commit(repo, first)
	r.Commit(other, file(other, "o", 30))
	catalogtest.Refuses(r, catalog.Forbidden, repos.SetQuota{By: r.NewUser("ann"), Owner: "lab", Limit: 100})
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 100})

	// Both uploads fit when they begin, and only one at its commit.
	second, third := file(repo, "b", 40), file(repo, "c", 40)
	r.Commit(repo, second)
	late := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "late", Changes: []trees.Change{third}}
	catalogtest.Refuses(r, quotas.OverQuota, late)
	late.NewPull = true
	catalogtest.Refuses(r, quotas.OverQuota, late)
	move := lifecycle.MoveRepo{User: r.Admin, Repo: other, To: "lab/other"}
	catalogtest.Refuses(r, quotas.OverQuota, move)
	copying := lifecycle.ContinueDuplicate{User: r.Admin, Repo: catalogtest.Do(r, lifecycle.BeginDuplicate{User: r.Admin, Source: other, Name: "lab/copy"})}
	catalogtest.Refuses(r, quotas.OverQuota, copying)
	repostest.WantUsed(r, lab, 80)

	catalogtest.Do(r, purging.Purge{User: r.Admin, Repo: repo, SHA256s: []catalog.SHA256{first.SHA256}})
	catalogtest.Do(r, copying)
	catalogtest.Do(r, move)
	repostest.WantUsed(r, lab, 100)

	// Far over its quota, an owner can still rename and delete.
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 1})
	catalogtest.Do(r, lifecycle.MoveRepo{User: r.Admin, Repo: other, To: "lab/renamed"})
	r.Commit(repo, trees.Change{Path: "w.bin"})
	catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Summary: "squash"})
	catalogtest.Do(r, lifecycle.Release{})
	repostest.WantUsed(r, lab, 60)
	catalogtest.Do(r, lifecycle.MoveRepo{User: r.Admin, Repo: other, To: "admin/other"})
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: copying.Repo})
	repostest.WantUsed(r, lab, 0)
}

func TestQuotaIsCountedInStepsWhileRepositoriesChange(t *testing.T) {
	t.Parallel()
	r := catalogtest.New(t)
	var all []catalog.RepoID
	for i := range 12_000 {
		all = append(all, r.NewRepo(fmt.Sprint("admin/r", i)))
	}
	grow := func(content string) {
		for _, repo := range []catalog.RepoID{all[0], all[len(all)-1]} {
			r.Commit(repo, r.Put(repo, "w.bin", trees.Large, content))
		}
	}
	grow("a")
	set := repos.SetQuota{By: r.Admin, Owner: "admin", Limit: 100}
	if q := catalogtest.Do(r, set); q.Uncounted == 0 || q.Limit != 0 {
		t.Fatalf("one step gave %+v", q)
	}
	grow("b") // on each side of the count's position
	for catalogtest.Do(r, set).Uncounted != 0 {
	}
	repostest.WantUsed(r, r.Admin, 4)
}

func TestAQuotaOnStoredBytesGoesByTheLeadersCount(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/run")
	step := func(letter string, size int) committing.MakeCommit {
		return committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "step", Changes: []trees.Change{r.Put(repo, "w.bin", trees.Large, strings.Repeat(letter, size))}}
	}
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "admin", Limit: 100, OnStored: true})
	catalogtest.Refuses(r, quotas.OverQuota, step("a", 101))
	for _, letter := range []string{"b", "c", "d"} {
		catalogtest.Do(r, step(letter, 90))
		catalogtest.Do(r, quotas.NoteStored{Owner: r.Admin, Bytes: 99})
	}
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: repo})
	repo = r.NewRepo("admin/next")
	catalogtest.Do(r, quotas.NoteStored{Owner: r.Admin, Bytes: 100}) // This count is older than the deletion.
	catalogtest.Do(r, step("e", 90))
	catalogtest.Do(r, step("f", 90))
	catalogtest.Refuses(r, quotas.OverQuota, step("g", 1))
	r.Commit(repo, trees.Change{Path: "w.bin"})

	catalogtest.Do(r, quotas.NoteStored{Owner: r.Admin, Bytes: 50})
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "admin", Limit: 100})
	catalogtest.Refuses(r, quotas.OverQuota, step("g", 1))
}
