package revisions_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

var foreignID = strings.Repeat("ab", 20)

// pinned is a repository whose revisions each have one file.
type pinned struct {
	*catalogtest.Rig
	id catalog.RepoID
}

func (p pinned) write(content string) string {
	p.Now = p.Now.Add(time.Second)
	return p.Commit(p.id, p.Put(p.id, "w", trees.Large, content)).String()
}

// claim is the command that makes an id answer with main's files.
func (p pinned) claim(id string) branching.CreateRef {
	repo, _ := repos.ByID(p.View(), p.id)
	return branching.CreateRef{User: p.Admin, Repo: p.id, Tag: true, Name: refname.ImportedTag(id), Purges: repo.Purges}
}

func (p pinned) unclaim(id string) {
	catalogtest.Do(p.Rig, branching.DeleteRef{User: p.Admin, Repo: p.id, Tag: true, Name: refname.ImportedTag(id)})
}

func (p pinned) squash() {
	catalogtest.Do(p.Rig, branching.Squash{User: p.Admin, Repo: p.id, Summary: "squash"})
	repostest.ReleaseAll(p.Rig)
}

// forget ends every chance of an undo.
func (p pinned) forget() {
	repostest.Sweep(p.Rig, 0)
	repostest.ReleaseAll(p.Rig)
}

func (p pinned) duplicate(user catalog.UserID, name string) pinned {
	return pinned{p.Rig, repostest.Duplicate(p.Rig, user, p.id, name)}
}

// gives checks the file that a revision has. An empty content means that there must be no such revision.
func (p pinned) gives(rev, content string) {
	p.T.Helper()
	found, err := browsing.GetPaths{Repo: p.id, Rev: rev, Paths: []string{"w"}}.Run(p.View())
	if content == "" {
		if catalog.CodeOf(err) != trees.RevisionNotFound {
			p.T.Errorf("%s gives %v, %v, want no revision", rev, found, err)
		}
	} else if err != nil || found[0].Entry.Size != int64(len(content)) {
		p.T.Errorf("%s gives %v, %v, want %q", rev, found, err, content)
	}
}

func newPinned(r *catalogtest.Rig, name string) pinned { return pinned{r, r.NewRepo(name)} }

func TestASquashedIDCannotBeGivenOtherFiles(t *testing.T) {
	r := catalogtest.New(t)
	p := newPinned(r, "admin/m")
	old := p.write("1")
	p.write("22")
	p.squash()
	p.forget()
	catalogtest.Refuses(r, catalog.Invalid, p.claim(old))
	catalogtest.Refuses(r, catalog.Invalid, p.duplicate(r.Admin, "admin/copy").claim(old))
	p.gives(old, "")

	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: p.id, Tag: true, Name: "other"})
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: p.id, Tag: true, Name: "other"})
	undo := repostest.UndoOfNewest(r)
	undo.As = refname.ImportedTag(old)
	catalogtest.Refuses(r, catalog.Invalid, undo)

	for i, name := range []string{old[:7], strings.ToUpper(old[:12]), old[:39]} {
		catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: p.id, Tag: i%2 == 0, Name: name})
		p.gives(name, "")
	}

	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: p.id})
	p.forget()
	p = newPinned(r, "admin/m")
	p.write("22")
	catalogtest.Refuses(r, catalog.Invalid, p.claim(old))
	p.write("1")
	catalogtest.Do(r, p.claim(old))
	p.gives(old, "1")
}

func TestAnImportedIDKeepsItsFirstMeaning(t *testing.T) {
	r := catalogtest.New(t)
	ann := r.NewUser("ann")
	p := newPinned(r, "admin/m")
	p.write("1")
	catalogtest.Do(r, p.claim(foreignID))
	p.write("22")
	p.squash()
	p.gives(foreignID, "1")

	copied := p.duplicate(ann, "ann/copy")
	copied.gives(foreignID, "1")
	catalogtest.Do(r, branching.DeleteRef{User: ann, Repo: copied.id, Tag: true, Name: refname.ImportedTag(foreignID)})
	again := copied.claim(foreignID)
	again.User = ann
	catalogtest.Refuses(r, catalog.Invalid, again)

	p.unclaim(foreignID)
	p.gives(foreignID, "")
	catalogtest.Refuses(r, catalog.Invalid, p.claim(foreignID))
	repostest.Finish(r, repostest.UndoOfNewest(r))
	p.gives(foreignID, "1")
	p.unclaim(foreignID)
	p.forget()
	catalogtest.Refuses(r, catalog.Invalid, branching.CreateRef{User: r.Admin, Repo: p.id, Name: foreignID[:5]})

	// To git, the text of a file's pointer is the same as the file.
	file := r.Put(p.id, "w", trees.Large, "1")
	r.Commit(p.id, r.Put(p.id, "w", trees.Inline, string(gitobj.Pointer(file.SHA256, file.Size))))
	catalogtest.Refuses(r, catalog.Invalid, p.claim(foreignID))

	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: p.id})
	p = newPinned(r, "admin/m")
	catalogtest.Refuses(r, catalog.Invalid, p.claim(foreignID))
	p.write("1")
	catalogtest.Do(r, p.claim(foreignID))
	p.gives(foreignID, "1")
}

func TestAStrangersClaimDoesNotStopAnImport(t *testing.T) {
	r := catalogtest.New(t)
	ann := r.NewUser("ann")
	hers := catalogtest.Do(r, lifecycle.CreateRepo{User: ann, Type: repos.Model, Name: "ann/m"}).ID
	catalogtest.Do(r, branching.CreateRef{User: ann, Repo: hers, Tag: true, Name: refname.ImportedTag(foreignID)})
	p := newPinned(r, "admin/m")
	p.write("1")
	catalogtest.Do(r, p.claim(foreignID))
	p.gives(foreignID, "1")
}

func TestANewCommitDoesNotTakeAnIDThatWasClaimedFirst(t *testing.T) {
	rehearsal := newPinned(catalogtest.New(t), "admin/m")
	rehearsal.write("1")
	foreseen := rehearsal.write("22")

	p := newPinned(catalogtest.New(t), "admin/m")
	p.write("1")
	catalogtest.Do(p.Rig, p.claim(foreseen))
	p.gives(p.write("22"), "22")
	p.gives(foreseen, "1")
}

func TestIDsFromVersion2KeepTheirFirstMeaning(t *testing.T) {
	r := catalogtest.NewAt(t, catalog.V2)
	p := newPinned(r, "admin/m")
	honest, replaced, deleted := foreignID, strings.Repeat("cd", 20), strings.Repeat("ef", 20)
	forgotten, unclaimed := p.write("1"), p.write("22")
	p.write("333")
	p.squash()
	p.forget()
	undoable := p.write("4444")
	p.write("55555")
	p.squash()
	for _, id := range []string{honest, replaced, deleted} {
		catalogtest.Do(r, p.claim(id))
	}
	live := p.write("666666")
	p.unclaim(replaced)
	p.unclaim(deleted)
	for _, id := range []string{forgotten, undoable, replaced} {
		catalogtest.Do(r, p.claim(id))
		p.gives(id, "666666")
	}
	busy := newPinned(r, "admin/busy")
	for i := range 1500 { // more than one step can list
		r.Commit(busy.id, r.Put(busy.id, "f", trees.Inline, fmt.Sprint(i)))
	}

	catalogtest.Do(r, catalog.RaiseVersion{To: catalog.V3})
	if !catalogtest.Do(r, lifecycle.Release{}) {
		t.Fatal("one step listed every id")
	}
	catalogtest.Refuses(r, catalog.Upgrading, p.claim(unclaimed))
	p.gives(honest, "55555")
	repostest.ReleaseAll(r)

	p.gives(honest, "55555")
	p.gives(live, "666666")
	copied := p.duplicate(r.NewUser("ann"), "ann/copy")
	for _, id := range []string{forgotten, undoable, replaced} {
		p.gives(id, "")
		copied.gives(id, "")
	}
	p.unclaim(honest)
	p.write("7777777")
	p.squash()
	for _, id := range []string{unclaimed, deleted, honest, live} {
		catalogtest.Refuses(r, catalog.Invalid, p.claim(id))
	}
	p.write("55555")
	catalogtest.Do(r, p.claim(honest))
}

func TestABranchIsMovedOnlyFromWhereItIsExpected(t *testing.T) {
	r := catalogtest.New(t)
	p := newPinned(r, "admin/m")
	target, seen := p.write("1"), p.write("22")
	move := branching.SetBranch{User: r.Admin, Repo: p.id, Name: "main", From: target, Overwrite: true, Expected: seen}
	landed := p.write("333")
	catalogtest.Refuses(r, committing.StaleParent, move)
	p.gives("main", "333")
	move.Expected = landed
	catalogtest.Do(r, move)
	p.gives("main", "1")
	move.Name = "absent"
	catalogtest.Refuses(r, committing.StaleParent, move)
}

// nameMain makes each name a tag of main, and checks what it then gives.
func (p pinned) nameMain(user catalog.UserID, content string, names ...string) {
	p.T.Helper()
	repo, _ := repos.ByID(p.View(), p.id)
	for _, name := range names {
		catalogtest.Do(p.Rig, branching.CreateRef{User: user, Repo: p.id, Tag: true, Name: name, Purges: repo.Purges})
		p.gives(name, content)
	}
}

func TestTheStartOfAnIDKeepsItsMeaningInALaterRepository(t *testing.T) {
	remake := func(p pinned) pinned {
		catalogtest.Do(p.Rig, lifecycle.DeleteRepo{User: p.Admin, Repo: p.id})
		p.forget()
		return newPinned(p.Rig, "admin/m")
	}
	for name, succeed := range map[string]func(pinned) pinned{
		"made again": remake,
		"made twice": func(p pinned) pinned { return remake(remake(p)) },
		"made again before the upgrade": func(p pinned) pinned {
			p = remake(p)
			catalogtest.Do(p.Rig, catalog.RaiseVersion{To: catalog.V3})
			repostest.ReleaseAll(p.Rig)
			return p
		},
		"copied twice": func(p pinned) pinned {
			p.squash()
			return p.duplicate(p.Admin, "admin/copy").duplicate(p.Admin, "admin/copy2")
		},
		"moved away": func(p pinned) pinned {
			catalogtest.Do(p.Rig, accounts.AddAccount{By: p.Admin, Name: "lab", Kind: accounts.Organisation})
			catalogtest.Do(p.Rig, lifecycle.MoveRepo{User: p.Admin, Repo: p.id, To: "lab/m"})
			return newPinned(p.Rig, "admin/m")
		},
		"swapped": func(p pinned) pinned {
			next := newPinned(p.Rig, "admin/next")
			catalogtest.Do(p.Rig, lifecycle.MoveRepo{User: p.Admin, Repo: p.id, To: "admin/old"})
			catalogtest.Do(p.Rig, lifecycle.MoveRepo{User: p.Admin, Repo: next.id, To: "admin/m"})
			return next
		},
	} {
		t.Run(name, func(t *testing.T) {
			version := catalog.V3
			if strings.HasSuffix(name, "upgrade") {
				version = catalog.V2
			}
			r := catalogtest.NewAt(t, version)
			p := newPinned(r, "admin/m")
			old := p.write("1")
			p.write("22")
			unrelated := newPinned(r, "admin/unrelated").write("333")
			p = succeed(p)
			p.write("4444")
			p.nameMain(r.Admin, "", old[:7], strings.ToUpper(old[:12]), old[:39])
			p.nameMain(r.Admin, "4444", "1000000", "20270105", unrelated[:7], unrelated[:12])
			if version == catalog.V3 {
				p.write("1")
				p.nameMain(r.Admin, "1", old[:8])
			}
		})
	}
}

func TestAnIDThatWasMadeThroughAFormerNameKeepsItsMeaningThere(t *testing.T) {
	r := catalogtest.New(t)
	p := newPinned(r, "admin/m")
	catalogtest.Do(r, lifecycle.MoveRepo{User: r.Admin, Repo: p.id, To: "admin/renamed"})
	redirected := p.write("1")
	next := newPinned(r, "admin/m")
	later := p.write("22")
	next.write("333")
	next.nameMain(r.Admin, "", redirected[:12])
	next.nameMain(r.Admin, "333", later[:12])
}

func TestNamesRevealNoPrivateIDs(t *testing.T) {
	r := catalogtest.New(t)
	ann := r.NewUser("ann")
	p := newPinned(r, "admin/m")
	catalogtest.Do(r, repos.SetPrivate{User: r.Admin, Repo: p.id, Private: true})
	secret := p.write("1")
	p.write("22")
	p.squash()
	published := p.duplicate(r.Admin, "admin/published")
	published.nameMain(r.Admin, "", secret[:12])
	_, err := revisions.Resolve{Repo: published.id, Rev: secret[:12]}.Run(r.View())
	if strings.Contains(fmt.Sprint(err), secret[:13]) {
		t.Errorf("the refusal tells more of the id: %v", err)
	}
	// A right guess at the next digit must look like a wrong one.
	for _, digit := range "0123456789abcdef" {
		published.nameMain(r.Admin, "", secret[:7]+string(digit))
	}

	hers := published.duplicate(ann, "ann/copy")
	catalogtest.Do(r, repos.SetPrivate{User: r.Admin, Repo: published.id, Private: true})
	later := published.write("333")
	hers.nameMain(ann, "22", secret[:7], later[:7])
}

func TestAnImportedIDCannotDisableARef(t *testing.T) {
	r := catalogtest.New(t)
	p := newPinned(r, "admin/m")
	p.write("1")
	names := map[string]bool{"20270107": true, "aBcDeF1": true, "7654321": false}
	for name, tag := range names {
		catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: p.id, Tag: tag, Name: name})
	}
	idOf := func(name, digit string) string { return strings.ToLower(name) + strings.Repeat(digit, 40-len(name)) }
	catalogtest.Do(r, p.claim(idOf("20270107", "1")))                      // which has the tag's own files
	catalogtest.Refuses(r, catalog.Invalid, p.claim(idOf("7654321", "1"))) // since a branch moves on
	p.write("22")
	for name := range names {
		catalogtest.Refuses(r, catalog.Invalid, p.claim(idOf(name, "0")))
		p.gives(name, "1")
	}
	catalogtest.Do(r, p.claim(idOf("2027010", "0")))
}

func TestANewCommitCannotDisableARef(t *testing.T) {
	var name string
	for range 2 { // The second hub would give its commit the same id as the first.
		r := catalogtest.New(t)
		p := newPinned(r, "admin/m")
		p.write("1")
		if name == "" {
			name = p.write("22")[:7]
			continue
		}
		catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: p.id, Tag: true, Name: name})
		p.write("22")
		p.gives(name, "1")
	}
}
