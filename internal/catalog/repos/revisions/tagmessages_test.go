package revisions_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
)

func TestTheMessagesOfARepositorysTagsAreBounded(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	tag := func(repo catalog.RepoID, name string, size int) branching.CreateRef {
		return branching.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: name, Message: strings.Repeat("m", size)}
	}
	for i := range revisions.MaxTagMessages / revisions.MaxMessage {
		catalogtest.Do(r, tag(repo, fmt.Sprint("v", i), revisions.MaxMessage))
	}
	for _, repo := range []catalog.RepoID{repo, repostest.Duplicate(r, r.Admin, repo, "admin/copy")} {
		catalogtest.Refuses(r, catalog.Invalid, tag(repo, "long", 1))
		catalogtest.Do(r, tag(repo, "plain", 0))
		catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Tag: true, Name: "v0"})
		catalogtest.Do(r, tag(repo, "long", revisions.MaxMessage))
	}
}
