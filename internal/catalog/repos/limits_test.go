package repos_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
)

func TestThreadStaysSmallEnoughToRead(t *testing.T) {
	r := catalogtest.New(t)
	repo, long := r.NewRepo("admin/model"), strings.Repeat("x", repos.MaxComment)
	num := catalogtest.Do(r, repos.OpenDiscussion{User: r.Admin, Repo: repo, Title: "talk"}).Num
	comment := repos.Discuss{User: r.Admin, Repo: repo, Num: num, Type: repos.Commented, Comment: long}
	for range repos.MaxThreadText / repos.MaxComment {
		catalogtest.Do(r, comment)
	}
	catalogtest.Refuses(r, catalog.Invalid, comment)
	catalogtest.Refuses(r, catalog.Invalid, repos.EditComment{User: r.Admin, Repo: repo, Num: num, Event: 1, Text: long})
	catalogtest.Do(r, repos.EditComment{User: r.Admin, Repo: repo, Num: num, Event: 2, Hide: true})
	catalogtest.Do(r, comment)
}

func TestListingOfLongPathsComesInSmallerPages(t *testing.T) {
	r := catalogtest.New(t)
	repo, folder := r.NewRepo("admin/model"), strings.Repeat(strings.Repeat("x", 250)+"/", 4)
	var changes []repos.Change
	for i := range 3000 {
		changes = append(changes, repos.Change{Path: fmt.Sprint(folder, i), Kind: repos.Inline})
	}
	r.Commit(repo, changes...)
	root := catalogtest.Ask(r, repos.Resolve{Repo: repo}).Root
	if first := catalogtest.Ask(r, repos.ListTree{Repo: repo, Root: root, Recursive: true}); first.Next == "" || len(r.List(repo, root, 0)) != 3004 {
		t.Errorf("the first page has %d entries, and all have %d", len(first.Entries), len(r.List(repo, root, 0)))
	}
}
