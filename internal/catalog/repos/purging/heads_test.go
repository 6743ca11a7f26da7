package purging_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/trees"
)

func TestAPurgeIsRefusedIfItsCheckIsOutOfDate(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	weights := r.Put(repo, "w.bin", trees.Large, "weights")
	old := r.Commit(repo, weights).String()
	r.Commit(repo, trees.Change{Path: "w.bin"})
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: "side"})
	check := func() purging.PurgeChecked {
		return purging.PurgeChecked{purging.Purge{r.Admin, repo, []catalog.SHA256{weights.SHA256}}, catalogtest.Ask(r, purging.ListHeads{Repo: repo}).LastCommand, 0}
	}
	commitAs := func(kind trees.EntryKind, path string) {
		c := weights
		c.Kind, c.Path = kind, path
		catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, Rev: "side", Summary: "copy", Changes: []trees.Change{c}})
	}
	for _, meanwhile := range []func(){
		func() {
			catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: "v1", From: old})
		},
		func() { catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: "stable", From: old}) },
		func() {
			catalogtest.Do(r, branching.SetBranch{User: r.Admin, Repo: repo, Name: "side", From: old, Overwrite: true})
		},
		func() { commitAs(trees.Large, "large") },
		func() { commitAs(trees.Stored, "regular") },
	} {
		purge := check()
		meanwhile()
		catalogtest.Refuses(r, repos.StaleCheck, purge)
	}
	catalogtest.Refuses(r, repos.StaleCheck, check().Purge) // from a gateway that has yet to hear of version 2

	purge := check()
	r.Commit(repo, r.Put(repo, "w.bin", trees.Large, "next"))
	if catalogtest.Do(r, purge).Files != 1 {
		t.Error("nothing was purged")
	}
	catalogtest.Refuses(r, repos.StaleCheck, branching.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: "v2", From: old})
}
