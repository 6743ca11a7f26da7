package repos_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
)

func wantUsed(r *catalogtest.Rig, owner catalog.UserID, want int64) {
	r.T.Helper()
	var sum int64
	for repo := range repos.All(r.View()) {
		if repo.Owner == owner {
			sum += repo.Bytes
		}
	}
	if q := catalogtest.Ask(r, repos.GetQuota{Owner: owner}); q.Used != want || sum != want {
		r.T.Fatalf("the quota has %d bytes used and the repositories %d, want %d", q.Used, sum, want)
	}
}

func TestQuotaFollowsEveryChangeAndLetsNoneGrowPastIt(t *testing.T) {
	r := catalogtest.New(t)
	lab := catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation}).ID
	repo, other := r.NewRepo("lab/run"), r.NewRepo("admin/other")
	file := func(repo catalog.RepoID, letter string, n int) repos.Change {
		return r.Put(repo, "w.bin", repos.Large, strings.Repeat(letter, n))
	}
	first := file(repo, "a", 40)
	r.Commit(repo, first)
	r.Commit(other, file(other, "o", 30))
	catalogtest.Refuses(r, catalog.Forbidden, repos.SetQuota{By: r.NewUser("ann"), Owner: "lab", Limit: 100})
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 100})

	// Both uploads fit when they begin, and only one at its commit.
	second, third := file(repo, "b", 40), file(repo, "c", 40)
	r.Commit(repo, second)
	late := repos.MakeCommit{User: r.Admin, Repo: repo, Summary: "late", Changes: []repos.Change{third}}
	catalogtest.Refuses(r, repos.OverQuota, late)
	late.NewPull = true
	catalogtest.Refuses(r, repos.OverQuota, late)
	move := repos.MoveRepo{User: r.Admin, Repo: other, To: "lab/other"}
	catalogtest.Refuses(r, repos.OverQuota, move)
	copying := repos.ContinueDuplicate{User: r.Admin, Repo: catalogtest.Do(r, repos.BeginDuplicate{User: r.Admin, Source: other, Name: "lab/copy"})}
	catalogtest.Refuses(r, repos.OverQuota, copying)
	wantUsed(r, lab, 80)

	catalogtest.Do(r, repos.Purge{User: r.Admin, Repo: repo, SHA256s: []catalog.SHA256{first.SHA256}})
	catalogtest.Do(r, copying)
	catalogtest.Do(r, move)
	wantUsed(r, lab, 100)

	// Far over its quota, an owner can still rename and delete.
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 1})
	catalogtest.Do(r, repos.MoveRepo{User: r.Admin, Repo: other, To: "lab/renamed"})
	r.Commit(repo, repos.Change{Path: "w.bin"})
	catalogtest.Do(r, repos.Squash{User: r.Admin, Repo: repo, Summary: "squash"})
	catalogtest.Do(r, repos.Release{})
	wantUsed(r, lab, 60)
	catalogtest.Do(r, repos.MoveRepo{User: r.Admin, Repo: other, To: "admin/other"})
	catalogtest.Do(r, repos.DeleteRepo{User: r.Admin, Repo: copying.Repo})
	wantUsed(r, lab, 0)
}

func TestQuotaIsCountedInStepsWhileRepositoriesChange(t *testing.T) {
	r := catalogtest.New(t)
	var all []catalog.RepoID
	for i := range 12_000 {
		all = append(all, r.NewRepo(fmt.Sprint("admin/r", i)))
	}
	grow := func(content string) {
		for _, repo := range []catalog.RepoID{all[0], all[len(all)-1]} {
			r.Commit(repo, r.Put(repo, "w.bin", repos.Large, content))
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
	wantUsed(r, r.Admin, 4)
}
