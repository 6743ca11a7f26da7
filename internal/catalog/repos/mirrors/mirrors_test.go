package mirrors_test

import (
	"strconv"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/format/gitobj"
)

const stored = "acme_model_0123456789abcdef01234567"

// newCopy makes a repository as a gateway does before its first import.
func newCopy(r *catalogtest.Rig) (owner catalog.UserID, _ catalog.RepoID) {
	owner = catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "mirror", Kind: accounts.Service}).ID
	return owner, catalogtest.Do(r, lifecycle.CreateRepo{User: owner, Type: repos.Model, Name: "mirror/" + stored}).ID
}

func TestAMirrorIsDroppedOnlyIfNobodyReadsItOrImportsIntoIt(t *testing.T) {
	r := catalogtest.New(t)
	owner, repo := newCopy(r)
	drops := func(since time.Time) bool {
		return catalogtest.Do(r, lifecycle.DropMirror{User: owner, Repo: repo, Since: since})
	}
	catalogtest.Do(r, mirrors.Note{User: owner, Repo: repo})
	listed := r.Now.Add(time.Hour)
	if unused := catalogtest.Ask(r, mirrors.ListUnused{Since: listed}); len(unused.Repos) != 1 {
		t.Fatalf("the unused mirrors are %v", unused)
	}
	r.Now = listed.Add(time.Second)
	catalogtest.Do(r, mirrors.Note{User: owner, Repo: repo})
	if drops(listed) {
		t.Fatal("a mirror was dropped although it was read after it had been listed")
	}

	for range 3 {
		catalogtest.Do(r, mirrors.Claim{User: owner, Repo: repo, Importer: 1})
		r.Now = r.Now.Add(mirrors.Lease / 2)
		catalogtest.Refuses(r, catalog.Exists, mirrors.Claim{User: owner, Repo: repo, Importer: 2})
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
	owner, repo := newCopy(r)
	catalogtest.Do(r, branching.CreateRef{User: owner, Repo: repo, Name: "work"})
	catalogtest.Do(r, branching.DeleteRef{User: owner, Repo: repo, Name: "work"})
	undo := repostest.UndoOfNewest(r)
	catalogtest.Do(r, mirrors.Note{User: owner, Repo: repo})
	catalogtest.Refuses(r, catalog.Invalid, undo)
	if offered := repostest.Undoable(r, owner); len(offered) != 0 {
		t.Fatalf("an undo that is refused is offered: %v", offered)
	}
	catalogtest.Do(r, lifecycle.DeleteRepo{User: owner, Repo: repo})
	repostest.Finish(r, repostest.UndoOfNewest(r))
}

func TestAMirrorCannotBeMoved(t *testing.T) {
	r := catalogtest.New(t)
	owner, repo := newCopy(r)
	catalogtest.Do(r, mirrors.Note{User: owner, Repo: repo})
	catalogtest.Refuses(r, catalog.Invalid, lifecycle.MoveRepo{User: owner, Repo: repo, To: "mirror/kept"})
}

func TestAMirrorThatWasMovedAtVersion6IsAnOrdinaryRepository(t *testing.T) {
	for _, to := range []string{"team/model", "team/" + stored, "mirror/kept"} {
		r := catalogtest.NewAt(t, catalog.V6)
		owner, repo := newCopy(r)
		catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "team", Kind: accounts.Organisation})
		catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "team", User: "mirror", Access: accounts.Write})
		catalogtest.Do(r, mirrors.Note{User: owner, Repo: repo})
		catalogtest.Do(r, lifecycle.MoveRepo{User: owner, Repo: repo, To: to})
		catalogtest.Do(r, catalog.RaiseVersion{To: catalog.V7})

		catalogtest.Do(r, branching.CreateRef{User: owner, Repo: repo, Name: "work"})
		catalogtest.Do(r, branching.DeleteRef{User: owner, Repo: repo, Name: "work"})
		if len(repostest.Undoable(r, owner)) == 0 {
			t.Errorf("a deleted branch of %s cannot be brought back", to)
		}
		if catalogtest.Do(r, lifecycle.DropMirror{User: owner, Repo: repo, Since: r.Now.Add(time.Hour)}) {
			t.Errorf("%s was deleted as an unused mirror", to)
		}
	}
}

func TestAMirrorRemembersEveryRevisionThatWasRead(t *testing.T) {
	r := catalogtest.New(t)
	owner, repo := newCopy(r)
	for round := range byte(2) {
		for i := range 300 {
			catalogtest.Do(r, mirrors.Note{User: owner, Repo: repo, Was: gitobj.Oid{round}, Revision: mirrors.Revision{Name: strconv.Itoa(i), Commit: gitobj.Oid{round + 1}}})
		}
		for i := range 300 {
			name := strconv.Itoa(i)
			if got, _ := catalogtest.Ask(r, mirrors.Get{Repo: repo, Rev: name}).Revision(name); got.Commit != (gitobj.Oid{round + 1}) {
				t.Fatalf("in round %d, revision %s is %+v", round, name, got)
			}
		}
	}
}

func TestAnExpiredMirrorComesBackWithItsRevisions(t *testing.T) {
	r := catalogtest.New(t)
	owner, repo := newCopy(r)
	catalogtest.Do(r, mirrors.Note{User: owner, Repo: repo, Revision: mirrors.Revision{Name: "main"}})
	drop := lifecycle.DropMirror{User: owner, Repo: repo, Since: r.Now.Add(time.Second)}
	r.Now = r.Now.Add(time.Minute)
	if !catalogtest.Do(r, drop) || catalogtest.Do(r, drop) {
		t.Fatal("the mirror was not deleted exactly once")
	}
	repostest.Finish(r, repostest.UndoOfNewest(r))
	if catalogtest.Do(r, drop) {
		t.Error("the mirror was deleted again at once")
	}
	if _, found := catalogtest.Ask(r, mirrors.Get{Repo: repo}).Revision("main"); !found {
		t.Error("the mirror has forgotten main")
	}
}
