package threads_test

import (
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/threads"
)

func TestThreadStaysSmallEnoughToRead(t *testing.T) {
	r := catalogtest.New(t)
	repo, long := r.NewRepo("admin/model"), strings.Repeat("x", threads.MaxComment)
	num := catalogtest.Do(r, discussions.OpenDiscussion{User: r.Admin, Repo: repo, Title: "talk"}).Num
	comment := discussions.Discuss{User: r.Admin, Repo: repo, Num: num, Type: threads.Commented, Comment: long}
	for range threads.MaxThreadText / threads.MaxComment {
		catalogtest.Do(r, comment)
	}
	catalogtest.Refuses(r, catalog.Invalid, comment)
	catalogtest.Refuses(r, catalog.Invalid, discussions.EditComment{User: r.Admin, Repo: repo, Num: num, Event: 1, Text: long})
	catalogtest.Do(r, discussions.EditComment{User: r.Admin, Repo: repo, Num: num, Event: 2, Hide: true})
	catalogtest.Do(r, comment)
}
