package purge_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

type listedFile struct {
	FileOid, Ref, PushedAt string
	Refs                   []string
	Protected              bool
}

func (r *rig) listed(sum catalog.SHA256) listedFile {
	all := hubtest.Pages[listedFile](r.Hub, hubtest.Model+"/lfs-files", func() {})
	if i := slices.IndexFunc(all, func(f listedFile) bool { return f.FileOid == sum.String() }); i >= 0 {
		return all[i]
	}
	return listedFile{}
}

const purgeRequest = "POST " + hubtest.Model + "/lfs-files/batch"

func deletions(rewrite bool, sums ...catalog.SHA256) string {
	return fmt.Sprintf(`{"deletions":{"sha":%s,"rewriteHistory":%t}}`, strings.ReplaceAll(fmt.Sprintf("%q", sums), " ", ","), rewrite)
}

func TestOtherRefsProtectAFileFromAPurge(t *testing.T) {
	for ref, steps := range map[string]struct{ protect, release, body string }{
		"refs/tags/v1": {"POST " + hubtest.Model + "/tag/main", "DELETE " + hubtest.Model + "/tag/v1", `{"tag":"v1"}`},
		"stable":       {"POST " + hubtest.Model + "/branch/stable", "DELETE " + hubtest.Model + "/branch/stable", ""},
	} {
		t.Run(ref, func(t *testing.T) {
			r := newRig(t)
			older, spared, newest := r.Upload("older"), r.Upload("spared"), r.Upload("newest")
			r.PutLarge("main", "deep/w.bin", older)
			r.PutLarge("main", "deep/w.bin", spared)
			r.Want(200, "ann", steps.protect, steps.body)
			r.PutLarge("main", "deep/w.bin", newest)
			if f := r.listed(spared); f.Ref != ref || !f.Protected || len(f.Refs) != 1 {
				t.Errorf("the spared file is listed as %+v", f)
			}
			if f := r.listed(older); f.Ref != "main" || f.Protected || len(f.Refs) != 0 {
				t.Errorf("a file that only history has is listed as %+v", f)
			}
			head := r.Head()
			for _, rewrite := range []bool{true, false} {
				r.Want(409, "ann", purgeRequest, deletions(rewrite, older, newest, spared))
			}
			if r.Head() != head || r.listed(older).FileOid == "" {
				t.Error("a refused purge changed something")
			}
			r.Want(200, "ann", purgeRequest, deletions(true, older, newest, older))
			r.Want(404, "ann", "GET /ann/model/resolve/main/deep/w.bin", "")
			r.Want(200, "ann", "GET /ann/model/resolve/"+strings.TrimPrefix(ref, refname.TagPrefix)+"/deep/w.bin", "")
			r.Want(200, "ann", steps.release, "")
			if ref == "refs/tags/v1" { // It may be about to be made again.
				if f := r.listed(spared); f.Ref != ref || !f.Protected {
					t.Errorf("a deleted tag's file is listed as %+v", f)
				}
				r.Want(409, "ann", purgeRequest, deletions(true, spared))
				ingesttest.Do(r.Rig, trash.ForgetTags{User: r.Ann.User, Repo: r.Ann.Repo, Name: "v1"})
			}
			r.Want(200, "ann", purgeRequest, deletions(true, spared))
		})
	}
}

func TestAnOpenPullRequestProtectsOnlyWhatItAdds(t *testing.T) {
	r := newRig(t)
	inherited, merged, closed := r.Upload("inherited"), r.Upload("merged"), r.Upload("closed")
	r.PutLarge("main", "a.bin", inherited)
	r.PutLarge("main?create_pr=1", "b.bin", merged)
	r.PutLarge("main?create_pr=1", "c.bin", closed)
	if f := r.listed(merged); f.Ref != "refs/pr/1" || !f.Protected {
		t.Errorf("a proposed file is listed as %+v", f)
	}
	r.Want(409, "ann", purgeRequest, deletions(true, merged))
	r.Want(200, "ann", purgeRequest, deletions(true, inherited))
	r.Want(200, "ann", "POST "+hubtest.Model+"/discussions/1/merge", "")
	r.Want(200, "ann", "POST "+hubtest.Model+"/discussions/2/status", `{"status":"closed"}`)
	if a, b := r.listed(merged), r.listed(closed); a.Ref != "main" || a.Protected || b.Ref != "" || b.Protected {
		t.Errorf("the merged file is listed as %+v, and the abandoned one as %+v", a, b)
	}
	r.Want(200, "ann", purgeRequest, deletions(true, merged, closed))
}

func TestWeightsThatABranchGoesBackToAreItsNewest(t *testing.T) {
	r := newRig(t)
	good, bad := r.Upload("good"), r.Upload("bad")
	for _, sum := range []catalog.SHA256{good, bad, good} {
		r.PutLarge("main", "w.bin", sum)
	}
	r.PutLarge("main", "worst.bin", bad) // a copy is not new
	files := ingesttest.Get(r.Rig, largefiles.GetLargeFiles{Repo: r.Ann.Repo, SHA256s: []catalog.SHA256{good, bad}})
	if !files[0].Pushed.After(files[1].Pushed) {
		t.Errorf("the present weights date from %v, and those before them from %v", files[0].Pushed, files[1].Pushed)
	}
	r.PutLarge("main", "w.bin", good)
	if again := ingesttest.Get(r.Rig, largefiles.GetLargeFiles{Repo: r.Ann.Repo, SHA256s: []catalog.SHA256{good}}); !again[0].Pushed.Equal(files[0].Pushed) {
		t.Error("sending an unchanged file again changed its date")
	}
}

func TestARevisionWithAPurgedFileCannotBeTagged(t *testing.T) {
	r := newRig(t)
	sum := r.Upload("weights")
	r.PutLarge("main", "a/b/w.bin", sum)
	old := r.Head()
	r.Want(200, "ann", purgeRequest, deletions(true, sum))
	r.Want(410, "ann", "POST "+hubtest.Model+"/tag/"+old, `{"tag":"v1"}`)
	r.Want(200, "ann", "POST "+hubtest.Model+"/tag/main", `{"tag":"v2"}`)
	r.PutLarge("main", "again.bin", r.Upload("weights"))
	r.Want(200, "ann", "POST "+hubtest.Model+"/tag/"+old, `{"tag":"v1"}`)
}

func TestOfATagAndAPurgeAtOnceExactlyOneSucceeds(t *testing.T) {
	r := newRig(t)
	for i := range 40 {
		sum := r.Upload(fmt.Sprint("weights ", i))
		r.PutLarge("main", "w.bin", sum)
		head := r.Head()
		var tag, purge hubtest.Answer
		var both sync.WaitGroup
		both.Go(func() { purge = must.Get(r.Send("ann", purgeRequest, deletions(i%2 == 0, sum))) })
		for range i % 8 {
			r.Head() // so that the tag arrives at different points of the purge
		}
		tag = must.Get(r.Send("ann", "POST "+hubtest.Model+"/tag/"+head, fmt.Sprintf(`{"tag":"v%d"}`, i)))
		both.Wait()
		if got := [2]int{tag.StatusCode, purge.StatusCode}; got != [2]int{200, 409} && got != [2]int{410, 200} {
			t.Fatalf("the tag got %s, and the purge %s", tag.Body, purge.Body)
		} else if tag.StatusCode == 200 {
			r.Want(200, "ann", "GET /ann/model/resolve/"+head+"/w.bin", "")
		}
	}
}

func TestATagIsFoundAmongManyRefsAndPages(t *testing.T) {
	r := newRig(t)
	sum := r.Upload("weights")
	for i := range 1100 { // more than one answer lists
		ingesttest.Do(r.Rig, branching.CreateRef{User: r.Ann.User, Repo: r.Ann.Repo, Name: fmt.Sprint("run-", i)})
	}
	var lines []string
	for i := range 3 * purging.MaxPageBatch {
		lines = append(lines, hubtest.File(fmt.Sprintf("logs/%d/log.txt", i), fmt.Append(nil, i)))
	}
	r.CommitLines(lines...)
	r.PutLarge("main", "logs/99/z/w.bin", sum)
	r.Want(200, "ann", "POST "+hubtest.Model+"/tag/main", `{"tag":"v1"}`)
	r.Want(409, "ann", purgeRequest, deletions(true, sum))

	for i := range 1100 { // These are listed before v1 once it is deleted.
		name := fmt.Sprint("nightly-", i)
		ingesttest.Do(r.Rig, branching.CreateRef{User: r.Ann.User, Repo: r.Ann.Repo, Tag: true, Name: name, From: "run-0"})
		ingesttest.Do(r.Rig, branching.DeleteRef{User: r.Ann.User, Repo: r.Ann.Repo, Tag: true, Name: name})
	}
	r.Want(200, "ann", "DELETE "+hubtest.Model+"/tag/v1", "")
	r.Want(409, "ann", purgeRequest, deletions(true, sum))
}

func TestAPurgeThatATagOvertakesChangesNothing(t *testing.T) {
	r := newRig(t)
	var beforeCommand func()
	r.Listen(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.Server.ServeHTTP(w, req.WithContext(remote.ForClient(req.Context(), func() bool {
			if strings.HasSuffix(req.URL.Path, "/lfs-files/batch") {
				beforeCommand()
			}
			return false
		})))
	}))
	for n := 1; ; n++ {
		sum := r.Upload(fmt.Sprint("weights ", n))
		r.PutLarge("main", "w.bin", sum)
		head, commands, tagged := r.Head(), 0, false
		beforeCommand = func() {
			commands++
			if commands == n {
				tagged = must.Get(r.Send("ann", "POST "+hubtest.Model+"/tag/"+head, fmt.Sprintf(`{"tag":"v%d"}`, n))).StatusCode == 200
			}
		}
		status := must.Get(r.Send("ann", purgeRequest, deletions(true, sum))).StatusCode
		if !tagged {
			if n == 1 || status != 200 {
				t.Fatalf("with no tag before its command %d, the purge got %d", n, status)
			}
			return
		}
		if changes := ingesttest.Get(r.Rig, trash.ListUndoable{User: r.Ann.User}).Changes; status != 409 || r.Head() != head || len(changes) > 0 {
			t.Fatalf("with a tag before its command %d, the purge got %d, main went from %s to %s, and %v can be undone", n, status, head, r.Head(), changes)
		}
	}
}

func TestAPullRequestProtectsAFileThatItRenames(t *testing.T) {
	r := newRig(t)
	sum := r.Upload("weights")
	r.PutLarge("main", "w.bin", sum)
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main?create_pr=1",
		hubtest.Header+hubtest.Line("deletedFile", map[string]any{"path": "w.bin"})+hubtest.Line("lfsFile", map[string]any{"path": "new.bin", "oid": sum.String()}))
	if f := r.listed(sum); f.Ref != "refs/pr/1" || !f.Protected {
		t.Errorf("the file is listed as %+v", f)
	}
	r.Want(409, "ann", purgeRequest, deletions(true, sum))
	r.Want(200, "ann", "POST "+hubtest.Model+"/discussions/1/merge", "")
}

func TestARegularFileProtectsALargeOneWithItsBytes(t *testing.T) {
	r, text := newRig(t), strings.Repeat("text", trees.MaxInline)
	sum := r.Upload(text)
	r.PutLarge("main", "a.bin", sum)
	r.CommitLines(hubtest.File("a.txt", []byte(text)), hubtest.Line("deletedFile", map[string]any{"path": "a.bin"}))
	if f := r.listed(sum); f.Ref != "" || !f.Protected {
		t.Errorf("the file is listed as %+v", f)
	}
	r.Want(409, "ann", purgeRequest, deletions(true, sum))
	r.Want(200, "ann", "GET /ann/model/resolve/main/a.txt", "")
}

// git cannot clone a history that lacks a regular file.
func TestARegularFileOfAnOldCommitProtectsALargeOneWithItsBytes(t *testing.T) {
	r := newRig(t)
	for _, commits := range []string{"a.txt,b.bin", "a.bin,b.txt", "a.txt b.bin", "a.bin b.txt"} {
		text := strings.Repeat(commits, trees.MaxInline)
		sum := r.Upload(text)
		for commit := range strings.SplitSeq(commits, ",") {
			var adds, deletes []string
			for path := range strings.FieldsSeq(commit) {
				add := hubtest.Line("lfsFile", map[string]any{"path": path, "algo": "sha256", "oid": sum.String(), "size": len(text)})
				if strings.HasSuffix(path, ".txt") {
					add = hubtest.File(path, []byte(text))
				}
				adds, deletes = append(adds, add), append(deletes, hubtest.Line("deletedFile", map[string]any{"path": path}))
			}
			r.CommitLines(adds...)
			r.CommitLines(deletes...)
		}
		if !r.listed(sum).Protected {
			t.Errorf("after %s, the file is listed as unprotected", commits)
		}
		r.Want(409, "ann", purgeRequest, deletions(true, sum))
	}
}

func TestAPurgeSucceedsThoughACommitPrecedesEachOfItsSteps(t *testing.T) {
	r := newRig(t)
	sum, next, commits := r.Upload("weights"), r.Upload("next"), 0
	r.PutLarge("main", "w.bin", sum)
	r.PutLarge("main", "replaced.bin", sum)
	r.Listen(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.Server.ServeHTTP(w, req.WithContext(remote.ForClient(req.Context(), func() bool {
			commits++
			ingesttest.Do(r.Rig, committing.MakeCommit{User: r.Ann.User, Repo: r.Ann.Repo, Summary: "busy", Changes: []trees.Change{
				{Path: "log", Kind: trees.Inline, Content: fmt.Append(nil, commits)},
				{Path: "replaced.bin", Kind: trees.Large, SHA256: next, Size: -1},
			}})
			return false
		})))
	}))
	r.Want(200, "ann", purgeRequest, deletions(true, sum))
	r.Want(404, "ann", "GET /ann/model/resolve/main/w.bin", "")
	r.Want(200, "ann", "GET /ann/model/resolve/main/replaced.bin", "")
}
