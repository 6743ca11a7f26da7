package browsing_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

func TestListingOfLongPathsComesInSmallerPages(t *testing.T) {
	r := catalogtest.New(t)
	repo, folder := r.NewRepo("admin/model"), strings.Repeat(strings.Repeat("x", 250)+"/", 4)
	var changes []trees.Change
	for i := range 3000 {
		changes = append(changes, trees.Change{Path: fmt.Sprint(folder, i), Kind: trees.Inline})
	}
	r.Commit(repo, changes...)
	root := catalogtest.Ask(r, revisions.Resolve{Repo: repo}).Root
	if first := catalogtest.Ask(r, browsing.ListTree{Repo: repo, Root: root, Recursive: true}); first.Next == "" || len(r.List(repo, root, 0)) != 3004 {
		t.Errorf("the first page has %d entries, and all have %d", len(first.Entries), len(r.List(repo, root, 0)))
	}
}
