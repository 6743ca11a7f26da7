package committing_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

func TestOnlyAResentCommitIsAReplay(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	a, b := r.Put(repo, "f", trees.Inline, "A"), r.Put(repo, "f", trees.Inline, "B")
	first := r.Commit(repo, a)
	r.Now = r.Now.Add(time.Minute)
	if r.Commit(repo, a) != first {
		t.Error("resending the head made a commit")
	}
	if r.Commit(repo, a, a) != first || r.Commit(repo) != first {
		t.Error("changing nothing made a commit")
	}
	r.Commit(repo, b)
	third := r.Commit(repo, a)
	if head := catalogtest.Ask(r, revisions.Resolve{Repo: repo}); third == first || head.ID != third || head.Depth != 4 {
		t.Errorf("A, B, A left a history of %d", head.Depth)
	}

	removal := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "remove", Parent: third.String()[:7], Changes: []trees.Change{{Path: "f"}}}
	removal.RequestID = "mine"
	removed := catalogtest.Do(r, removal)
	later := r.Commit(repo, b)
	if catalogtest.Do(r, removal) != removed || catalogtest.Ask(r, revisions.Resolve{Repo: repo}).ID != later {
		t.Error("resending a commit that names its parent and itself did not return its result, or moved the branch")
	}
	for _, id := range []string{"another's", ""} {
		rival := removal
		rival.RequestID = id
		catalogtest.Refuses(r, committing.StaleParent, rival)
	}
	removal.Summary = "another"
	catalogtest.Refuses(r, committing.StaleParent, removal)

	// The same request on a branch that lacks its result is new there.
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: "old", From: third.String()})
	removal.Summary, removal.Rev = "remove", "old"
	if catalogtest.Do(r, removal).ID != catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: "old"}).ID {
		t.Error("the branch did not move")
	}
}

func TestRecommittingAPurgedFileRestoresIt(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	change := r.Put(repo, "w", trees.Large, "weights")
	r.Commit(repo, change)
	catalogtest.Do(r, purging.Purge{User: r.Admin, Repo: repo, SHA256s: []catalog.SHA256{change.SHA256}})
	if !catalogtest.Ask(r, browsing.GetPaths{Repo: repo, Rev: "", Paths: []string{"w"}})[0].Purged {
		t.Fatal("the file is still there")
	}
	catalogtest.Refuses(r, files.FileMissing, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "change", Changes: []trees.Change{change}})
	r.Commit(repo, r.Put(repo, "w", trees.Large, "weights"))
	catalogtest.Ask(r, files.GetFile{Repo: repo, SHA256: change.SHA256})
}

func TestCommandsCheckAccessThemselves(t *testing.T) {
	r := catalogtest.New(t)
	catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation})
	writer, reader, stranger := r.NewUser("writer"), r.NewUser("reader"), r.NewUser("stranger")
	catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "writer", Access: accounts.Write})
	catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "reader", Access: accounts.Read})
	repo := catalogtest.Do(r, lifecycle.CreateRepo{User: r.Admin, Type: repos.Model, Name: "LAB/m", Private: true}).ID
	commit := func(user catalog.UserID, rev string, pull bool) committing.MakeCommit {
		return committing.MakeCommit{User: user, Repo: repo, Rev: rev, NewPull: pull, Summary: "s", Changes: []trees.Change{r.Put(repo, "f", trees.Inline, fmt.Sprint(r.Sent))}}
	}
	for user, code := range map[catalog.UserID]catalog.Code{0: repos.RepoNotFound, stranger: repos.RepoNotFound, reader: catalog.Forbidden} {
		catalogtest.Refuses(r, code, commit(user, "main", false))
		catalogtest.Refuses(r, code, branching.CreateRef{User: user, Repo: repo, Name: "b"})
		catalogtest.Refuses(r, code, branching.DeleteRef{User: user, Repo: repo, Name: "b"})
		catalogtest.Refuses(r, code, branching.Squash{User: user, Repo: repo, Branch: "main", Summary: "s"})
		catalogtest.Refuses(r, code, trash.Reclaim{User: user, Repo: repo})
		catalogtest.Refuses(r, code, purging.Purge{User: user, Repo: repo})
		catalogtest.Refuses(r, code, lifecycle.DeleteRepo{User: user, Repo: repo})
		catalogtest.Refuses(r, code, repos.SetPrivate{User: user, Repo: repo, Private: false})
		catalogtest.Refuses(r, catalog.Forbidden, lifecycle.CreateRepo{User: user, Type: repos.Model, Name: "lab/other", Private: false})
	}
	catalogtest.Refuses(r, repos.RepoNotFound, lifecycle.BeginDuplicate{User: stranger, Source: repo, Name: "stranger/m"})
	catalogtest.Refuses(r, repos.RepoNotFound, commit(stranger, "main", true))
	catalogtest.Refuses(r, catalog.Forbidden, lifecycle.MoveRepo{User: writer, Repo: repo, To: "writer/m"})
	catalogtest.Refuses(r, catalog.Forbidden, accounts.SetMember{By: writer, Org: "lab", User: "writer", Access: accounts.Admin})
	catalogtest.Refuses(r, catalog.Forbidden, accounts.CreateToken{By: writer, User: "admin"})
	catalogtest.Refuses(r, catalog.Forbidden, accounts.AddAccount{By: writer, Name: "x", Kind: accounts.Person})

	own, others := catalogtest.Do(r, commit(reader, "main", true)).Pull, catalogtest.Do(r, commit(writer, "main", true)).Pull
	catalogtest.Do(r, commit(reader, refname.PullRef(own), false))
	catalogtest.Refuses(r, catalog.Forbidden, commit(reader, refname.PullRef(others), false))
	catalogtest.Refuses(r, catalog.Forbidden, discussions.Discuss{User: reader, Repo: repo, Num: others, Type: threads.StatusChanged, Value: "closed"})
	catalogtest.Refuses(r, catalog.Forbidden, discussions.Merge{User: reader, Repo: repo, Num: own})
	catalogtest.Do(r, discussions.Merge{User: writer, Repo: repo, Num: own})

	// Another user's upload is not there to be named.
	catalogtest.Refuses(r, files.FileMissing, committing.MakeCommit{User: writer, Repo: repo, Summary: "s", Changes: []trees.Change{r.Put(repo, "w", trees.Large, "admin's")}})
	catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "writer", Access: accounts.NoAccess})
	catalogtest.Refuses(r, repos.RepoNotFound, commit(writer, "main", false))

	private := catalogtest.Do(r, lifecycle.CreateRepo{User: stranger, Type: repos.Model, Name: "stranger/m", Private: true}).ID
	if catalogtest.Ask(r, repos.GetAccess{User: r.Admin, Repo: private}) != accounts.NoAccess {
		t.Error("being an operator opened a private repository")
	}
	if catalogtest.Do(r, accounts.Found{Token: accounts.HashToken("again")}) {
		t.Error("the hub was founded twice")
	}
}

func TestBadNamesAreRefused(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	for _, path := range []string{"", "/a", "a/", "a//b", "./a", "a/../b", `a\..\b`, ".git/config", "x/.GIT/y", "a\x00", "a\nb", "\xff",
		strings.Repeat("a", 256), strings.Repeat("a/", 64) + "a"} {
		catalogtest.Refuses(r, catalog.Invalid, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "s", Changes: []trees.Change{{Path: path, Kind: trees.Inline}}})
	}
	deep := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "s"}
	for i := range trees.MaxFolders/50 + 1 {
		deep.Changes = append(deep.Changes, trees.Change{Path: fmt.Sprint(i, strings.Repeat("/a", 50)), Kind: trees.Inline})
	}
	catalogtest.Refuses(r, catalog.Invalid, deep)
	for _, name := range []string{"", "HEAD", "a b", "a..b", "a/", "-a", "a.lock", "refs/pr/1", "a~1", ".a", "\xff", strings.Repeat("a1", 20)} {
		catalogtest.Refuses(r, catalog.Invalid, branching.CreateRef{User: r.Admin, Repo: repo, Name: name})
	}
	for _, name := range []string{"", "-a", "a.", "a--b", "a..b", "a.git", "a/b", "é", "a\n", strings.Repeat("a", 97)} {
		catalogtest.Refuses(r, catalog.Invalid, lifecycle.CreateRepo{User: r.Admin, Type: repos.Model, Name: "admin/" + name})
	}
	catalogtest.Refuses(r, catalog.Exists, lifecycle.CreateRepo{User: r.Admin, Type: repos.Model, Name: "Admin/M"})
	catalogtest.Refuses(r, catalog.Invalid, accounts.AddAccount{By: r.Admin, Name: "Datasets", Kind: accounts.Person})
}

func fill(r *catalogtest.Rig, repo catalog.RepoID, files int) {
	for from := 0; from < files; from += 10_000 {
		var changes []trees.Change
		for i := from; i < min(from+10_000, files); i++ {
			changes = append(changes, r.Put(repo, fmt.Sprintf("data/sample-%07d.json", i), trees.Inline, fmt.Sprint(i)))
		}
		r.Commit(repo, changes...)
	}
}

func TestCommitToALargeFolderWritesLittle(t *testing.T) {
	t.Parallel()
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	fill(r, repo, 20_000)
	for i := range 10 {
		r.Commit(repo, r.Put(repo, fmt.Sprintf("data/sample-%07d.json", i*1999), trees.Inline, "new"))
		if r.Wrote > 64<<10 {
			t.Errorf("changing one file wrote %d bytes", r.Wrote)
		}
	}
}

func BenchmarkCommitToALargeFolder(b *testing.B) {
	r := catalogtest.New(b)
	repo := r.NewRepo("admin/m")
	fill(r, repo, 100_000)
	wrote := 0
	for i := 0; b.Loop(); i++ {
		r.Commit(repo, r.Put(repo, fmt.Sprintf("data/sample-%07d.json", i*7919%100_000), trees.Inline, fmt.Sprint("new", i)))
		wrote += r.Wrote
	}
	b.ReportMetric(float64(wrote)/float64(b.N), "written-B/op")
}

func BenchmarkDuplicateAndSquash(b *testing.B) {
	for b.Loop() {
		r := catalogtest.New(b)
		repo := r.NewRepo("admin/m")
		for i := range 2000 {
			r.Commit(repo, r.Put(repo, fmt.Sprintf("data/sample-%07d.json", i*7919%2000), trees.Inline, fmt.Sprint(i)))
		}
		start, id := time.Now(), catalogtest.Do(r, lifecycle.BeginDuplicate{User: r.Admin, Source: repo, Name: "admin/copy"})
		for !catalogtest.Do(r, lifecycle.ContinueDuplicate{User: r.Admin, Repo: id}).Done {
			continue
		}
		b.ReportMetric(time.Since(start).Seconds(), "duplicate-s")
		start = time.Now()
		for catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "main", Summary: "squash"}); catalogtest.Do(r, trash.Reclaim{User: r.Admin, Repo: repo}).More; {
			continue
		}
		b.ReportMetric(time.Since(start).Seconds(), "squash-s")
	}
}

func TestDeletingARepositoryHalfwayThroughARelease(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	var changes []trees.Change
	for i := range 1000 {
		changes = append(changes, r.Put(repo, fmt.Sprint("d/", i), trees.Large, fmt.Sprint(i)))
	}
	r.Commit(repo, changes...)
	r.Commit(repo, trees.Change{Path: "d"})
	catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "main", Summary: "squash"})
	catalogtest.Do(r, trash.Reclaim{User: r.Admin, Repo: repo})
	if !repostest.FileAwaitsRelease(r, repo) {
		t.Fatal("no file is left waiting")
	}
	for catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: repo}); catalogtest.Do(r, lifecycle.Release{}); {
		continue
	}
	if left := r.View().Meta().LogicalBytes; left != 0 {
		t.Errorf("%d bytes are still committed", left)
	}
}

// Git cannot tell a large file from the text of its pointer, but a download must.
func TestCommitsThatGitWouldConfuseStayApart(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: "other"})
	large := r.Put(repo, "w", trees.Large, "weights")
	r.Commit(repo, r.Put(repo, "w", trees.Inline, string(gitobj.Pointer(large.SHA256, large.Size))))
	catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, Rev: "other", Summary: "change", Changes: []trees.Change{large}})
	for rev, want := range map[string]trees.EntryKind{"main": trees.Inline, "other": trees.Large} {
		if got := catalogtest.Ask(r, browsing.GetPaths{Repo: repo, Rev: rev, Paths: []string{"w"}})[0].Entry.Kind; got != want {
			t.Errorf("%s has a file of kind %d, want %d", rev, got, want)
		}
	}
}

// A clone made without LFS has pointers as text, which git cannot tell from the files themselves.
func TestMergeReplacesAPointerWithItsFile(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/m")
	weights := r.Put(repo, "step-1/w.bin", trees.Large, "weights")
	r.Commit(repo, r.Put(repo, weights.Path, trees.Inline, string(gitobj.Pointer(weights.SHA256, weights.Size))))
	pull := catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, NewPull: true, Summary: "real weights", Changes: []trees.Change{weights}}).Pull
	catalogtest.Do(r, discussions.Merge{User: r.Admin, Repo: repo, Num: pull})
	if e := catalogtest.Ask(r, browsing.GetPaths{Repo: repo, Paths: []string{weights.Path}})[0].Entry; e.SHA256 != weights.SHA256 {
		t.Fatalf("after the merge the file is %+v", e)
	}
}
