package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestOnlyAResentCommitIsAReplay(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/m")
	a, b := r.put(repo, "f", Inline, "A"), r.put(repo, "f", Inline, "B")
	first := r.commit(repo, a)
	r.now = r.now.Add(time.Minute)
	if r.commit(repo, a) != first {
		t.Error("resending the head made a commit")
	}
	if r.commit(repo, a, a) != first || r.commit(repo) != first {
		t.Error("changing nothing made a commit")
	}
	r.commit(repo, b)
	third := r.commit(repo, a)
	if head := hubAsk(r, Resolve{Repo: repo}); third == first || head.ID != third || head.Depth != 4 {
		t.Errorf("A, B, A left a history of %d", head.Depth)
	}

	removal := MakeCommit{User: r.admin, Repo: repo, Summary: "remove", Parent: third.String()[:7], Changes: []Change{{Path: "f"}}}
	removed := hubDo(r, removal)
	later := r.commit(repo, b)
	if hubDo(r, removal) != removed || hubAsk(r, Resolve{Repo: repo}).ID != later {
		t.Error("resending a commit that names its parent did not return its result, or moved the branch")
	}
	removal.Summary = "another"
	hubRefuses(r, StaleParent, removal)

	// The same request on a branch that lacks its result is new there.
	hubDo(r, CreateRef{User: r.admin, Repo: repo, Name: "old", From: third.String()})
	removal.Summary, removal.Rev = "remove", "old"
	if hubDo(r, removal).ID != hubAsk(r, Resolve{repo, "old"}).ID {
		t.Error("the branch did not move")
	}
}

func TestRecommittingAPurgedFileRestoresIt(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/m")
	change := r.put(repo, "w", Large, "weights")
	r.commit(repo, change)
	hubDo(r, Purge{r.admin, repo, []SHA256{change.SHA256}})
	if !hubAsk(r, GetPaths{repo, "", []string{"w"}})[0].Purged {
		t.Fatal("the file is still there")
	}
	hubRefuses(r, FileMissing, MakeCommit{User: r.admin, Repo: repo, Summary: "change", Changes: []Change{change}})
	r.commit(repo, r.put(repo, "w", Large, "weights"))
	hubAsk(r, GetFile{Repo: repo, SHA256: change.SHA256})
}

func TestCommandsCheckAccessThemselves(t *testing.T) {
	r := newHubRig(t)
	hubDo(r, AddAccount{By: r.admin, Name: "lab", Kind: Organisation})
	writer, reader, stranger := r.user("writer"), r.user("reader"), r.user("stranger")
	hubDo(r, SetMember{r.admin, "lab", "writer", Write})
	hubDo(r, SetMember{r.admin, "lab", "reader", Read})
	repo := hubDo(r, CreateRepo{r.admin, Model, "LAB/m", true}).ID
	commit := func(user UserID, rev string, pull bool) MakeCommit {
		return MakeCommit{User: user, Repo: repo, Rev: rev, NewPull: pull, Summary: "s", Changes: []Change{r.put(repo, "f", Inline, fmt.Sprint(r.sent))}}
	}
	for user, code := range map[UserID]Code{0: RepoNotFound, stranger: RepoNotFound, reader: Forbidden} {
		hubRefuses(r, code, commit(user, "main", false))
		hubRefuses(r, code, CreateRef{User: user, Repo: repo, Name: "b"})
		hubRefuses(r, code, DeleteRef{User: user, Repo: repo, Name: "b"})
		hubRefuses(r, code, Squash{user, repo, "main", "s"})
		hubRefuses(r, code, Reclaim{user, repo})
		hubRefuses(r, code, Purge{User: user, Repo: repo})
		hubRefuses(r, code, DeleteRepo{user, repo})
		hubRefuses(r, code, SetPrivate{user, repo, false})
		hubRefuses(r, Forbidden, CreateRepo{user, Model, "lab/other", false})
	}
	hubRefuses(r, RepoNotFound, BeginDuplicate{User: stranger, Source: repo, Name: "stranger/m"})
	hubRefuses(r, RepoNotFound, commit(stranger, "main", true))
	hubRefuses(r, Forbidden, MoveRepo{writer, repo, "writer/m"})
	hubRefuses(r, Forbidden, SetMember{writer, "lab", "writer", Admin})
	hubRefuses(r, Forbidden, CreateToken{By: writer, User: "admin"})
	hubRefuses(r, Forbidden, AddAccount{By: writer, Name: "x", Kind: Person})

	own, others := hubDo(r, commit(reader, "main", true)).Pull, hubDo(r, commit(writer, "main", true)).Pull
	hubDo(r, commit(reader, PullRef(own), false))
	hubRefuses(r, Forbidden, commit(reader, PullRef(others), false))
	hubRefuses(r, Forbidden, Discuss{User: reader, Repo: repo, Num: others, Type: StatusChanged, Value: "closed"})
	hubRefuses(r, Forbidden, Merge{User: reader, Repo: repo, Num: own})
	hubDo(r, Merge{User: writer, Repo: repo, Num: own})

	// Another user's upload is not there to be named.
	hubRefuses(r, FileMissing, MakeCommit{User: writer, Repo: repo, Summary: "s", Changes: []Change{r.put(repo, "w", Large, "admin's")}})
	hubDo(r, SetMember{r.admin, "lab", "writer", NoAccess})
	hubRefuses(r, RepoNotFound, commit(writer, "main", false))

	private := hubDo(r, CreateRepo{stranger, Model, "stranger/m", true}).ID
	if hubAsk(r, GetAccess{r.admin, private}) != NoAccess {
		t.Error("being an operator opened a private repository")
	}
	if hubDo(r, Found{HashToken("again")}) {
		t.Error("the hub was founded twice")
	}
}

func TestBadNamesAreRefused(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/m")
	for _, path := range []string{"", "/a", "a/", "a//b", "./a", "a/../b", `a\..\b`, ".git/config", "x/.GIT/y", "a\x00", "a\nb", "\xff",
		strings.Repeat("a", 256), strings.Repeat("a/", 64) + "a"} {
		hubRefuses(r, Invalid, MakeCommit{User: r.admin, Repo: repo, Summary: "s", Changes: []Change{{Path: path, Kind: Inline}}})
	}
	deep := MakeCommit{User: r.admin, Repo: repo, Summary: "s"}
	for i := range maxFolders/50 + 1 {
		deep.Changes = append(deep.Changes, Change{Path: fmt.Sprint(i, strings.Repeat("/a", 50)), Kind: Inline})
	}
	hubRefuses(r, Invalid, deep)
	for _, name := range []string{"", "HEAD", "a b", "a..b", "a/", "-a", "a.lock", "refs/pr/1", "a~1", ".a", "\xff", strings.Repeat("a1", 20)} {
		hubRefuses(r, Invalid, CreateRef{User: r.admin, Repo: repo, Name: name})
	}
	for _, name := range []string{"", "-a", "a.", "a--b", "a..b", "a.git", "a/b", "é", "a\n", strings.Repeat("a", 97)} {
		hubRefuses(r, Invalid, CreateRepo{User: r.admin, Type: Model, Name: "admin/" + name})
	}
	hubRefuses(r, Exists, CreateRepo{User: r.admin, Type: Model, Name: "Admin/M"})
	hubRefuses(r, Invalid, AddAccount{By: r.admin, Name: "Datasets", Kind: Person})
}

func TestAbandonedCopyIsReleased(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/m")
	var changes []Change
	for i := range 400 {
		changes = append(changes, r.put(repo, fmt.Sprint(i), Large, fmt.Sprint(i)))
	}
	r.commit(repo, changes...)
	id := hubDo(r, BeginDuplicate{User: r.admin, Source: repo, Name: "admin/copy"})
	if hubDo(r, ContinueDuplicate{r.admin, id}).Done {
		t.Fatal("one step copied everything")
	}
	hubDo(r, DeleteRepo{r.admin, repo})
	hubRefuses(r, RepoNotFound, ContinueDuplicate{r.admin, id})
	for r.now = r.now.Add(2 * abandonAfter); hubDo(r, Release{}); {
		continue
	}
	if left := r.view().Meta().LogicalBytes; left != 0 {
		t.Errorf("%d bytes are still held", left)
	}
}

func (r *hubRig) fill(repo RepoID, files int) {
	for from := 0; from < files; from += 10_000 {
		var changes []Change
		for i := from; i < min(from+10_000, files); i++ {
			changes = append(changes, r.put(repo, fmt.Sprintf("data/sample-%07d.json", i), Inline, fmt.Sprint(i)))
		}
		r.commit(repo, changes...)
	}
}

func TestCommitToALargeFolderWritesLittle(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/m")
	r.fill(repo, 20_000)
	for i := range 10 {
		if r.commit(repo, r.put(repo, fmt.Sprintf("data/sample-%07d.json", i*1999), Inline, "new")); r.wrote > 64<<10 {
			t.Errorf("changing one file wrote %d bytes", r.wrote)
		}
	}
}

func BenchmarkCommitToALargeFolder(b *testing.B) {
	r := newHubRig(b)
	repo := r.repo("admin/m")
	r.fill(repo, 100_000)
	wrote := 0
	for i := 0; b.Loop(); i++ {
		r.commit(repo, r.put(repo, fmt.Sprintf("data/sample-%07d.json", i*7919%100_000), Inline, fmt.Sprint("new", i)))
		wrote += r.wrote
	}
	b.ReportMetric(float64(wrote)/float64(b.N), "written-B/op")
}

func BenchmarkDuplicateAndSquash(b *testing.B) {
	for b.Loop() {
		r := newHubRig(b)
		repo := r.repo("admin/m")
		for i := range 2000 {
			r.commit(repo, r.put(repo, fmt.Sprintf("data/sample-%07d.json", i*7919%2000), Inline, fmt.Sprint(i)))
		}
		start, id := time.Now(), hubDo(r, BeginDuplicate{User: r.admin, Source: repo, Name: "admin/copy"})
		for !hubDo(r, ContinueDuplicate{r.admin, id}).Done {
			continue
		}
		b.ReportMetric(time.Since(start).Seconds(), "duplicate-s")
		start = time.Now()
		for hubDo(r, Squash{r.admin, repo, "main", "squash"}); hubDo(r, Reclaim{r.admin, repo}).More; {
			continue
		}
		b.ReportMetric(time.Since(start).Seconds(), "squash-s")
	}
}

func TestDeletingARepositoryHalfwayThroughARelease(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/m")
	var changes []Change
	for i := range 1000 {
		changes = append(changes, r.put(repo, fmt.Sprint("d/", i), Large, fmt.Sprint(i)))
	}
	r.commit(repo, changes...)
	r.commit(repo, Change{Path: "d"})
	hubDo(r, Squash{r.admin, repo, "main", "squash"})
	hubDo(r, Reclaim{r.admin, repo})
	if _, waits := unheld.first(r.view(), idKey(repo).bytes([]byte{fileObject})); !waits {
		t.Fatal("no file is left waiting")
	}
	for hubDo(r, DeleteRepo{r.admin, repo}); hubDo(r, Release{}); {
		continue
	}
	if left := r.view().Meta().LogicalBytes; left != 0 {
		t.Errorf("%d bytes are still held", left)
	}
}

// Git cannot tell a large file from the text of its pointer, but a download must.
func TestCommitsThatGitWouldConfuseStayApart(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/m")
	hubDo(r, CreateRef{User: r.admin, Repo: repo, Name: "other"})
	large := r.put(repo, "w", Large, "weights")
	r.commit(repo, r.put(repo, "w", Inline, string(Pointer(large.SHA256, large.Size))))
	hubDo(r, MakeCommit{User: r.admin, Repo: repo, Rev: "other", Summary: "change", Changes: []Change{large}})
	for rev, want := range map[string]EntryKind{"main": Inline, "other": Large} {
		if got := hubAsk(r, GetPaths{repo, rev, []string{"w"}})[0].Entry.Kind; got != want {
			t.Errorf("%s has a file of kind %d, want %d", rev, got, want)
		}
	}
}

// A clone made without LFS holds pointers as text, which git cannot tell from the files themselves.
func TestMergeReplacesAPointerWithItsFile(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/m")
	weights := r.put(repo, "step-1/w.bin", Large, "weights")
	r.commit(repo, r.put(repo, weights.Path, Inline, string(Pointer(weights.SHA256, weights.Size))))
	pull := hubDo(r, MakeCommit{User: r.admin, Repo: repo, NewPull: true, Summary: "real weights", Changes: []Change{weights}}).Pull
	hubDo(r, Merge{User: r.admin, Repo: repo, Num: pull})
	if e := hubAsk(r, GetPaths{Repo: repo, Paths: []string{weights.Path}})[0].Entry; e.SHA256 != weights.SHA256 {
		t.Fatalf("after the merge the file is %+v", e)
	}
}
