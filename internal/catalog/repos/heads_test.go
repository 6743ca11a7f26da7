package repos_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
)

func TestAPurgeIsRefusedIfItsCheckIsOutOfDate(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	weights := r.Put(repo, "w.bin", repos.Large, "weights")
	old := r.Commit(repo, weights).String()
	r.Commit(repo, repos.Change{Path: "w.bin"})
	catalogtest.Do(r, repos.CreateRef{User: r.Admin, Repo: repo, Name: "side"})
	check := func() repos.PurgeChecked {
		return repos.PurgeChecked{repos.Purge{r.Admin, repo, []catalog.SHA256{weights.SHA256}}, catalogtest.Ask(r, repos.ListHeads{Repo: repo}).LastCommand, 0}
	}
	commitAs := func(kind repos.EntryKind, path string) {
		c := weights
		c.Kind, c.Path = kind, path
		catalogtest.Do(r, repos.MakeCommit{User: r.Admin, Repo: repo, Rev: "side", Summary: "copy", Changes: []repos.Change{c}})
	}
	for _, meanwhile := range []func(){
		func() {
			catalogtest.Do(r, repos.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: "v1", From: old})
		},
		func() { catalogtest.Do(r, repos.CreateRef{User: r.Admin, Repo: repo, Name: "stable", From: old}) },
		func() {
			catalogtest.Do(r, repos.SetBranch{User: r.Admin, Repo: repo, Name: "side", From: old, Overwrite: true})
		},
		func() { commitAs(repos.Large, "large") },
		func() { commitAs(repos.Stored, "regular") },
	} {
		purge := check()
		meanwhile()
		catalogtest.Refuses(r, repos.StaleCheck, purge)
	}
	catalogtest.Refuses(r, repos.StaleCheck, check().Purge) // from a gateway that has yet to hear of version 2

	purge := check()
	r.Commit(repo, r.Put(repo, "w.bin", repos.Large, "next"))
	if catalogtest.Do(r, purge).Files != 1 {
		t.Error("nothing was purged")
	}
	catalogtest.Refuses(r, repos.StaleCheck, repos.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: "v2", From: old})
}
