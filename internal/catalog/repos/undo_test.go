package repos_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
)

func releaseAll(r *catalogtest.Rig) {
	for catalogtest.Do(r, repos.Release{}) {
		continue
	}
}

// sweep runs a cleanup pass.
func sweep(r *catalogtest.Rig, grace time.Duration) {
	releaseAll(r)
	for step := (&files.Sweep{Grace: grace}); step != nil; {
		step = catalogtest.Do(r, *step).Next
	}
}

// undoable lists the changes, the newest first.
func undoable(r *catalogtest.Rig, user catalog.UserID) []repos.Undoable {
	return catalogtest.Ask(r, repos.ListUndoable{User: user}).Changes
}

// undoing starts the command that undoes the newest change.
func undoing(r *catalogtest.Rig) repos.Undo {
	u := undoable(r, r.Admin)[0]
	return repos.Undo{User: r.Admin, Repo: u.RepoID, ID: u.ID}
}

func finish(r *catalogtest.Rig, undo repos.Undo) (steps int) {
	r.T.Helper()
	for steps = 1; !catalogtest.Do(r, undo).Done; steps++ {
		releaseAll(r)
	}
	return steps
}

func purge(r *catalogtest.Rig, repo catalog.RepoID, request uint64, sums ...catalog.SHA256) {
	catalogtest.Do(r, repos.PurgeChecked{repos.Purge{r.Admin, repo, sums}, r.View().Meta().LastCommand, request})
}

// mistakes makes some destructive changes to a repository, and leaves the model as it was.
func (w *treeWorld) mistakes(p *plainRepo) {
	left := &plainRepo{refs: maps.Clone(p.refs)}
	for range 1 + w.rng.IntN(5) {
		name := w.refName(left, repos.BranchPrefix, repos.TagPrefix)
		tag, short := strings.HasPrefix(name, repos.TagPrefix), name[strings.LastIndexByte(name, '/')+1:]
		large := catalogtest.Ask(w.Rig, repos.ListLargeFiles{Repo: p.id}).Files
		switch n := w.rng.IntN(4); {
		case n == 0 && len(large) > 0:
			purge(w.Rig, p.id, 0, pickOne(w.rng, large).SHA256)
		case tag, n == 1 && name != repos.MainRef:
			catalogtest.Do(w.Rig, repos.DeleteRef{w.Admin, p.id, tag, short})
			delete(left.refs, name)
		case n == 2:
			catalogtest.Do(w.Rig, repos.SetBranch{User: w.Admin, Repo: p.id, Name: short, Empty: true, Overwrite: true})
		default:
			catalogtest.Do(w.Rig, repos.Squash{w.Admin, p.id, name, "squash"})
		}
		if w.rng.IntN(2) == 0 {
			catalogtest.Do(w.Rig, repos.Release{})
		}
	}
	if w.rng.IntN(3) == 0 {
		catalogtest.Do(w.Rig, repos.DeleteRepo{w.Admin, p.id})
	}
}

func TestUndoingEveryMistakeGivesBackThePlainModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := &treeWorld{Rig: catalogtest.New(t), rng: rand.New(rand.NewPCG(seed, 1))}
			for range 8 {
				for i := 0; i < 15 || len(w.repos) == 0; i++ {
					w.step()
				}
				p, before := pickOne(w.rng, w.repos), w.View().Meta().LastID
				w.mistakes(p)
				for range w.rng.IntN(3) {
					sweep(w.Rig, time.Hour)
				}
				for id := w.View().Meta().LastID; id > before; id-- {
					undo := repos.Undo{User: w.Admin, Repo: p.id, ID: id}
					for abandon := w.rng.IntN(2) == 0; !catalogtest.Do(w.Rig, undo).Done; abandon = false {
						if abandon {
							catalogtest.Do(w.Rig, repos.AbandonUndo{Repo: p.id, ID: id})
						}
						sweep(w.Rig, time.Hour)
						repos.Recount(t, w.View(), p.id)
					}
				}
				w.settle()
			}
		})
	}
}

func TestALongHistoryComesBackInStepsAndShowsOnlyAtTheEnd(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	for i := range 1200 {
		r.Commit(repo, r.Put(repo, "weights", repos.Large, fmt.Sprint(i)))
	}
	was := catalogtest.Ask(r, repos.GetRepo{repos.Model, "admin/model"})
	squashed := catalogtest.Do(r, repos.Squash{r.Admin, repo, "main", "squash"})
	releaseAll(r)
	undo := undoing(r)

	// A gateway dies part-way. What it restored is released again.
	for range 8 {
		if catalogtest.Do(r, undo).Done || catalogtest.Ask(r, repos.Resolve{Repo: repo}).ID != squashed {
			t.Fatal("the branch moved before the last step")
		}
	}
	partly := r.View().Meta().LogicalBytes
	r.Now = r.Now.Add(2 * time.Minute)
	releaseAll(r)
	if r.View().Meta().LogicalBytes != 4 || partly == 4 {
		t.Fatalf("%d bytes were committed during the undo, and %d after it was given up", partly, r.View().Meta().LogicalBytes)
	}

	finish(r, undo)
	catalogtest.Do(r, repos.DeleteRepo{r.Admin, repo})
	sweep(r, time.Hour)
	if steps := finish(r, undoing(r)); steps < 2 {
		t.Errorf("the repository came back in %d step", steps)
	}
	if now := catalogtest.Ask(r, repos.GetRepo{repos.Model, "admin/model"}); now.Head != was.Head || now.Bytes != was.Bytes || r.View().Meta().LogicalBytes != was.Bytes {
		t.Errorf("the repository is %+v, and was %+v", now, was)
	}
	repos.Recount(t, r.View(), repo)
}

func TestUndoKeepsLaterWorkAndEarlierPurges(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	secret, weights := r.Put(repo, "w", repos.Large, "secret"), r.Put(repo, "w", repos.Large, "weights")
	r.Commit(repo, secret)
	tagged := r.Commit(repo, weights)
	catalogtest.Do(r, repos.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: "v1"})
	r.Commit(repo, repos.Change{Path: "w"})
	purge(r, repo, 0, secret.SHA256)

	// A tag that comes back has its files, though they were purged while it was gone.
	catalogtest.Do(r, repos.DeleteRef{r.Admin, repo, true, "v1"})
	undo := undoing(r)
	purge(r, repo, 0, weights.SHA256)
	finish(r, undo)
	if catalogtest.Ask(r, repos.Resolve{repo, "v1"}).ID != tagged || !files.IsCommitted(r.View(), repo, weights.SHA256) {
		t.Fatal("the tag is not whole")
	}
	catalogtest.Refuses(r, catalog.NotFound, undo)

	catalogtest.Do(r, repos.DeleteRef{r.Admin, repo, true, "v1"})
	catalogtest.Do(r, repos.Squash{r.Admin, repo, "main", "squash"})
	releaseAll(r)
	later := r.Commit(repo, r.Put(repo, "later", repos.Inline, "work"))
	undo = undoing(r)
	catalogtest.Refuses(r, catalog.Exists, undo)
	undo.Force = true
	finish(r, undo)
	if files.IsCommitted(r.View(), repo, secret.SHA256) || !files.IsCommitted(r.View(), repo, weights.SHA256) {
		t.Error("the squash came back with other files than it had taken")
	}
	releaseAll(r)
	undo = undoing(r)
	undo.As = "later"
	finish(r, undo)
	if catalogtest.Ask(r, repos.Resolve{repo, "later"}).ID != later {
		t.Error("the commit that --force set aside is lost")
	}
}

func TestUndoingAPurgePutsFilesBackWhereThereIsRoom(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	all := []repos.Change{r.Put(repo, "a", repos.Large, "a"), r.Put(repo, "b", repos.Large, "b"), r.Put(repo, "c/d", repos.Large, "d")}
	r.Commit(repo, all...)
	catalogtest.Do(r, repos.DropFiles{User: r.Admin, Repo: repo, Branch: "main", Files: all, Request: 7})
	for _, f := range all {
		purge(r, repo, 7, f.SHA256)
	}
	r.Commit(repo, r.Put(repo, "b", repos.Inline, "newer"), r.Put(repo, "c", repos.Inline, "no folder"))
	if list := undoable(r, r.Admin); len(list) != 1 || list[0].Detail != "files 3" {
		t.Fatalf("the steps of one purge are listed as %+v", list)
	}
	finish(r, undoing(r))
	var got []string
	for _, e := range r.List(repo, catalogtest.Ask(r, repos.Resolve{Repo: repo}).Root, 0) {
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
	l.repo = catalogtest.Do(r, repos.CreateRepo{User: l.creator, Type: repos.Model, Name: "lab/model", Private: true})
	return l
}

func TestUndeleteGoesByPresentRolesAndLeavesANewHolderOfTheNameAlone(t *testing.T) {
	l := newLab(t)
	r := l.Rig
	r.Commit(l.repo.ID, r.Put(l.repo.ID, "w", repos.Large, "weights"))
	catalogtest.Do(r, repos.DeleteRepo{l.creator, l.repo.ID})
	second := r.NewRepo("lab/model")
	undo := undoing(r)
	catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "creator"})
	for _, undo.User = range []catalog.UserID{0, l.writer, l.creator} {
		catalogtest.Refuses(r, catalog.NotFound, undo)
		if len(undoable(r, undo.User)) > 0 {
			t.Errorf("user %d sees the deletion", undo.User)
		}
	}
	undo.User = l.boss
	catalogtest.Refuses(r, catalog.Exists, undo)
	undo.As = "boss/model"
	catalogtest.Refuses(r, catalog.Invalid, undo)
	undo.As = "lab/old"
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 6})
	catalogtest.Refuses(r, repos.OverQuota, undo)
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "lab", Limit: 7})
	finish(r, undo)
	back := catalogtest.Ask(r, repos.GetRepo{repos.Model, "lab/old"})
	if back.ID != l.repo.ID || !back.Private || catalogtest.Ask(r, repos.GetAccess{l.creator, back.ID}) != accounts.NoAccess ||
		catalogtest.Ask(r, repos.GetRepo{repos.Model, "lab/model"}).ID != second || catalogtest.Ask(r, repos.GetQuota{back.Owner}).Used != 7 {
		t.Errorf("it came back as %+v", back)
	}
}

func TestProtectedRefsRefuseEveryCommandThatWouldHarmThem(t *testing.T) {
	l := newLab(t)
	r, id := l.Rig, l.repo.ID
	old := r.Put(id, "w", repos.Large, "old")
	r.Commit(id, old)
	r.Commit(id, r.Put(id, "w", repos.Large, "new"))
	catalogtest.Do(r, repos.SetRule{User: l.writer, Repo: id, Rule: &repos.Rule{Last: 1}})
	catalogtest.Do(r, repos.Squash{l.writer, id, "main", "too early"})
	finish(r, undoing(r))
	checked, redo := r.View().Meta().LastCommand, undoing(r)

	main := repos.Protect{User: l.writer, Repo: id, Pattern: "main"}
	catalogtest.Refuses(r, catalog.Forbidden, main)
	catalogtest.Refuses(r, catalog.Forbidden, repos.Protect{User: l.creator, Owner: l.repo.Owner, Pattern: "main"})
	for _, bad := range []string{"", "v[", "refs/tags/v*", "a b", strings.Repeat("*", 300)} {
		catalogtest.Refuses(r, catalog.Invalid, repos.Protect{User: l.boss, Repo: id, Pattern: bad})
	}
	main.User = l.boss
	catalogtest.Do(r, main)
	catalogtest.Refuses(r, repos.StaleCheck, repos.PurgeChecked{repos.Purge{l.writer, id, []catalog.SHA256{old.SHA256}}, checked, 0})
	catalogtest.Refuses(r, repos.StaleCheck, repos.Purge{l.writer, id, []catalog.SHA256{old.SHA256}})
	catalogtest.Refuses(r, repos.StaleCheck, repos.Expire{Repo: id, Rule: repos.Rule{Last: 1}, Checked: checked, SHA256s: []catalog.SHA256{old.SHA256}})
	doomed := func() int {
		repo, _ := repos.ByID(r.View(), id)
		list, _ := repos.Expiry{Rule: repos.Rule{Last: 1}, Now: r.Now}.Plan(t.Context(), r.View(), repo)
		return len(list)
	}
	if doomed() != 0 {
		t.Error("retention would take a file from a protected branch's history")
	}
	catalogtest.Refuses(r, catalog.Forbidden, redo)

	catalogtest.Do(r, repos.Protect{User: l.boss, Owner: l.repo.Owner, Tag: true, Pattern: "v[0-9]*"})
	for _, name := range []string{"v1/final", "very"} {
		catalogtest.Do(r, repos.CreateRef{User: l.writer, Repo: id, Tag: true, Name: name, Purges: 1})
	}
	catalogtest.Do(r, repos.DeleteRef{l.writer, id, true, "very"})
	for _, user := range []catalog.UserID{l.writer, l.boss} {
		catalogtest.Refuses(r, catalog.Forbidden, repos.DeleteRef{user, id, true, "v1/final"})
		catalogtest.Refuses(r, catalog.Forbidden, repos.Squash{user, id, "refs/heads/main", "squash"})
		catalogtest.Refuses(r, catalog.Forbidden, repos.SetBranch{User: user, Repo: id, Name: "main", Empty: true, Overwrite: true})
		catalogtest.Refuses(r, catalog.Forbidden, repos.SetBranch{User: user, Repo: id, Name: "main", From: l.repo.Head.String(), Overwrite: true})
	}
	catalogtest.Do(r, repos.CreateRef{User: l.writer, Repo: id, Name: "aside"})
	r.Commit(id, r.Put(id, "more", repos.Inline, "commits are fine"))
	catalogtest.Do(r, repos.CreateRef{User: l.writer, Repo: id, Name: "ahead"})
	for _, branch := range []string{"aside", "aside", "aside", "ahead", "ahead"} {
		note := r.Put(id, "note", repos.Inline, fmt.Sprint(r.View().Meta().LastCommand))
		catalogtest.Do(r, repos.MakeCommit{User: l.writer, Repo: id, Rev: branch, Summary: "note", Changes: []repos.Change{note}})
	}
	catalogtest.Refuses(r, catalog.Forbidden, repos.SetBranch{User: l.writer, Repo: id, Name: "main", From: "aside", Overwrite: true})
	catalogtest.Do(r, repos.SetBranch{User: l.writer, Repo: id, Name: "main", From: "ahead", Overwrite: true})

	main.User, main.Lift = l.creator, true
	catalogtest.Refuses(r, catalog.Forbidden, main)
	main.User = l.boss
	catalogtest.Do(r, main)
	if doomed() != 1 {
		t.Error("retention still spares the branch's history")
	}
	catalogtest.Refuses(r, catalog.Forbidden, repos.DeleteRepo{l.creator, id})
	catalogtest.Refuses(r, catalog.Forbidden, repos.MoveRepo{l.creator, id, "creator/mine"})
	catalogtest.Do(r, repos.DeleteRepo{l.boss, id})
}

func TestALongUndoOfAPurgeIsRefusedBeforeItBeginsAndLeavesATrailIfCutOff(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	var added []repos.Change
	var sums []catalog.SHA256
	for i := range 3000 {
		added = append(added, r.Put(repo, fmt.Sprint(i), repos.Large, fmt.Sprint(1000+i)))
		sums = append(sums, added[i].SHA256)
	}
	r.Commit(repo, added...)
	for len(sums) > 0 {
		sums = sums[catalogtest.Do(r, repos.PurgeChecked{repos.Purge{r.Admin, repo, sums}, r.View().Meta().LastCommand, 1}).Done:]
	}
	r.Commit(repo, r.Put(repo, "0", repos.Large, "1000")) // which the undo thus needs no room for
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "admin", Limit: 3000*4 - 1})
	undo := undoing(r)
	var err error
	for err == nil {
		_, err = catalogtest.Try(r, undo)
	}
	wantUsed(r, r.Admin, 4)
	if catalog.CodeOf(err) != repos.OverQuota {
		t.Fatalf("the undo gave %v", err)
	}

	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "admin", Limit: 3000 * 4})
	for before := r.View().Meta().LastAct; r.View().Meta().LogicalBytes == 4; {
		catalogtest.Do(r, undo)
		if (r.View().Meta().LastAct > before) != (r.View().Meta().LogicalBytes > 4) {
			t.Fatal("the trail does not say when files began to come back")
		}
	}
	finish(r, undo)
	wantUsed(r, r.Admin, 3000*4)
}

func TestARefCannotTakeOverAShortCommitID(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	release := r.Commit(repo, r.Put(repo, "a", repos.Inline, "1")).String()
	later := r.Commit(repo, r.Put(repo, "a", repos.Inline, "2"))
	catalogtest.Do(r, repos.CreateRef{User: r.Admin, Repo: repo, Name: release[:7]})
	catalogtest.Do(r, repos.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: later.String()[:7]})
	if c, err := (repos.Resolve{Repo: repo, Rev: release[:7]}).Run(r.View()); catalog.CodeOf(err) != repos.RevisionNotFound {
		t.Errorf("the start of %s gave %s, %v", release, c.ID, err)
	}
	for _, rev := range []string{repos.BranchPrefix + release[:7], later.String()[:7]} {
		if c := catalogtest.Ask(r, repos.Resolve{Repo: repo, Rev: rev}); c.ID != later {
			t.Errorf("%s gave %s", rev, c.ID)
		}
	}
}

func TestAHandOverKeepsWhatTheLeaverProtectedAndRetained(t *testing.T) {
	r := catalogtest.New(t)
	lab := catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation}).ID
	catalogtest.Do(r, repos.SetRule{User: r.Admin, Owner: lab, Rule: &repos.Rule{Last: 1}})
	ann := r.NewUser("ann")
	repo := catalogtest.Do(r, repos.CreateRepo{User: ann, Type: repos.Model, Name: "ann/m"}).ID
	catalogtest.Do(r, repos.CreateRef{User: ann, Repo: repo, Name: "v1", Tag: true})
	catalogtest.Do(r, repos.Protect{User: ann, Owner: ann, Tag: true, Pattern: "v*"})
	catalogtest.Do(r, accounts.SetDisabled{By: r.Admin, User: "ann", Disabled: true})
	moved := catalogtest.Do(r, repos.HandOver{By: r.Admin, Repo: repo, From: ann, To: lab})

	if rule, _ := repos.RuleOf(r.View(), moved); rule != (repos.Rule{}) {
		t.Errorf("the repository kept everything, and now keeps %s", rule)
	}
	deletion := repos.DeleteRef{User: r.Admin, Repo: repo, Name: "v1", Tag: true}
	catalogtest.Refuses(r, catalog.Forbidden, deletion)
	catalogtest.Do(r, repos.Protect{User: r.Admin, Repo: repo, Tag: true, Pattern: "v*", Lift: true})
	catalogtest.Do(r, deletion)
}

func TestAnUndoMovesATagThatWasMadeAgainOnlyByForce(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	prod := repos.CreateRef{User: r.Admin, Repo: repo, Tag: true, Name: "prod"}
	old := catalogtest.Do(r, prod)
	catalogtest.Do(r, repos.DeleteRef{r.Admin, repo, true, "prod"})
	live := r.Commit(repo, r.Put(repo, "a", repos.Inline, "newer"))
	catalogtest.Do(r, prod)
	undo := undoing(r)
	catalogtest.Refuses(r, catalog.Exists, undo)
	undo.Force = true
	finish(r, undo)
	if catalogtest.Ask(r, repos.Resolve{repo, "prod"}).ID != old {
		t.Error("--force did not move the tag")
	}
	finish(r, undoing(r))
	if catalogtest.Ask(r, repos.Resolve{repo, "prod"}).ID != live {
		t.Error("the move was not undone")
	}
}

func TestAnUndoThatBeginsWithinTheGraceFinishes(t *testing.T) {
	const grace, count = time.Hour, 3000
	// begin returns an undo of a purge that has taken its first step, just before the grace ends.
	begin := func(t *testing.T) (*catalogtest.Rig, repos.Undo) {
		r := catalogtest.New(t)
		repo := r.NewRepo("admin/model")
		var added []repos.Change
		var sums []catalog.SHA256
		for i := range count {
			added = append(added, r.Put(repo, fmt.Sprint(i), repos.Large, fmt.Sprint(1000+i)))
			sums = append(sums, added[i].SHA256)
		}
		r.Commit(repo, added...)
		for len(sums) > 0 {
			sums = sums[catalogtest.Do(r, repos.PurgeChecked{repos.Purge{r.Admin, repo, sums}, r.View().Meta().LastCommand, 1}).Done:]
		}
		sweep(r, grace)
		r.Now = r.Now.Add(grace - time.Second)
		undo := undoing(r)
		if catalogtest.Do(r, undo).Done {
			t.Fatal("the undo took only one step")
		}
		return r, undo
	}
	t.Run("with a cleanup pass after each step", func(t *testing.T) {
		r, undo := begin(t)
		for done := false; !done; done = catalogtest.Do(r, undo).Done {
			r.Now = r.Now.Add(30 * time.Second)
			sweep(r, grace)
		}
		wantBytes := int64(4 * count)
		if got := r.View().Meta().LogicalBytes; got != wantBytes {
			t.Errorf("%d bytes of %d came back", got, wantBytes)
		}
	})
	t.Run("unless it is given up", func(t *testing.T) {
		r, undo := begin(t)
		r.Now = r.Now.Add(2 * time.Minute)
		sweep(r, grace)
		catalogtest.Refuses(r, catalog.NotFound, undo)
	})
	t.Run("or is begun again and again for a day", func(t *testing.T) {
		r, undo := begin(t)
		catalogtest.Do(r, repos.AbandonUndo{Repo: undo.Repo, ID: undo.ID})
		r.Now = r.Now.Add(25 * time.Hour)
		catalogtest.Do(r, undo)
		sweep(r, grace)
		catalogtest.Refuses(r, catalog.NotFound, undo)
	})
}
