package catalog_test

import (
	"reflect"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
)

func TestACommitOfLargeFilesChangesOnlyItsRepository(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	before := r.View().Meta().Versions
	r.Commit(repo, r.Put(repo, "weights", trees.Large, "1"), r.Put(repo, "config.json", trees.Inline, "{}"))
	after := r.View().Meta().Versions
	want := []catalog.RepoChange{{Command: after.Names, Previous: before.Names, Repos: []catalog.RepoID{repo}}}
	if got := catalogtest.Ask(r, catalog.ListChanges{Since: before.Names}); !reflect.DeepEqual(got, want) || after.Data != before.Data {
		t.Errorf("the changes are %+v, and the versions went from %+v to %+v", got, before, after)
	}
}

func TestAQueryThatLooksAcrossRepositoriesHasNoNarrowScope(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	for _, q := range []any{repos.ListRepos{}, files.GetFile{Repo: repo}, repos.FindFiles{User: r.Admin, Repo: repo, SHA256s: []catalog.SHA256{{1}}}} {
		if scope := catalog.Answer(r.View(), catalog.NewRequest(q)).Scope; scope.Narrow {
			t.Errorf("%T has the scope %+v", q, scope)
		}
	}
}
