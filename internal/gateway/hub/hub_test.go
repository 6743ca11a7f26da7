package hub_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/reporead"
	"granary/internal/gateway/repowrite"
	"granary/internal/must"
	"granary/internal/rpc"
	"granary/internal/upload"
)

func TestRefusals(t *testing.T) {
	r := newRig(t)
	r.User("bob")
	ingesttest.Do(r.Rig, accounts.CreateToken{By: r.Ann.User, User: "ann", Hash: accounts.HashToken("reader"), ReadOnly: true})
	ingesttest.Do(r.Rig, accounts.CreateToken{By: r.Ann.User, User: "ann", Hash: accounts.HashToken("expired"), Lifetime: 1})
	for _, c := range []struct {
		token, request string
		status         int
		code           string
	}{
		{"", "GET " + hubtest.Model, 401, ""},
		{"", "GET /api/models/ann/missing", 401, ""},
		{"", "GET /api/models", 401, ""},
		{"", "GET /api/users/ann/overview", 401, ""},
		{"bob", "GET " + hubtest.Model, 404, "RepoNotFound"},
		{"bob", "HEAD /ann/model/resolve/main/f", 404, "RepoNotFound"},
		{"bob", "GET " + hubtest.Model + "/xet-write-token/main?create_pr=1", 404, "RepoNotFound"},
		{"bob", "POST /ann/model.git/info/lfs/objects/batch", 404, "RepoNotFound"},
		{"ann", "GET /api/datasets/ann/model", 404, "RepoNotFound"},
		{"ann", "GET " + hubtest.Model + "/revision/none", 404, "RevisionNotFound"},
		{"ann", "POST " + hubtest.Model + "/commit/none", 404, "RevisionNotFound"},
		{"ann", "GET " + hubtest.Model + "/tree/main/none", 404, "EntryNotFound"},
		{"ann", "HEAD /ann/model/resolve/main/f%0Anone", 404, "EntryNotFound"},
		{"wrong", "GET " + hubtest.Model, 401, ""},
		{"expired", "GET " + hubtest.Model, 401, ""},
		{"reader", "POST " + hubtest.Model + "/commit/main?create_pr=1", 403, ""},
		{"reader", "GET " + hubtest.Model + "/xet-write-token/main", 403, ""},
		{"reader", "POST " + hubtest.Model + "/branch/b", 403, ""},
		{"reader", "POST /api/repos/create", 403, ""},
		{"ann", "DELETE " + hubtest.Model + "/branch/main", 403, ""},
		{"", "GET /api/collections", 501, ""},
		{"ann", "POST " + hubtest.Model + "/like", 501, ""},
	} {
		h := r.Want(c.status, c.token, c.request, "").Header
		if h.Get("X-Error-Code") != c.code || h.Get("X-Error-Message") == "" || h.Get("X-Request-Id") == "" {
			t.Errorf("%s: headers are %v, want code %q", c.request, h, c.code)
		}
		if c.code == "EntryNotFound" && c.request[0] == 'H' && h.Get("X-Repo-Commit") != r.Head() {
			t.Errorf("%s does not name its commit", c.request)
		}
	}
}

func TestPublicMeansSignedIn(t *testing.T) {
	r := newRig(t)
	r.User("bob")
	for i, body := range []string{`"visibility":"private"`, `"private":true`, `"private":true,"visibility":"public"`} {
		r.Want(200, "ann", "POST /api/repos/create", fmt.Sprintf(`{"name":"m%d","organization":null,%s}`, i, body))
		r.Want(404, "bob", fmt.Sprint("GET /api/models/ann/m", i), "")
	}
	r.Want(400, "ann", "POST /api/repos/create", `{"name":"typo","visibility":"privat"}`)
	r.Want(200, "ann", "PUT "+hubtest.Model+"/settings", `{"visibility":"public"}`)
	r.Want(200, "bob", "GET /api/models/ANN/Model", "")
	r.Want(403, "bob", "GET "+hubtest.Model+"/xet-write-token/main", "")
	r.Want(200, "bob", "GET "+hubtest.Model+"/xet-write-token/None?create_pr=1", "")
	r.Want(401, "", "GET "+hubtest.Model, "")

	open := serve(r.Gateway("gateway-1"))
	open.Auth.AnonymousRead = true
	open.Want(200, "", "GET "+hubtest.Model+"/xet-read-token/main", "")
	for _, hidden := range []string{"ann/m0", "ann/missing"} {
		open.wantCode(repos.RepoNotFound, 401, "", "GET /api/models/"+hidden, nil)
		open.wantCode(repos.RepoNotFound, 401, "", "HEAD /"+hidden+"/resolve/main/f", hubtest.Reading)
		open.wantCode(trees.RevisionNotFound, 401, "", "HEAD /"+hidden+"/resolve/main/f", hubtest.Downloading)
	}
	open.Want(401, "", "POST "+hubtest.Model+"/commit/main?create_pr=1", hubtest.Header)
	if found := hubtest.Decode[[]struct{ ID string }](open.Want(200, "", "GET /api/models", "")); len(found) != 1 {
		t.Errorf("a stranger finds %v", found)
	}
}

func TestAnotherGatewayIsNeverBehind(t *testing.T) {
	r := newRig(t)
	other := serve(r.Gateway("gateway-1"))
	for i := range 20 {
		id := r.CommitLines(hubtest.File("f", fmt.Append(nil, i)))
		if got := other.Want(200, "ann", "GET /ann/model/resolve/main/f", "").Body; got != fmt.Sprint(i) || other.Head() != id {
			t.Fatalf("after commit %d the other gateway served %s", i, got)
		}
	}
	r.Want(200, "", "POST /api/credentials/revoke", `{"credentials":["unknown","ann"]}`)
	other.Want(401, "ann", "GET /ann/model/resolve/main/f", "")
}

func TestCutOffGatewayGivesNoAnswerThatPassesForOne(t *testing.T) {
	nowhere := remote.New(rpc.NewClient(rpc.NewSecret(), "gateway-0"), nil)
	defer nowhere.Close()
	for agent, want := range map[string]int{"hf_hub/2.9.0": 307, "curl/8.0": 503} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", hubtest.Model, nil)
		r.Header.Set("User-Agent", agent)
		hub.New(hub.Config{Auth: &api.Auth{Cluster: nowhere}}).ServeHTTP(w, r)
		cancel()
		if w.Code != want || w.Header().Get("X-Error-Code") != "" {
			t.Errorf("it answered %s with %d %v", agent, w.Code, w.Header())
		}
	}
}

func TestBadCommitsChangeNothing(t *testing.T) {
	r := newRig(t)
	weights := ingesttest.Noise(1, 1000)
	sum := must.Get(r.PutBytes(t.Context(), r.Ann, weights))[0].SHA256.String()
	secret := r.Push(r.User("bob"), ingesttest.Noise(2, 1000)).SHA256.String()
	before, good := r.CommitLines(hubtest.File("dir/f", nil)), hubtest.Header+hubtest.File("new", []byte("x"))
	for body, status := range map[string]int{
		"": 400, "{": 400, hubtest.File("f", nil): 400, hubtest.Header + hubtest.Header: 400,
		hubtest.Line("header", map[string]any{"summary": " "}):                                         400,
		hubtest.Line("header", map[string]any{"summary": "s", "parentCommit": "main"}):                 400,
		hubtest.Line("header", map[string]any{"summary": "s", "parentCommit": "00000000"}):             412,
		good + hubtest.Line("mystery", nil):                                                            400,
		good + hubtest.Line("file", map[string]any{"path": "f"}):                                       400,
		good + hubtest.Line("file", map[string]any{"path": "f", "content": "!", "encoding": "base64"}): 400,
		good + hubtest.File("../f", nil):                                                               400,
		good + hubtest.File("dir", nil):                                                                400,
		good + hubtest.File("dir/f/g", nil):                                                            400,
		good + hubtest.Line("deletedFile", map[string]any{"path": "di"}):                               404,
		good + hubtest.Line("deletedFolder", map[string]any{"path": "dir/f"}):                          404,
		good + hubtest.Line("lfsFile", map[string]any{"path": "w", "oid": "12"}):                       400,
		good + hubtest.Line("lfsFile", map[string]any{"path": "w", "oid": sum, "size": 999}):           400,
		good + hubtest.Line("lfsFile", map[string]any{"path": "w", "oid": secret}):                     400,
		good + hubtest.File("huge", make([]byte, repowrite.MaxRegular+1<<20)):                          413,
		good + strings.Repeat(hubtest.File("f", nil), trees.MaxChanges):                                413,
	} {
		r.Want(status, "ann", "POST "+hubtest.Model+"/commit/main", body)
	}
	if r.Head() != before {
		t.Error("a refused commit moved the branch")
	}
	r.CommitLines(hubtest.Line("lfsFile", map[string]any{"path": "w", "oid": sum}), hubtest.Line("deletedFile", map[string]any{"path": "dir"}))
}

func TestConcurrentCommitsQueue(t *testing.T) {
	r := newRig(t)
	var wg sync.WaitGroup
	for i := range 20 {
		wg.Go(func() {
			if a, err := r.Send("ann", "POST "+hubtest.Model+"/commit/main", hubtest.Header+hubtest.File(fmt.Sprint(i), nil)); err != nil || a.StatusCode != 200 {
				t.Errorf("commit %d: %v %s", i, err, a.Body)
			}
		})
	}
	wg.Wait()
	if got := hubtest.Decode[[]map[string]any](r.Want(200, "ann", "GET "+hubtest.Model+"/tree/main", "")); len(got) != 20 {
		t.Errorf("%d of 20 files arrived", len(got))
	}
}

// incurable says that it has staged bundles again, but has not.
type incurable struct{ repowrite.Store }

func (incurable) MakeDurable(context.Context, upload.Target, []catalog.SHA256) error { return nil }

func (incurable) MakePartDurable(context.Context, upload.Target, []catalog.SHA256) error { return nil }

func TestCommitWaitsForDurableBundles(t *testing.T) {
	r := newRig(t)
	content := ingesttest.Noise(1, 100_000)
	f := r.Push(r.Ann, content)
	var holder catalog.NodeID
	r.Control.View(func(v *catalog.View) { g, _ := storage.GenerationByID(v, f.Refs[0].Gen); holder = g.Copies[0].Node })
	ingesttest.Do(r.Rig, storage.NodesLost{IDs: []catalog.NodeID{holder}})
	add := hubtest.Line("lfsFile", map[string]any{"path": "again", "oid": f.SHA256.String(), "size": f.Size})
	r.Server.Files = incurable{r.Store}
	renamed := hubtest.Line("lfsFile", map[string]any{"path": "renamed", "oid": f.SHA256.String()}) // only an upload states a size
	r.Want(503, "ann", "POST "+hubtest.Model+"/commit/main", hubtest.Header+renamed)
	r.Want(503, "ann", "POST "+hubtest.Model+"/duplicate", `{"repository":"ann/copy"}`)
	r.Want(503, "ann", "POST "+hubtest.Model+"/commit/main", hubtest.Header+add)
	r.Server.Files = r.Store
	r.CommitLines(add)
	if weak := ingesttest.Get(r.Rig, files.WeakBundles{Repo: r.Ann.Repo, SHA256s: []catalog.SHA256{f.SHA256}}); len(weak) > 0 {
		t.Error("the commit rests on a weak bundle")
	}
}

func TestRangesOfEveryKindOfFile(t *testing.T) {
	r := newRig(t)
	contents := map[string][]byte{"tiny": ingesttest.Noise(1, 100), "regular": ingesttest.Noise(2, 300_000), "file-0": ingesttest.Noise(3, 300_000)}
	r.Push(r.Ann, contents["file-0"])
	r.CommitLines(hubtest.File("tiny", contents["tiny"]), hubtest.File("regular", contents["regular"]), hubtest.File("empty", nil))
	for name, content := range contents {
		get, n, tag := "GET /ann/model/resolve/main/"+name, len(content), gitobj.BlobOid(content).String()
		if name == "file-0" {
			tag = fmt.Sprintf("%x", sha256.Sum256(content))
		}
		head := r.Want(200, "ann", "HEAD"+get[3:], "")
		if tag = `"` + tag + `"`; head.Header.Get("ETag") != tag || head.ContentLength != int64(n) || (head.Header.Get("X-Xet-Hash") != "") != (name == "file-0") {
			t.Errorf("%s has headers %v", name, head.Header)
		}
		for spec, want := range map[string][2]int{"0-0": {0, 1}, "7-": {7, n}, "-9": {n - 9, n}, "50-99999999": {50, n}, "-99999999": {0, n}} {
			a := r.Want(206, "ann", get, "", "Range", "bytes="+spec)
			if a.Body != string(content[want[0]:want[1]]) || a.Header.Get("Content-Range") != fmt.Sprintf("bytes %d-%d/%d", want[0], want[1]-1, n) {
				t.Errorf("range %s of %s is wrong: %v", spec, name, a.Header)
			}
		}
		r.Want(416, "ann", get, "", "Range", fmt.Sprintf("bytes=%d-", n))
		r.Want(416, "ann", get, "", "Range", "bytes=50-49")
		r.Want(416, "ann", get, "", "Range", "bytes=0--1")
		r.Want(200, "ann", get, "", "Range", "bytes=0-1,5-6")
		r.Want(304, "ann", get, "", "If-None-Match", tag)
		if r.Want(200, "ann", get, "", "Range", "bytes=1-", "If-Range", `"old"`).Body != string(content) {
			t.Errorf("%s is wrong", name)
		}
	}
	if got := r.Want(200, "ann", "GET /ann/model/resolve/main/empty", "", "Range", "bytes=0-0").Header.Get("Content-Range"); got != "bytes */0" {
		t.Errorf("an empty file's range is %q", got)
	}
}

// failing sends some bytes of every file, and then fails.
type failing struct {
	reporead.Source
	after int
}

func (f failing) Read(_ context.Context, w io.Writer, _ files.Located, _, _ int64) error {
	if f.after > 0 {
		w.Write(make([]byte, f.after))
	}
	return errors.New("the hosts are gone")
}

func TestFailedReadIsNeverASuccess(t *testing.T) {
	r := newRig(t)
	r.Push(r.Ann, ingesttest.Noise(1, 300_000))
	r.Server.Reader = failing{r.Reader, 0}
	if h := r.Want(503, "ann", "GET /ann/model/resolve/main/file-0", "").Header; h.Get("ETag") != "" {
		t.Errorf("the refusal has the file's headers: %v", h)
	}
	r.Server.Reader = failing{r.Reader, 100_000}
	if _, err := r.Send("ann", "GET /ann/model/resolve/main/file-0", ""); err == nil {
		t.Error("a part of the file passed for the whole")
	}
}

func TestPagesHoldStillWhileThingsChange(t *testing.T) {
	r, n := newRig(t), 0
	want := []string{"a b", "a b/c+d", "a b/c+d/1", "a b/c+d/2", "a b/e%2F", "a b/é", "z"}
	for _, name := range slices.Delete(slices.Clone(want), 0, 2) {
		r.CommitLines(hubtest.File(name, nil))
		r.Want(200, "ann", "POST /api/repos/create", fmt.Sprintf(`{"name":"m%x"}`, name))
	}
	type row struct{ Path, ID string }
	change := func() { n++; r.CommitLines(hubtest.File(fmt.Sprint("a b/f", n), nil)) }
	same := func(got []row, want []string) {
		t.Helper()
		if !slices.EqualFunc(got, want, func(r row, path string) bool { return r.Path == path }) {
			t.Errorf("listed %v, want %v", got, want)
		}
	}
	old := r.Head()
	same(hubtest.Pages[row](r.Hub, hubtest.Model+"/tree/main?recursive=True&limit=1", change), want)
	same(hubtest.Pages[row](r.Hub, hubtest.Model+"/tree/"+old+"/a%20b%2Fc%2Bd?limit=1", change), want[2:4])
	count := 6 + n
	if got := hubtest.Pages[row](r.Hub, hubtest.Model+"/commits/main?limit=2", change); len(got) != count {
		t.Errorf("listed %d of %d commits", len(got), count)
	}
	if got := hubtest.Pages[row](r.Hub, "/api/models?limit=2", func() { n++; r.Want(200, "ann", "POST /api/repos/create", fmt.Sprintf(`{"name":"n%d"}`, n)) }); len(got) != 6 {
		t.Errorf("listed %v", got)
	}
}

func TestAPurgeTellsNoOrdinaryUserWhetherOthersHaveTheFile(t *testing.T) {
	r := newRig(t)
	f := r.Push(r.Ann, ingesttest.Noise(1, 300_000))
	freed := r.Want(200, "ann", "POST "+hubtest.Model+"/lfs-files/batch", fmt.Sprintf(`{"deletions":{"sha":[%q],"rewriteHistory":false}}`, f.SHA256))
	if warning := freed.Header.Get("X-HF-Warning"); strings.Contains(freed.Body, "Stored") || !strings.Contains(warning, "remove the stored data") {
		t.Errorf("it reports %s and %q", freed.Body, warning)
	}
}

func TestPurgedFileIsGoneFromOldRevisions(t *testing.T) {
	r := newRig(t)
	ingesttest.Do(r.Rig, accounts.SetOperator{By: ingesttest.Get(r.Rig, accounts.GetAccount{Name: "admin"}).ID, User: "ann", Operator: true})
	f := r.Push(r.Ann, ingesttest.Noise(1, 300_000))
	r.Want(200, "ann", "GET /ann/model/resolve/main/file-0", "")
	freed := r.Want(200, "ann", "POST "+hubtest.Model+"/lfs-files/batch", fmt.Sprintf(`{"deletions":{"sha":[%q],"rewriteHistory":false}}`, f.SHA256))
	if got := hubtest.Decode[struct{ FreedBytes, FreedStoredBytes int64 }](freed); got.FreedBytes != f.Size || got.FreedStoredBytes < f.Size {
		t.Errorf("it reports %s", freed.Body)
	}
	r.Want(410, "ann", "HEAD /ann/model/resolve/main/file-0", "")
	if a := r.Want(200, "ann", "POST "+hubtest.Model+"/preupload/main", `{"files":[{"path":"file-0","size":300000}]}`); strings.Contains(a.Body, `"oid"`) {
		t.Error("a client would skip uploading the file again")
	}
}

// Which of two waiting commits is removed first depends on their ids, so there are many rounds.
func TestALaterPageOfASquashedCommitAsksToStartAgain(t *testing.T) {
	r := hubtest.New(t)
	for _, listing := range []string{"/tree/main?limit=1", "/commits/main?limit=1"} {
		r.CommitLines(hubtest.File("a", []byte(listing)))
		r.CommitLines(hubtest.File("b", []byte(listing)))
		next, _, _ := strings.Cut(r.Want(200, "ann", "GET "+hubtest.Model+listing, "").Header.Get("Link"), ">")
		r.CommitLines(hubtest.File("c", []byte(listing)))
		r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/main", "{}")
		r.Want(412, "ann", "GET "+strings.TrimPrefix(next, "<"+r.URL), "")
	}
}

func TestASquashCountsHistoryThatADeletedBranchShared(t *testing.T) {
	r := hubtest.New(t)
	for round := range 12 {
		r.PutLarge("main", "old.bin", r.Upload(fmt.Sprint("shared ", round)))
		r.Want(200, "ann", "POST "+hubtest.Model+"/branch/side", "{}")
		r.PutLarge("side", "side.bin", r.Upload(fmt.Sprint("side ", round)))
		r.CommitLines(hubtest.Line("deletedFile", map[string]any{"path": "old.bin"}))
		r.Want(200, "ann", "DELETE "+hubtest.Model+"/branch/side", "")
		freed := r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/main", "{}")
		if got := hubtest.Decode[struct{ FreedFiles, FreedBytes int }](freed); got.FreedFiles != 1 || got.FreedBytes != len(fmt.Sprint("shared ", round)) {
			t.Fatalf("in round %d it reports %s", round, freed.Body)
		}
	}
}
