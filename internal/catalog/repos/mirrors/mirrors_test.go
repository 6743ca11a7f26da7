package mirrors_test

import (
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/catalog/repos/repostest"
)

func TestAMirrorIsDroppedOnlyIfNobodyReadsItOrImportsIntoIt(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/copy")
	drops := func(since time.Time) bool {
		return catalogtest.Do(r, lifecycle.DropMirror{User: r.Admin, Repo: repo, Since: since})
	}
	catalogtest.Do(r, mirrors.Note{User: r.Admin, Repo: repo})
	listed := r.Now.Add(time.Hour)
	if unused := catalogtest.Ask(r, mirrors.ListUnused{Since: listed}); len(unused.Repos) != 1 {
		t.Fatalf("the unused mirrors are %v", unused)
	}
	r.Now = listed.Add(time.Second)
	catalogtest.Do(r, mirrors.Note{User: r.Admin, Repo: repo})
	if drops(listed) {
		t.Fatal("a mirror was dropped although it was read after it had been listed")
	}

	for range 3 {
		catalogtest.Do(r, mirrors.Claim{User: r.Admin, Repo: repo, Importer: 1})
		r.Now = r.Now.Add(mirrors.Lease / 2)
		catalogtest.Refuses(r, catalog.Exists, mirrors.Claim{User: r.Admin, Repo: repo, Importer: 2})
		if drops(r.Now) {
			t.Fatal("a mirror was dropped during an import")
		}
	}
	r.Now = r.Now.Add(mirrors.Lease)
	if !drops(r.Now) {
		t.Fatal("an import that died keeps its mirror")
	}
}

func TestOnlyTheDeletionOfAMirrorIsOfferedForAnUndo(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/copy")
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: "work"})
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Name: "work"})
	undo := repostest.UndoOfNewest(r)
	catalogtest.Do(r, mirrors.Note{User: r.Admin, Repo: repo})
	catalogtest.Refuses(r, catalog.Invalid, undo)
	if offered := repostest.Undoable(r, r.Admin); len(offered) != 0 {
		t.Fatalf("an undo that is refused is offered: %v", offered)
	}
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: repo})
	repostest.Finish(r, repostest.UndoOfNewest(r))
}
