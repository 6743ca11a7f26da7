package committing_test

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

func TestDeletingAFileSparesTheFolderThatTakesItsName(t *testing.T) {
	for version, want := range map[catalog.Version][]string{catalog.V4: nil, catalog.Latest: {"w/0", "w/deep/1"}} {
		r := catalogtest.NewAt(t, version)
		repo := r.NewRepo("admin/m")
		r.Commit(repo, r.Put(repo, "w", trees.Large, "old"))
		r.Commit(repo, r.Put(repo, "w/0", trees.Large, "old"), r.Put(repo, "w/deep/1", trees.Large, "new"), trees.Change{Path: "w"})
		var got []string
		for _, e := range r.List(repo, catalogtest.Ask(r, revisions.Resolve{Repo: repo}).Root, 100) {
			if e.Kind == trees.Large {
				got = append(got, e.Name)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("at version %d the commit has %q, want %q", version, got, want)
		}
	}
}

func TestDeletingAFileThatIsGoneDropsNothingThatTheCommitWrites(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	changes := []trees.Change{r.Put(repo, "w/deep/1", trees.Inline, "new"), {Path: "w"}}
	catalogtest.Refuses(r, trees.EntryNotFound, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "split", Changes: changes})
}
