package hub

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
	"granary/internal/catalog/repos/refnames"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

type listedFile struct {
	FileOid, Ref, PushedAt string
	Refs                   []string
	Protected              bool
}

func (r *rig) listed(sum catalog.SHA256) listedFile {
	all := pages[listedFile](r, model+"/lfs-files", func() {})
	if i := slices.IndexFunc(all, func(f listedFile) bool { return f.FileOid == sum.String() }); i >= 0 {
		return all[i]
	}
	return listedFile{}
}

// upload records a large file that no commit has yet.
func (r *rig) upload(content string) catalog.SHA256 {
	return must.Get(r.PutBytes(r.T.Context(), r.ann, []byte(content)))[0].SHA256
}

// put commits a large file. rev may end in a query.
func (r *rig) put(rev, path string, sum catalog.SHA256) {
	r.T.Helper()
	r.want(200, "ann", "POST "+model+"/commit/"+rev, header+line("lfsFile", object{"path": path, "oid": sum.String()}))
}

const purgeRequest = "POST " + model + "/lfs-files/batch"

func deletions(rewrite bool, sums ...catalog.SHA256) string {
	return fmt.Sprintf(`{"deletions":{"sha":%s,"rewriteHistory":%t}}`, strings.ReplaceAll(fmt.Sprintf("%q", sums), " ", ","), rewrite)
}

func TestOtherRefsProtectAFileFromAPurge(t *testing.T) {
	for ref, steps := range map[string]struct{ hold, release, body string }{
		"refs/tags/v1": {"POST " + model + "/tag/main", "DELETE " + model + "/tag/v1", `{"tag":"v1"}`},
		"stable":       {"POST " + model + "/branch/stable", "DELETE " + model + "/branch/stable", ""},
	} {
		t.Run(ref, func(t *testing.T) {
			r := newRig(t)
			older, held, newest := r.upload("older"), r.upload("held"), r.upload("newest")
			r.put("main", "deep/w.bin", older)
			r.put("main", "deep/w.bin", held)
			r.want(200, "ann", steps.hold, steps.body)
			r.put("main", "deep/w.bin", newest)
			if f := r.listed(held); f.Ref != ref || !f.Protected || len(f.Refs) != 1 {
				t.Errorf("the held file is listed as %+v", f)
			}
			if f := r.listed(older); f.Ref != "main" || f.Protected || len(f.Refs) != 0 {
				t.Errorf("a file that only history has is listed as %+v", f)
			}
			head := r.head()
			for _, rewrite := range []bool{true, false} {
				r.want(409, "ann", purgeRequest, deletions(rewrite, older, newest, held))
			}
			if r.head() != head || r.listed(older).FileOid == "" {
				t.Error("a refused purge changed something")
			}
			r.want(200, "ann", purgeRequest, deletions(true, older, newest, older))
			r.want(404, "ann", "GET /ann/model/resolve/main/deep/w.bin", "")
			r.want(200, "ann", "GET /ann/model/resolve/"+strings.TrimPrefix(ref, refnames.TagPrefix)+"/deep/w.bin", "")
			r.want(200, "ann", steps.release, "")
			r.want(200, "ann", purgeRequest, deletions(true, held))
		})
	}
}

func TestAnOpenPullRequestProtectsOnlyWhatItAdds(t *testing.T) {
	r := newRig(t)
	inherited, merged, closed := r.upload("inherited"), r.upload("merged"), r.upload("closed")
	r.put("main", "a.bin", inherited)
	r.put("main?create_pr=1", "b.bin", merged)
	r.put("main?create_pr=1", "c.bin", closed)
	if f := r.listed(merged); f.Ref != "refs/pr/1" || !f.Protected {
		t.Errorf("a proposed file is listed as %+v", f)
	}
	r.want(409, "ann", purgeRequest, deletions(true, merged))
	r.want(200, "ann", purgeRequest, deletions(true, inherited))
	r.want(200, "ann", "POST "+model+"/discussions/1/merge", "")
	r.want(200, "ann", "POST "+model+"/discussions/2/status", `{"status":"closed"}`)
	if a, b := r.listed(merged), r.listed(closed); a.Ref != "main" || a.Protected || b.Ref != "" || b.Protected {
		t.Errorf("the merged file is listed as %+v, and the abandoned one as %+v", a, b)
	}
	r.want(200, "ann", purgeRequest, deletions(true, merged, closed))
}

func TestWeightsThatABranchGoesBackToAreItsNewest(t *testing.T) {
	r := newRig(t)
	good, bad := r.upload("good"), r.upload("bad")
	for _, sum := range []catalog.SHA256{good, bad, good} {
		r.put("main", "w.bin", sum)
	}
	r.put("main", "worst.bin", bad) // a copy is not new
	files := ingesttest.Get(r.Rig, largefiles.GetLargeFiles{Repo: r.ann.Repo, SHA256s: []catalog.SHA256{good, bad}})
	if !files[0].Pushed.After(files[1].Pushed) {
		t.Errorf("the present weights date from %v, and those before them from %v", files[0].Pushed, files[1].Pushed)
	}
	r.put("main", "w.bin", good)
	if again := ingesttest.Get(r.Rig, largefiles.GetLargeFiles{Repo: r.ann.Repo, SHA256s: []catalog.SHA256{good}}); !again[0].Pushed.Equal(files[0].Pushed) {
		t.Error("sending an unchanged file again changed its date")
	}
}

func TestARevisionWithAPurgedFileCannotBeTagged(t *testing.T) {
	r := newRig(t)
	sum := r.upload("weights")
	r.put("main", "a/b/w.bin", sum)
	old := r.head()
	r.want(200, "ann", purgeRequest, deletions(true, sum))
	r.want(410, "ann", "POST "+model+"/tag/"+old, `{"tag":"v1"}`)
	r.want(200, "ann", "POST "+model+"/tag/main", `{"tag":"v2"}`)
	r.put("main", "again.bin", r.upload("weights"))
	r.want(200, "ann", "POST "+model+"/tag/"+old, `{"tag":"v1"}`)
}

func TestOfATagAndAPurgeAtOnceExactlyOneSucceeds(t *testing.T) {
	r := newRig(t)
	for i := range 40 {
		sum := r.upload(fmt.Sprint("weights ", i))
		r.put("main", "w.bin", sum)
		head := r.head()
		var tag, purge answer
		var both sync.WaitGroup
		both.Go(func() { purge = must.Get(r.send("ann", purgeRequest, deletions(i%2 == 0, sum))) })
		for range i % 8 {
			r.head() // so that the tag arrives at different points of the purge
		}
		tag = must.Get(r.send("ann", "POST "+model+"/tag/"+head, fmt.Sprintf(`{"tag":"v%d"}`, i)))
		both.Wait()
		if got := [2]int{tag.StatusCode, purge.StatusCode}; got != [2]int{200, 409} && got != [2]int{410, 200} {
			t.Fatalf("the tag got %s, and the purge %s", tag.body, purge.body)
		} else if tag.StatusCode == 200 {
			r.want(200, "ann", "GET /ann/model/resolve/"+head+"/w.bin", "")
		}
	}
}

func TestATagIsFoundAmongManyRefsAndPages(t *testing.T) {
	r := newRig(t)
	sum := r.upload("weights")
	for i := range 1100 { // more than one answer lists
		ingesttest.Do(r.Rig, branching.CreateRef{User: r.ann.User, Repo: r.ann.Repo, Name: fmt.Sprint("run-", i)})
	}
	var lines []string
	for i := range 3 * purging.MaxPageBatch {
		lines = append(lines, file(fmt.Sprintf("logs/%d/log.txt", i), fmt.Append(nil, i)))
	}
	r.commit(lines...)
	r.put("main", "logs/99/z/w.bin", sum)
	r.want(200, "ann", "POST "+model+"/tag/main", `{"tag":"v1"}`)
	r.want(409, "ann", purgeRequest, deletions(true, sum))
}

func TestAPullRequestProtectsAFileThatItRenames(t *testing.T) {
	r := newRig(t)
	sum := r.upload("weights")
	r.put("main", "w.bin", sum)
	r.want(200, "ann", "POST "+model+"/commit/main?create_pr=1",
		header+line("deletedFile", object{"path": "w.bin"})+line("lfsFile", object{"path": "new.bin", "oid": sum.String()}))
	if f := r.listed(sum); f.Ref != "refs/pr/1" || !f.Protected {
		t.Errorf("the file is listed as %+v", f)
	}
	r.want(409, "ann", purgeRequest, deletions(true, sum))
	r.want(200, "ann", "POST "+model+"/discussions/1/merge", "")
}

func TestARegularFileProtectsALargeOneWithItsBytes(t *testing.T) {
	r, text := newRig(t), strings.Repeat("text", trees.MaxInline)
	sum := r.upload(text)
	r.put("main", "a.bin", sum)
	r.commit(file("a.txt", []byte(text)), line("deletedFile", object{"path": "a.bin"}))
	if f := r.listed(sum); f.Ref != "" || !f.Protected {
		t.Errorf("the file is listed as %+v", f)
	}
	r.want(409, "ann", purgeRequest, deletions(true, sum))
	r.want(200, "ann", "GET /ann/model/resolve/main/a.txt", "")
}

// git cannot clone a history that lacks a regular file.
func TestARegularFileOfAnOldCommitProtectsALargeOneWithItsBytes(t *testing.T) {
	r := newRig(t)
	for _, commits := range []string{"a.txt,b.bin", "a.bin,b.txt", "a.txt b.bin", "a.bin b.txt"} {
		text := strings.Repeat(commits, trees.MaxInline)
		sum := r.upload(text)
		for commit := range strings.SplitSeq(commits, ",") {
			var adds, deletes []string
			for path := range strings.FieldsSeq(commit) {
				add := line("lfsFile", object{"path": path, "algo": "sha256", "oid": sum.String(), "size": len(text)})
				if strings.HasSuffix(path, ".txt") {
					add = file(path, []byte(text))
				}
				adds, deletes = append(adds, add), append(deletes, line("deletedFile", object{"path": path}))
			}
			r.commit(adds...)
			r.commit(deletes...)
		}
		if !r.listed(sum).Protected {
			t.Errorf("after %s, the file is listed as unprotected", commits)
		}
		r.want(409, "ann", purgeRequest, deletions(true, sum))
	}
}

func TestAPurgeSucceedsThoughACommitPrecedesEachOfItsSteps(t *testing.T) {
	r := newRig(t)
	sum, next, commits := r.upload("weights"), r.upload("next"), 0
	r.put("main", "w.bin", sum)
	r.put("main", "replaced.bin", sum)
	r.listen(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.hub.ServeHTTP(w, req.WithContext(remote.ForClient(req.Context(), func() bool {
			commits++
			ingesttest.Do(r.Rig, committing.MakeCommit{User: r.ann.User, Repo: r.ann.Repo, Summary: "busy", Changes: []trees.Change{
				{Path: "log", Kind: trees.Inline, Content: fmt.Append(nil, commits)},
				{Path: "replaced.bin", Kind: trees.Large, SHA256: next, Size: -1},
			}})
			return false
		})))
	}))
	r.want(200, "ann", purgeRequest, deletions(true, sum))
	r.want(404, "ann", "GET /ann/model/resolve/main/w.bin", "")
	r.want(200, "ann", "GET /ann/model/resolve/main/replaced.bin", "")
}
