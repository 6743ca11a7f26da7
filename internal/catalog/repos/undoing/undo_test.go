package undoing_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/retention"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/format/refname"
)

func TestALongHistoryComesBackInStepsAndShowsOnlyAtTheEnd(t *testing.T) {
	t.Parallel()
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	for i := range 1200 {
		r.Commit(repo, r.Put(repo, "weights", trees.Large, fmt.Sprint(i)))
	}
	was := catalogtest.Ask(r, repos.GetRepo{Type: repos.Model, Name: "admin/model"})
	squashed := catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "main", Summary: "squash"})
	repostest.ReleaseAll(r)
	undo := repostest.UndoOfNewest(r)

	// A gateway dies part-way. What it restored is released again.
	for range 8 {
		if catalogtest.Do(r, undo).Done || catalogtest.Ask(r, revisions.Resolve{Repo: repo}).ID != squashed {
			t.Fatal("the branch moved before the last step")
		}
	}
	partly := r.View().Meta().LogicalBytes
	r.Now = r.Now.Add(2 * time.Minute)
	repostest.ReleaseAll(r)
	if r.View().Meta().LogicalBytes != 4 || partly == 4 {
		t.Fatalf("%d bytes were committed during the undo, and %d after it was given up", partly, r.View().Meta().LogicalBytes)
	}

	repostest.Finish(r, undo)
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: repo})
	repostest.Sweep(r, time.Hour)
	if steps := repostest.Finish(r, repostest.UndoOfNewest(r)); steps < 2 {
		t.Errorf("the repository came back in %d step", steps)
	}
	if now := catalogtest.Ask(r, repos.GetRepo{Type: repos.Model, Name: "admin/model"}); now.Head != was.Head || now.Bytes != was.Bytes || r.View().Meta().LogicalBytes != was.Bytes {
		t.Errorf("the repository is %+v, and was %+v", now, was)
	}
	repostest.Recount(r, repo)
}

func TestUndoKeepsLaterWorkAndEarlierPurges(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	secret, weights := r.Put(repo, "w", trees.Large, "secret"), r.Put(repo, "w", trees.Large, "weights")
	r.Commit(repo, secret)
	tagged := r.Commit(repo, weights)
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: "v1"})
	r.Commit(repo, trees.Change{Path: "w"})
	repostest.Purge(r, repo, 0, secret.SHA256)

	// A tag that comes back has its files, though they were purged while it was gone.
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Tag: true, Name: "v1"})
	undo := repostest.UndoOfNewest(r)
	repostest.Purge(r, repo, 0, weights.SHA256)
	repostest.Finish(r, undo)
	if catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: "v1"}).ID != tagged || !files.IsCommitted(r.View(), repo, weights.SHA256) {
		t.Fatal("the tag is not whole")
	}
	catalogtest.Refuses(r, catalog.NotFound, undo)

	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Tag: true, Name: "v1"})
	catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "main", Summary: "squash"})
	repostest.ReleaseAll(r)
	later := r.Commit(repo, r.Put(repo, "later", trees.Inline, "work"))
	undo = repostest.UndoOfNewest(r)
	catalogtest.Refuses(r, catalog.Exists, undo)
	undo.Force = true
	repostest.Finish(r, undo)
	if files.IsCommitted(r.View(), repo, secret.SHA256) || !files.IsCommitted(r.View(), repo, weights.SHA256) {
		t.Error("the squash came back with other files than it had taken")
	}
	repostest.ReleaseAll(r)
	undo = repostest.UndoOfNewest(r)
	undo.As = "later"
	repostest.Finish(r, undo)
	if catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: "later"}).ID != later {
		t.Error("the commit that --force set aside is lost")
	}
}

func TestUndoingAPurgePutsFilesBackWhereThereIsRoom(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	all := []trees.Change{r.Put(repo, "a", trees.Large, "a"), r.Put(repo, "b", trees.Large, "b"), r.Put(repo, "c/d", trees.Large, "d")}
	r.Commit(repo, all...)
	catalogtest.Do(r, purging.DropFiles{User: r.Admin, Repo: repo, Branch: "main", Files: all, Request: 7})
	for _, f := range all {
		repostest.Purge(r, repo, 7, f.SHA256)
	}
	r.Commit(repo, r.Put(repo, "b", trees.Inline, "newer"), r.Put(repo, "c", trees.Inline, "no folder"))
	if list := repostest.Undoable(r, r.Admin); len(list) != 1 || list[0].Detail != "files 3" {
		t.Fatalf("the steps of one purge are listed as %+v", list)
	}
	repostest.Finish(r, repostest.UndoOfNewest(r))
	var got []string
	for _, e := range r.List(repo, catalogtest.Ask(r, revisions.Resolve{Repo: repo}).Root, 0) {
		got = append(got, fmt.Sprint(e.Name, e.Size))
	}
	if !slices.Equal(got, []string{".gitattributes39", "a1", "b5", "c9"}) || r.View().Meta().LogicalBytes != 3 {
		t.Errorf("main has %v, and %d bytes are committed", got, r.View().Meta().LogicalBytes)
	}
}

// lab has an organisation whose admin is not an operator, and a private repository that a writer created.
type lab struct {
	*catalogtest.Rig
	boss, creator, writer catalog.UserID
	repo                  repos.Repo
}

func newLab(t *testing.T) lab {
	r := catalogtest.New(t)
	l := lab{Rig: r, boss: r.NewUser("boss"), creator: r.NewUser("creator"), writer: r.NewUser("writer")}
	catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation})
	for user, role := range map[string]accounts.Access{"boss": accounts.Admin, "creator": accounts.Write, "writer": accounts.Write} {
		catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: user, Access: role})
	}
	l.repo = catalogtest.Do(r, lifecycle.CreateRepo{User: l.creator, Type: repos.Model, Name: "lab/model", Private: true})
	return l
}

func TestUndeleteGoesByPresentRolesAndLeavesANewHolderOfTheNameAlone(t *testing.T) {
	l := newLab(t)
	r := l.Rig
	r.Commit(l.repo.ID, r.Put(l.repo.ID, "w", trees.Large, "weights"))
	catalogtest.Do(r, lifecycle.DeleteRepo{User: l.creator, Repo: l.repo.ID})
	second := r.NewRepo("lab/model")
	undo := repostest.UndoOfNewest(r)
	catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "creator"})
	for _, undo.User = range []catalog.UserID{0, l.writer, l.creator} {
		catalogtest.Refuses(r, catalog.NotFound, undo)
		if len(repostest.Undoable(r, undo.User)) > 0 {
			t.Errorf("user %d sees the deletion", undo.User)
		}
	}
	undo.User = l.boss
	catalogtest.Refuses(r, catalog.Exists, undo)
	undo.As = "boss/model"
	catalogtest.Refuses(r, catalog.Invalid, undo)
	undo.As = "lab/old"
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 6})
	catalogtest.Refuses(r, quotas.OverQuota, undo)
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 7})
	repostest.Finish(r, undo)
	back := catalogtest.Ask(r, repos.GetRepo{Type: repos.Model, Name: "lab/old"})
	if back.ID != l.repo.ID || !back.Private || catalogtest.Ask(r, repos.GetAccess{User: l.creator, Repo: back.ID}) != accounts.NoAccess ||
		catalogtest.Ask(r, repos.GetRepo{Type: repos.Model, Name: "lab/model"}).ID != second || catalogtest.Ask(r, quotas.GetQuota{Owner: back.Owner}).Used != 7 {
		t.Errorf("it came back as %+v", back)
	}
}

func TestProtectedRefsRefuseEveryCommandThatWouldHarmThem(t *testing.T) {
	l := newLab(t)
	r, id := l.Rig, l.repo.ID
	old := r.Put(id, "w", trees.Large, "old")
	r.Commit(id, old)
	r.Commit(id, r.Put(id, "w", trees.Large, "new"))
	catalogtest.Do(r, policies.SetRule{User: l.writer, Repo: id, Rule: &policies.Rule{Last: 1}})
	catalogtest.Do(r, branching.Squash{User: l.writer, Repo: id, Branch: "main", Summary: "too early"})
	repostest.Finish(r, repostest.UndoOfNewest(r))
	checked, redo := r.View().Meta().LastCommand, repostest.UndoOfNewest(r)

	main := policies.Protect{User: l.writer, Repo: id, Pattern: "main"}
	catalogtest.Refuses(r, catalog.Forbidden, main)
	catalogtest.Refuses(r, catalog.Forbidden, policies.Protect{User: l.creator, Owner: l.repo.Owner, Pattern: "main"})
	for _, bad := range []string{"", "v[", "refs/tags/v*", "a b", strings.Repeat("*", 300)} {
		catalogtest.Refuses(r, catalog.Invalid, policies.Protect{User: l.boss, Repo: id, Pattern: bad})
	}
	main.User = l.boss
	catalogtest.Do(r, main)
	catalogtest.Refuses(r, repos.StaleCheck, purging.PurgeChecked{Purge: purging.Purge{User: l.writer, Repo: id, SHA256s: []catalog.SHA256{old.SHA256}}, Checked: checked, Request: 0})
	catalogtest.Refuses(r, repos.StaleCheck, purging.Purge{User: l.writer, Repo: id, SHA256s: []catalog.SHA256{old.SHA256}})
	catalogtest.Refuses(r, repos.StaleCheck, purging.Expire{Repo: id, Rule: policies.Rule{Last: 1}, Checked: checked, SHA256s: []catalog.SHA256{old.SHA256}})
	doomed := func() int {
		repo, _ := repos.ByID(r.View(), id)
		list, _ := retention.Expiry{Rule: policies.Rule{Last: 1}, Now: r.Now}.Plan(t.Context(), r.View(), repo)
		return len(list)
	}
	if doomed() != 0 {
		t.Error("retention would take a file from a protected branch's history")
	}
	catalogtest.Refuses(r, catalog.Forbidden, redo)

	catalogtest.Do(r, policies.Protect{User: l.boss, Owner: l.repo.Owner, Tag: true, Pattern: "v[0-9]*"})
	for _, name := range []string{"v1/final", "very"} {
		catalogtest.Do(r, branching.CreateRef{User: l.writer, Repo: id, Tag: true, Name: name, Purges: 1})
	}
	catalogtest.Do(r, branching.DeleteRef{User: l.writer, Repo: id, Tag: true, Name: "very"})
	for _, user := range []catalog.UserID{l.writer, l.boss} {
		catalogtest.Refuses(r, catalog.Forbidden, branching.DeleteRef{User: user, Repo: id, Tag: true, Name: "v1/final"})
		catalogtest.Refuses(r, catalog.Forbidden, branching.Squash{User: user, Repo: id, Branch: "refs/heads/main", Summary: "squash"})
		catalogtest.Refuses(r, catalog.Forbidden, branching.SetBranch{User: user, Repo: id, Name: "main", Empty: true, Overwrite: true})
		catalogtest.Refuses(r, catalog.Forbidden, branching.SetBranch{User: user, Repo: id, Name: "main", From: l.repo.Head.String(), Overwrite: true})
	}
	catalogtest.Do(r, branching.CreateRef{User: l.writer, Repo: id, Name: "aside"})
	r.Commit(id, r.Put(id, "more", trees.Inline, "commits are fine"))
	catalogtest.Do(r, branching.CreateRef{User: l.writer, Repo: id, Name: "ahead"})
	for _, branch := range []string{"aside", "aside", "aside", "ahead", "ahead"} {
		note := r.Put(id, "note", trees.Inline, fmt.Sprint(r.View().Meta().LastCommand))
		catalogtest.Do(r, committing.MakeCommit{User: l.writer, Repo: id, Rev: branch, Summary: "note", Changes: []trees.Change{note}})
	}
	catalogtest.Refuses(r, catalog.Forbidden, branching.SetBranch{User: l.writer, Repo: id, Name: "main", From: "aside", Overwrite: true})
	catalogtest.Do(r, branching.SetBranch{User: l.writer, Repo: id, Name: "main", From: "ahead", Overwrite: true})

	main.User, main.Lift = l.creator, true
	catalogtest.Refuses(r, catalog.Forbidden, main)
	main.User = l.boss
	catalogtest.Do(r, main)
	if doomed() != 1 {
		t.Error("retention still spares the branch's history")
	}
	catalogtest.Refuses(r, catalog.Forbidden, lifecycle.DeleteRepo{User: l.creator, Repo: id})
	catalogtest.Refuses(r, catalog.Forbidden, lifecycle.MoveRepo{User: l.creator, Repo: id, To: "creator/mine"})
	catalogtest.Do(r, lifecycle.DeleteRepo{User: l.boss, Repo: id})
}

func TestALongUndoOfAPurgeIsRefusedBeforeItBeginsAndLeavesATrailIfCutOff(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	var added []trees.Change
	var sums []catalog.SHA256
	for i := range 3000 {
		added = append(added, r.Put(repo, fmt.Sprint(i), trees.Large, fmt.Sprint(1000+i)))
		sums = append(sums, added[i].SHA256)
	}
	r.Commit(repo, added...)
	for len(sums) > 0 {
		sums = sums[catalogtest.Do(r, purging.PurgeChecked{Purge: purging.Purge{User: r.Admin, Repo: repo, SHA256s: sums}, Checked: r.View().Meta().LastCommand, Request: 1}).Done:]
	}
	r.Commit(repo, r.Put(repo, "0", trees.Large, "1000")) // which the undo thus needs no room for
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "admin", Limit: 3000*4 - 1})
	undo := repostest.UndoOfNewest(r)
	var err error
	for err == nil {
		_, err = catalogtest.Try(r, undo)
	}
	repostest.WantUsed(r, r.Admin, 4)
	if catalog.CodeOf(err) != quotas.OverQuota {
		t.Fatalf("the undo gave %v", err)
	}

	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "admin", Limit: 3000 * 4})
	for before := r.View().Meta().LastAct; r.View().Meta().LogicalBytes == 4; {
		catalogtest.Do(r, undo)
		if (r.View().Meta().LastAct > before) != (r.View().Meta().LogicalBytes > 4) {
			t.Fatal("the trail does not say when files began to come back")
		}
	}
	repostest.Finish(r, undo)
	repostest.WantUsed(r, r.Admin, 3000*4)
}

func TestARefCannotTakeOverAShortCommitID(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	release := r.Commit(repo, r.Put(repo, "a", trees.Inline, "1")).String()
	later := r.Commit(repo, r.Put(repo, "a", trees.Inline, "2"))
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: release[:7]})
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: later.String()[:7]})
	if c, err := (revisions.Resolve{Repo: repo, Rev: release[:7]}).Run(r.View()); catalog.CodeOf(err) != trees.RevisionNotFound {
		t.Errorf("the start of %s gave %s, %v", release, c.ID, err)
	}
	for _, rev := range []string{refname.BranchPrefix + release[:7], later.String()[:7]} {
		if c := catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: rev}); c.ID != later {
			t.Errorf("%s gave %s", rev, c.ID)
		}
	}
}

func TestAHandOverKeepsWhatTheLeaverProtectedAndRetained(t *testing.T) {
	r := catalogtest.New(t)
	lab := catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation}).ID
	catalogtest.Do(r, policies.SetRule{User: r.Admin, Owner: lab, Rule: &policies.Rule{Last: 1}})
	ann := r.NewUser("ann")
	repo := catalogtest.Do(r, lifecycle.CreateRepo{User: ann, Type: repos.Model, Name: "ann/m"}).ID
	catalogtest.Do(r, branching.CreateRef{User: ann, Repo: repo, Name: "v1", Tag: true})
	catalogtest.Do(r, policies.Protect{User: ann, Owner: ann, Tag: true, Pattern: "v*"})
	catalogtest.Do(r, accounts.SetDisabled{By: r.Admin, User: "ann", Disabled: true})
	moved := catalogtest.Do(r, lifecycle.HandOver{By: r.Admin, Repo: repo, From: ann, To: lab})

	if rule, _ := policies.RuleOf(r.View(), moved); rule != (policies.Rule{}) {
		t.Errorf("the repository kept everything, and now keeps %s", rule)
	}
	deletion := branching.DeleteRef{User: r.Admin, Repo: repo, Name: "v1", Tag: true}
	catalogtest.Refuses(r, catalog.Forbidden, deletion)
	catalogtest.Do(r, policies.Protect{User: r.Admin, Repo: repo, Tag: true, Pattern: "v*", Lift: true})
	catalogtest.Do(r, deletion)
}

func TestAnUndoMovesATagThatWasMadeAgainOnlyByForce(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	prod := branching.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: "prod"}
	old := catalogtest.Do(r, prod)
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Tag: true, Name: "prod"})
	live := r.Commit(repo, r.Put(repo, "a", trees.Inline, "newer"))
	catalogtest.Do(r, prod)
	undo := repostest.UndoOfNewest(r)
	catalogtest.Refuses(r, catalog.Exists, undo)
	undo.Force = true
	repostest.Finish(r, undo)
	if catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: "prod"}).ID != old {
		t.Error("--force did not move the tag")
	}
	repostest.Finish(r, repostest.UndoOfNewest(r))
	if catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: "prod"}).ID != live {
		t.Error("the move was not undone")
	}
}

func TestAnUndoThatBeginsWithinTheGraceFinishes(t *testing.T) {
	t.Parallel()
	const grace, count = time.Hour, 3000
	// begin returns an undo of a purge that has taken its first step, just before the grace ends.
	begin := func(t *testing.T) (*catalogtest.Rig, undoing.Undo) {
		r := catalogtest.New(t)
		repo := r.NewRepo("admin/model")
		var added []trees.Change
		var sums []catalog.SHA256
		for i := range count {
			added = append(added, r.Put(repo, fmt.Sprint(i), trees.Large, fmt.Sprint(1000+i)))
			sums = append(sums, added[i].SHA256)
		}
		r.Commit(repo, added...)
		for len(sums) > 0 {
			sums = sums[catalogtest.Do(r, purging.PurgeChecked{Purge: purging.Purge{User: r.Admin, Repo: repo, SHA256s: sums}, Checked: r.View().Meta().LastCommand, Request: 1}).Done:]
		}
		repostest.Sweep(r, grace)
		r.Now = r.Now.Add(grace - time.Second)
		undo := repostest.UndoOfNewest(r)
		if catalogtest.Do(r, undo).Done {
			t.Fatal("the undo took only one step")
		}
		return r, undo
	}
	t.Run("with a cleanup pass after each step", func(t *testing.T) {
		r, undo := begin(t)
		for done := false; !done; done = catalogtest.Do(r, undo).Done {
			r.Now = r.Now.Add(30 * time.Second)
			repostest.Sweep(r, grace)
		}
		wantBytes := int64(4 * count)
		if got := r.View().Meta().LogicalBytes; got != wantBytes {
			t.Errorf("%d bytes of %d came back", got, wantBytes)
		}
	})
	t.Run("unless it is given up", func(t *testing.T) {
		r, undo := begin(t)
		r.Now = r.Now.Add(2 * time.Minute)
		repostest.Sweep(r, grace)
		catalogtest.Refuses(r, catalog.NotFound, undo)
	})
	t.Run("or is begun again and again for a day", func(t *testing.T) {
		r, undo := begin(t)
		catalogtest.Do(r, trash.AbandonUndo{Repo: undo.Repo, ID: undo.ID})
		r.Now = r.Now.Add(25 * time.Hour)
		catalogtest.Do(r, undo)
		repostest.Sweep(r, grace)
		catalogtest.Refuses(r, catalog.NotFound, undo)
	})
}
