package branching_test

import (
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
)

func TestNamesThatClientsCannotUseAreRefused(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	ref := func(name string, tag bool) branching.CreateRef {
		return branching.CreateRef{User: r.Admin, Repo: repo, Name: name, Tag: tag}
	}
	for _, name := range []string{"exp/a/b", "exp/a/c", "exp/a-b", "ex", "HEADS/a", strings.Repeat("a", 250)} {
		catalogtest.Do(r, ref(name, false))
	}
	catalogtest.Do(r, ref("v1", true))
	for _, name := range []string{"exp", "exp/a", "exp/a/b/c/d", "main/a", "v1/fix", "refs", "HEAD/a", strings.Repeat("a1", 32), strings.Repeat("z", 251)} {
		catalogtest.Refuses(r, catalog.Invalid, ref(name, false))
		catalogtest.Refuses(r, catalog.Invalid, ref(name, true))
	}

	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Name: "ex"})
	catalogtest.Do(r, ref("ex/new", false))
	undo := repostest.UndoOfNewest(r)
	catalogtest.Refuses(r, catalog.Exists, undo)
	for _, undo.As = range []string{"exp", "main/a", "v1/fix"} {
		catalogtest.Refuses(r, catalog.Exists, undo)
	}
	undo.As = "former"
	repostest.Finish(r, undo)

	for _, name := range []string{"docs", "Model", "buckets"} {
		catalogtest.Refuses(r, catalog.Invalid, accounts.AddAccount{By: r.Admin, Name: name, Kind: accounts.Organisation})
	}
}

func TestABranchNeverHidesATag(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	tagged := catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: "v1", Tag: true})
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: "v1"})
	commit := committing.MakeCommit{User: r.Admin, Repo: repo, Rev: "v1", Summary: "s", Changes: []trees.Change{r.Put(repo, "a", trees.Inline, "a")}}
	catalogtest.Refuses(r, catalog.Invalid, commit)
	commit.Rev = "refs/heads/v1"
	head := catalogtest.Do(r, commit).ID
	if catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: "v1"}).ID != tagged || catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: commit.Rev}).ID != head {
		t.Error("the short name must give the tag, and the full name the branch")
	}
	catalogtest.Refuses(r, catalog.Invalid, branching.DeleteRef{User: r.Admin, Repo: repo, Name: "v1", Tag: true})
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Name: "v1"})
	repostest.Finish(r, repostest.UndoOfNewest(r))
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: "dev"})
	catalogtest.Refuses(r, catalog.Invalid, branching.CreateRef{User: r.Admin, Repo: repo, Name: "dev", Tag: true})
}

func TestASquashedPullRequestCanBeUndoneAndMerged(t *testing.T) {
	r := catalogtest.New(t)
	repo, pull := r.NewRepo("admin/m"), refname.PullRef(1)
	base := r.Commit(repo, r.Put(repo, "deleted here", trees.Inline, "a"), r.Put(repo, "deleted on main", trees.Inline, "b"))
	catalogtest.Do(r, discussions.OpenDiscussion{User: r.Admin, Repo: repo, Title: "t", Pull: true})
	for _, change := range []trees.Change{r.Put(repo, "w", trees.Large, "first"), {Path: "deleted here"}, r.Put(repo, "w", trees.Large, "second")} {
		catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, Rev: pull, Summary: "s", Changes: []trees.Change{change}})
	}
	r.Commit(repo, trees.Change{Path: "deleted on main"})
	head := func(rev string) revisions.Commit { return catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: rev}) }
	before := head(pull)
	squash := func() {
		catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: pull, Summary: "one"})
		freed := catalogtest.Do(r, trash.Reclaim{User: r.Admin, Repo: repo}).Freed
		if now := head(pull); now.Parent != base || now.Tree != before.Tree || freed.Bytes != int64(len("first")) {
			t.Fatalf("the squash left %+v, and freed %+v", now, freed)
		}
		repostest.Recount(r, repo)
	}
	squash()
	repostest.Finish(r, repostest.UndoOfNewest(r))
	if head(pull).ID != before.ID {
		t.Fatal("the undo did not bring the commits back")
	}
	squash()

	open := discussions.Discuss{User: r.Admin, Repo: repo, Num: 1, Type: threads.StatusChanged, Value: "open"}
	catalogtest.Do(r, open)
	catalogtest.Do(r, discussions.Merge{User: r.Admin, Repo: repo, Num: 1})
	catalogtest.Refuses(r, catalog.Invalid, open)
	if files := r.List(repo, head("main").Root, 10); !slices.EqualFunc(files, []string{"w"}, func(e trees.TreeEntry, name string) bool { return e.Name == name }) {
		t.Errorf("the merge left %+v", files)
	}
}
