package hub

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
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/upload"
	"granary/internal/must"
	"granary/internal/rpc"
)

func TestRefusals(t *testing.T) {
	r := newRig(t)
	r.User("bob")
	ingesttest.Do(r.Rig, accounts.CreateToken{By: r.ann.User, User: "ann", Hash: accounts.HashToken("reader"), ReadOnly: true})
	ingesttest.Do(r.Rig, accounts.CreateToken{By: r.ann.User, User: "ann", Hash: accounts.HashToken("expired"), Lifetime: 1})
	for _, c := range []struct {
		token, request string
		status         int
		code           string
	}{
		{"", "GET " + model, 401, "RepoNotFound"},
		{"", "GET /api/models/ann/missing", 401, "RepoNotFound"},
		{"", "GET /api/models", 401, ""},
		{"", "GET /api/users/ann/overview", 401, ""},
		{"bob", "GET " + model, 404, "RepoNotFound"},
		{"bob", "HEAD /ann/model/resolve/main/f", 404, "RepoNotFound"},
		{"bob", "GET " + model + "/xet-write-token/main?create_pr=1", 404, "RepoNotFound"},
		{"bob", "POST /ann/model.git/info/lfs/objects/batch", 404, "RepoNotFound"},
		{"ann", "GET /api/datasets/ann/model", 404, "RepoNotFound"},
		{"ann", "GET " + model + "/revision/none", 404, "RevisionNotFound"},
		{"ann", "POST " + model + "/commit/none", 404, "RevisionNotFound"},
		{"ann", "GET " + model + "/tree/main/none", 404, "EntryNotFound"},
		{"ann", "HEAD /ann/model/resolve/main/f%0Anone", 404, "EntryNotFound"},
		{"wrong", "GET " + model, 401, ""},
		{"expired", "GET " + model, 401, ""},
		{"reader", "POST " + model + "/commit/main?create_pr=1", 403, ""},
		{"reader", "GET " + model + "/xet-write-token/main", 403, ""},
		{"reader", "POST " + model + "/branch/b", 403, ""},
		{"reader", "POST /api/repos/create", 403, ""},
		{"ann", "DELETE " + model + "/branch/main", 403, ""},
		{"", "GET /api/collections", 501, ""},
		{"ann", "POST " + model + "/like", 501, ""},
	} {
		h := r.want(c.status, c.token, c.request, "").Header
		if h.Get("X-Error-Code") != c.code || h.Get("X-Error-Message") == "" || h.Get("X-Request-Id") == "" {
			t.Errorf("%s: headers are %v, want code %q", c.request, h, c.code)
		}
		if c.code == "EntryNotFound" && c.request[0] == 'H' && h.Get("X-Repo-Commit") != r.head() {
			t.Errorf("%s does not name its commit", c.request)
		}
	}
}

func TestPublicMeansSignedIn(t *testing.T) {
	r := newRig(t)
	r.User("bob")
	for i, body := range []string{`"visibility":"private"`, `"private":true`, `"private":true,"visibility":"public"`} {
		r.want(200, "ann", "POST /api/repos/create", fmt.Sprintf(`{"name":"m%d","organization":null,%s}`, i, body))
		r.want(404, "bob", fmt.Sprint("GET /api/models/ann/m", i), "")
	}
	r.want(400, "ann", "POST /api/repos/create", `{"name":"typo","visibility":"privat"}`)
	r.want(200, "ann", "PUT "+model+"/settings", `{"visibility":"public"}`)
	r.want(200, "bob", "GET /api/models/ANN/Model", "")
	r.want(403, "bob", "GET "+model+"/xet-write-token/main", "")
	r.want(200, "bob", "GET "+model+"/xet-write-token/None?create_pr=1", "")
	r.want(401, "", "GET "+model, "")

	open := serve(r.Gateway("gateway-1"))
	open.auth.AnonymousRead = true
	open.want(200, "", "GET "+model+"/xet-read-token/main", "")
	open.want(401, "", "GET /api/models/ann/m0", "")
	open.want(401, "", "POST "+model+"/commit/main?create_pr=1", header)
	if found := decode[[]struct{ ID string }](open.want(200, "", "GET /api/models", "")); len(found) != 1 {
		t.Errorf("a stranger finds %v", found)
	}
}

func TestAnotherGatewayIsNeverBehind(t *testing.T) {
	r := newRig(t)
	other := serve(r.Gateway("gateway-1"))
	for i := range 20 {
		id := r.commit(file("f", fmt.Append(nil, i)))
		if got := other.want(200, "ann", "GET /ann/model/resolve/main/f", "").body; got != fmt.Sprint(i) || other.head() != id {
			t.Fatalf("after commit %d the other gateway served %s", i, got)
		}
	}
	r.want(200, "", "POST /api/credentials/revoke", `{"credentials":["unknown","ann"]}`)
	other.want(401, "ann", "GET /ann/model/resolve/main/f", "")
}

func TestCutOffGatewayGivesNoAnswerThatPassesForOne(t *testing.T) {
	nowhere := remote.New(rpc.NewClient(rpc.NewSecret(), "gateway-0"), nil)
	defer nowhere.Close()
	for agent, want := range map[string]int{"hf_hub/2.9.0": 307, "curl/8.0": 503} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", model, nil)
		r.Header.Set("User-Agent", agent)
		New(Config{Auth: &api.Auth{Cluster: nowhere}}).ServeHTTP(w, r)
		cancel()
		if w.Code != want || w.Header().Get("X-Error-Code") != "" {
			t.Errorf("it answered %s with %d %v", agent, w.Code, w.Header())
		}
	}
}

func TestBadCommitsChangeNothing(t *testing.T) {
	r := newRig(t)
	weights := ingesttest.Noise(1, 1000)
	sum := must.Get(r.PutBytes(t.Context(), r.ann, weights))[0].SHA256.String()
	secret := r.Push(r.User("bob"), ingesttest.Noise(2, 1000)).SHA256.String()
	before, good := r.commit(file("dir/f", nil)), header+file("new", []byte("x"))
	for body, status := range map[string]int{
		"": 400, "{": 400, file("f", nil): 400, header + header: 400,
		line("header", object{"summary": " "}):                                         400,
		line("header", object{"summary": "s", "parentCommit": "main"}):                 400,
		line("header", object{"summary": "s", "parentCommit": "00000000"}):             412,
		good + line("mystery", nil):                                                    400,
		good + line("file", object{"path": "f"}):                                       400,
		good + line("file", object{"path": "f", "content": "!", "encoding": "base64"}): 400,
		good + file("../f", nil):                                                       400,
		good + file("dir", nil):                                                        400,
		good + file("dir/f/g", nil):                                                    400,
		good + line("deletedFile", object{"path": "di"}):                               404,
		good + line("deletedFolder", object{"path": "dir/f"}):                          404,
		good + line("lfsFile", object{"path": "w", "oid": "12"}):                       400,
		good + line("lfsFile", object{"path": "w", "oid": sum, "size": 999}):           400,
		good + line("lfsFile", object{"path": "w", "oid": secret}):                     400,
		good + file("huge", make([]byte, maxRegular+1<<20)):                            413,
		good + strings.Repeat(file("f", nil), trees.MaxChanges):                        413,
	} {
		r.want(status, "ann", "POST "+model+"/commit/main", body)
	}
	if r.head() != before {
		t.Error("a refused commit moved the branch")
	}
	r.commit(line("lfsFile", object{"path": "w", "oid": sum}), line("deletedFile", object{"path": "dir"}))
}

func TestConcurrentCommitsQueue(t *testing.T) {
	r := newRig(t)
	var wg sync.WaitGroup
	for i := range 20 {
		wg.Go(func() {
			if a, err := r.send("ann", "POST "+model+"/commit/main", header+file(fmt.Sprint(i), nil)); err != nil || a.StatusCode != 200 {
				t.Errorf("commit %d: %v %s", i, err, a.body)
			}
		})
	}
	wg.Wait()
	if got := decode[[]object](r.want(200, "ann", "GET "+model+"/tree/main", "")); len(got) != 20 {
		t.Errorf("%d of 20 files arrived", len(got))
	}
}

// incurable says that it has staged bundles again, but has not.
type incurable struct{ Files }

func (incurable) MakeDurable(context.Context, upload.Target, []catalog.SHA256) error { return nil }

func TestCommitWaitsForDurableBundles(t *testing.T) {
	r := newRig(t)
	content := ingesttest.Noise(1, 100_000)
	f := r.Push(r.ann, content)
	var holder catalog.NodeID
	r.Control.View(func(v *catalog.View) { g, _ := storage.GenerationByID(v, f.Refs[0].Gen); holder = g.Copies[0].Node })
	ingesttest.Do(r.Rig, storage.NodesLost{IDs: []catalog.NodeID{holder}})
	add := line("lfsFile", object{"path": "again", "oid": f.SHA256.String(), "size": f.Size})
	r.hub.Files = incurable{r.Store}
	r.commit(line("lfsFile", object{"path": "renamed", "oid": f.SHA256.String()})) // only an upload states a size
	r.want(200, "ann", "POST "+model+"/duplicate", `{"repository":"ann/copy"}`)
	r.want(503, "ann", "POST "+model+"/commit/main", header+add)
	r.hub.Files = r.Store
	r.commit(add)
	if weak := ingesttest.Get(r.Rig, files.WeakBundles{Repo: r.ann.Repo, SHA256s: []catalog.SHA256{f.SHA256}}); len(weak) > 0 {
		t.Error("the commit rests on a weak bundle")
	}
}

func TestRangesOfEveryKindOfFile(t *testing.T) {
	r := newRig(t)
	contents := map[string][]byte{"tiny": ingesttest.Noise(1, 100), "regular": ingesttest.Noise(2, 300_000), "file-0": ingesttest.Noise(3, 300_000)}
	r.Push(r.ann, contents["file-0"])
	r.commit(file("tiny", contents["tiny"]), file("regular", contents["regular"]), file("empty", nil))
	for name, content := range contents {
		get, n, tag := "GET /ann/model/resolve/main/"+name, len(content), gitobj.BlobOid(content).String()
		if name == "file-0" {
			tag = fmt.Sprintf("%x", sha256.Sum256(content))
		}
		head := r.want(200, "ann", "HEAD"+get[3:], "")
		if tag = `"` + tag + `"`; head.Header.Get("ETag") != tag || head.ContentLength != int64(n) || (head.Header.Get("X-Xet-Hash") != "") != (name == "file-0") {
			t.Errorf("%s has headers %v", name, head.Header)
		}
		for spec, want := range map[string][2]int{"0-0": {0, 1}, "7-": {7, n}, "-9": {n - 9, n}, "50-99999999": {50, n}, "-99999999": {0, n}} {
			a := r.want(206, "ann", get, "", "Range", "bytes="+spec)
			if a.body != string(content[want[0]:want[1]]) || a.Header.Get("Content-Range") != fmt.Sprintf("bytes %d-%d/%d", want[0], want[1]-1, n) {
				t.Errorf("range %s of %s is wrong: %v", spec, name, a.Header)
			}
		}
		r.want(416, "ann", get, "", "Range", fmt.Sprintf("bytes=%d-", n))
		r.want(304, "ann", get, "", "If-None-Match", tag)
		if r.want(200, "ann", get, "", "Range", "bytes=1-", "If-Range", `"old"`).body != string(content) {
			t.Errorf("%s is wrong", name)
		}
	}
	if got := r.want(200, "ann", "GET /ann/model/resolve/main/empty", "", "Range", "bytes=0-0").Header.Get("Content-Range"); got != "bytes */0" {
		t.Errorf("an empty file's range is %q", got)
	}
}

// failing sends some bytes of every file, and then fails.
type failing struct {
	Reader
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
	r.Push(r.ann, ingesttest.Noise(1, 300_000))
	r.hub.Reader = failing{r.Reader, 0}
	if h := r.want(503, "ann", "GET /ann/model/resolve/main/file-0", "").Header; h.Get("ETag") != "" {
		t.Errorf("the refusal has the file's headers: %v", h)
	}
	r.hub.Reader = failing{r.Reader, 100_000}
	if _, err := r.send("ann", "GET /ann/model/resolve/main/file-0", ""); err == nil {
		t.Error("a part of the file passed for the whole")
	}
}

func TestPagesHoldStillWhileThingsChange(t *testing.T) {
	r, n := newRig(t), 0
	want := []string{"a b", "a b/c+d", "a b/c+d/1", "a b/c+d/2", "a b/e%2F", "a b/é", "z"}
	for _, name := range slices.Delete(slices.Clone(want), 0, 2) {
		r.commit(file(name, nil))
		r.want(200, "ann", "POST /api/repos/create", fmt.Sprintf(`{"name":"m%x"}`, name))
	}
	type row struct{ Path, ID string }
	change := func() { n++; r.commit(file(fmt.Sprint("a b/f", n), nil)) }
	same := func(got []row, want []string) {
		t.Helper()
		if !slices.EqualFunc(got, want, func(r row, path string) bool { return r.Path == path }) {
			t.Errorf("listed %v, want %v", got, want)
		}
	}
	old := r.head()
	same(pages[row](r, model+"/tree/main?recursive=True&limit=1", change), want)
	same(pages[row](r, model+"/tree/"+old+"/a%20b%2Fc%2Bd?limit=1", change), want[2:4])
	count := 6 + n
	if got := pages[row](r, model+"/commits/main?limit=2", change); len(got) != count {
		t.Errorf("listed %d of %d commits", len(got), count)
	}
	if got := pages[row](r, "/api/models?limit=2", func() { n++; r.want(200, "ann", "POST /api/repos/create", fmt.Sprintf(`{"name":"n%d"}`, n)) }); len(got) != 6 {
		t.Errorf("listed %v", got)
	}
}

func TestPurgedFileIsGoneFromOldRevisions(t *testing.T) {
	r := newRig(t)
	f := r.Push(r.ann, ingesttest.Noise(1, 300_000))
	r.want(200, "ann", "GET /ann/model/resolve/main/file-0", "")
	freed := r.want(200, "ann", "POST "+model+"/lfs-files/batch", fmt.Sprintf(`{"deletions":{"sha":[%q],"rewriteHistory":false}}`, f.SHA256))
	if got := decode[struct{ FreedBytes, FreedStoredBytes int64 }](freed); got.FreedBytes != f.Size || got.FreedStoredBytes < f.Size {
		t.Errorf("it reports %s", freed.body)
	}
	r.want(410, "ann", "HEAD /ann/model/resolve/main/file-0", "")
	if a := r.want(200, "ann", "POST "+model+"/preupload/main", `{"files":[{"path":"file-0","size":300000}]}`); strings.Contains(a.body, `"oid"`) {
		t.Error("a client would skip uploading the file again")
	}
}

func TestDeviceLogin(t *testing.T) {
	r := newRig(t)
	for _, deny := range []bool{true, false} {
		codes := decode[object](r.want(200, "", "POST /oauth/device", ""))
		poll := func(status int, field, want string) string {
			t.Helper()
			a := r.want(status, "", "POST /oauth/token", fmt.Sprint("grant_type=urn:ietf:params:oauth:grant-type:device_code&device_code=", codes["device_code"]),
				"Content-Type", "application/x-www-form-urlencoded")
			got := decode[map[string]string](a)[field]
			if !strings.HasPrefix(got, want) {
				t.Fatalf("got %s, want %s", a.body, want)
			}
			return got
		}
		poll(400, "error", "authorization_pending")
		ingesttest.Do(r.Rig, accounts.ApproveDevice{User: r.ann.User, Code: strings.ToLower(codes["user_code"].(string)), ReadOnly: true, Deny: deny})
		if deny {
			poll(400, "error", "access_denied")
			continue
		}
		token := poll(200, "access_token", "hf_")
		r.want(200, token, "GET "+model, "")
		r.want(403, token, "GET "+model+"/auth-check/write", "")
		poll(400, "error", "authorization_pending")
	}
}
