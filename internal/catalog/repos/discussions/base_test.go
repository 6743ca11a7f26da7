package discussions_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/trees"
)

func TestAMergeLeavesOutNothingThatItsPullRequestStartedFrom(t *testing.T) {
	for _, squashed := range []bool{false, true} {
		r := catalogtest.New(t)
		repo := r.NewRepo("admin/model")
		commit := func(path, content string, pull bool, parent string) committing.Committed {
			return catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: content, NewPull: pull, Parent: parent,
				Changes: []trees.Change{r.Put(repo, path, trees.Inline, content)}})
		}
		merge := func(pull committing.Committed) discussions.Merge {
			return discussions.Merge{User: r.Admin, Repo: repo, Num: pull.Pull}
		}
		old := commit("weights", "old", false, "")
		first := commit("weights", "new", true, "")
		second := commit("config", "new", true, first.ID.String())
		commit("log", "the branch moves on", false, "")
		apart := commit("card", "from an earlier commit of the branch", true, old.ID.String())
		if squashed {
			catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "main", Summary: "squash"})
		}

		catalogtest.Refuses(r, catalog.Exists, merge(second))
		catalogtest.Do(r, merge(first))
		commit("weights", "newer", false, "")
		catalogtest.Do(r, merge(second))
		catalogtest.Do(r, merge(apart))
	}
}
