package backup

import (
	"fmt"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/must"
)

func publicRepos(r *catalogtest.Rig) (names []string) {
	for repo := range repos.All(r.View()) {
		if !repo.Private {
			names = append(names, repo.Name)
		}
	}
	return names
}

// republish runs every step, and returns the repositories that it leaves private because they have changed.
func republish(r *catalogtest.Rig, c repos.Republish) (changed []string) {
	for more := true; more; more = c.From != 0 {
		step := catalogtest.Do(r, c)
		changed, c.From = append(changed, step.Changed...), step.Next
	}
	return changed
}

func TestARestoreMakesEverythingPrivateUntilItIsPublishedAgain(t *testing.T) {
	const many, users = catalog.StepWrites/3 + 10, catalog.StepWrites/2 + 10 // more than fit in one step
	r := catalogtest.New(t)
	ann := r.NewUser("ann")
	for i := range many {
		r.NewRepo(fmt.Sprint("admin/", i))
	}
	for i := range users {
		r.NewUser(fmt.Sprint("user-", i))
	}
	pushed, confirmed, deleted := r.NewRepo("admin/pushed"), r.NewRepo("admin/confirmed"), r.NewRepo("admin/deleted")
	catalogtest.Do(r, lifecycle.CreateRepo{User: ann, Type: repos.Model, Name: "ann/public"})
	catalogtest.Do(r, lifecycle.CreateRepo{User: ann, Type: repos.Model, Name: "ann/private", Private: true})
	catalogtest.Do(r, accounts.SetPrivateByDefault{By: r.Admin, Owner: "user-0", Private: true})
	privateByDefault := func() int {
		return len(slices.DeleteFunc(catalogtest.Ask(r, accounts.ListAccounts{}), func(a accounts.Account) bool { return !a.PrivateByDefault }))
	}

	must.Do(Restore{}.amend(r.DB, storage.Backup{ID: 1}, nil, 0))
	republish(r, repos.Republish{By: r.Admin, DryRun: true})
	if publicRepos(r) != nil || privateByDefault() != users+2 {
		t.Fatalf("%d repositories are public, and %d accounts are private by default", len(publicRepos(r)), privateByDefault())
	}

	for _, owner := range []string{"", "admin"} {
		catalogtest.Refuses(r, catalog.Forbidden, repos.Republish{By: ann, Owner: owner})
		catalogtest.Refuses(r, catalog.Forbidden, accounts.ReleaseDefaults{By: ann, Owner: owner})
	}
	republish(r, repos.Republish{By: ann, Owner: "ann"})
	catalogtest.Do(r, accounts.ReleaseDefaults{By: ann, Owner: "ann"})
	if got := publicRepos(r); !slices.Equal(got, []string{"ann/public"}) || privateByDefault() != users+1 {
		t.Fatalf("after Ann's turn %.5v are public, and %d accounts are private by default", got, privateByDefault())
	}

	r.Commit(pushed, r.Put(pushed, "secret", trees.Inline, "never public"))
	catalogtest.Do(r, repos.SetPrivate{User: r.Admin, Repo: confirmed, Private: true})
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: deleted})
	catalogtest.Do(r, accounts.SetPrivateByDefault{By: r.Admin, Owner: "user-1", Private: true})
	changed := republish(r, repos.Republish{By: r.Admin})
	for !catalogtest.Do(r, accounts.ReleaseDefaults{By: r.Admin}) {
	}
	if got := len(publicRepos(r)); got != many+1 || !slices.Equal(changed, []string{"admin/pushed"}) || privateByDefault() != 2 {
		t.Errorf("%d repositories are public, %v have changed, and %d accounts are private by default", got, changed, privateByDefault())
	}
}

func TestWordsWrittenSinceARestoreAreNotPublished(t *testing.T) {
	r := catalogtest.New(t)
	discussed := func(name string) catalog.RepoID {
		repo := r.NewRepo("admin/" + name)
		catalogtest.Do(r, discussions.OpenDiscussion{User: r.Admin, Repo: repo, Title: "Plans", Text: "None yet"})
		return repo
	}
	commented, retitled, edited, hidden := discussed("commented"), discussed("retitled"), discussed("edited"), discussed("hidden")
	tagged, branched, untouched := discussed("tagged"), discussed("branched"), discussed("untouched")
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: untouched, Tag: true, Name: "v1", From: "main"})
	must.Do(Restore{}.amend(r.DB, storage.Backup{ID: 1}, nil, 0))

	catalogtest.Do(r, discussions.Discuss{User: r.Admin, Repo: commented, Num: 1, Type: threads.Commented, Comment: "secret"})
	catalogtest.Do(r, discussions.Discuss{User: r.Admin, Repo: retitled, Num: 1, Type: threads.Retitled, Value: "secret"})
	catalogtest.Do(r, discussions.EditComment{User: r.Admin, Repo: edited, Num: 1, Event: 1, Text: "secret"})
	catalogtest.Do(r, discussions.EditComment{User: r.Admin, Repo: hidden, Num: 1, Event: 1, Hide: true})
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: tagged, Tag: true, Name: "v1", From: "main", Message: "secret"})
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: branched, Name: "secret", From: "main"})
	changed := republish(r, repos.Republish{By: r.Admin})
	if got := publicRepos(r); !slices.Equal(got, []string{"admin/hidden", "admin/untouched"}) || len(changed) != 5 {
		t.Errorf("%v are public, and %v have changed", got, changed)
	}
}

func TestARepositoryThatWasDeletedBeforeARestoreComesBackPrivate(t *testing.T) {
	r := catalogtest.New(t)
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: r.NewRepo("admin/before")})
	must.Do(Restore{}.amend(r.DB, storage.Backup{ID: 1}, nil, 0))
	repostest.Finish(r, repostest.UndoOfNewest(r))
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: r.NewRepo("admin/after")})
	repostest.Finish(r, repostest.UndoOfNewest(r))
	if got := publicRepos(r); !slices.Equal(got, []string{"admin/after"}) {
		t.Errorf("%v are public", got)
	}
}
