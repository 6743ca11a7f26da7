package lfs

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/xetapi/xetapitest"
	"granary/internal/must"
	"granary/internal/upload"
)

type rig struct {
	*ingesttest.Rig
	url    string
	server *Server
	ann    upload.Target
}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: ingesttest.New(t)}
	r.server = New(Config{Cluster: r.Cluster, Secret: r.Secret, Uploads: r.Store, Xet: xetapitest.New(r.Rig)})
	r.ann = r.User("ann")
	mux, auth := http.NewServeMux(), &api.Auth{Cluster: r.Cluster}
	r.server.Register(mux)
	mux.Handle("/batch", api.Handler(func(w http.ResponseWriter, req *http.Request) error {
		req.SetBasicAuth("", "ann")
		req, caller, _ := auth.Authenticate(req)
		return r.server.Batch(w, req, caller, must.Get(auth.Repo(req, caller, repos.Model, "ann/model", accounts.Write)))
	}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *rig) send(method, url string, body []byte, status int) (reply []byte, etag string) {
	r.T.Helper()
	resp := must.Get(http.DefaultClient.Do(must.Get(http.NewRequestWithContext(r.T.Context(), method, url, bytes.NewReader(body)))))
	defer resp.Body.Close()
	reply = must.Get(io.ReadAll(resp.Body))
	if resp.StatusCode != status {
		r.T.Fatalf("%s: %d %s, want %d", method, resp.StatusCode, reply, status)
	}
	return reply, resp.Header.Get("ETag")
}

func (r *rig) batch(transfer string, sum catalog.SHA256, size int) object {
	reply, _ := r.send(http.MethodPost, r.url+"/batch", fmt.Appendf(nil,
		`{"operation":"upload","transfers":["basic",%q],"objects":[{"oid":"%s","size":%d}]}`, transfer, sum, size), http.StatusOK)
	var out struct {
		Transfer string
		Objects  []object
	}
	must.Do(json.Unmarshal(reply, &out))
	if out.Transfer != transfer || bytes.Contains(reply, []byte("null")) {
		r.T.Fatalf("%s", reply)
	}
	return out.Objects[0]
}

func TestBasicUpload(t *testing.T) {
	r := newRig(t)
	data := ingesttest.Noise(1, 300_000)
	sum := catalog.SHA256(sha256.Sum256(data))
	href := r.batch("basic", sum, len(data)).Actions["upload"].Href
	r.send(http.MethodPut, strings.Replace(href, "=", "=A", 1), data, http.StatusForbidden)
	r.send(http.MethodPut, href, ingesttest.Noise(2, len(data)), http.StatusBadRequest)
	r.send(http.MethodPut, href, data[1:], http.StatusBadRequest)
	r.send(http.MethodPost, href, []byte("{}"), http.StatusBadRequest)
	r.send(http.MethodPut, href, data, http.StatusOK)
	if o := r.batch("basic", sum, len(data)); o.Actions != nil || o.Error != nil {
		t.Errorf("a stored object: %+v", o)
	}
	if o := r.batch("basic", sum, 5); o.Error == nil {
		t.Errorf("a stored object with the wrong size: %+v", o)
	}
	must.Do(r.Commit(r.ann, sum))
	ingesttest.Do(r.Rig, lifecycle.DeleteRepo{User: r.ann.User, Repo: r.ann.Repo})
	r.send(http.MethodPut, href, data, http.StatusNotFound)
}

func TestPartsInAnyOrder(t *testing.T) {
	r := newRig(t)
	data := ingesttest.Noise(1, 2_500_000)
	sum := catalog.SHA256(sha256.Sum256(data))
	if h := r.batch("multipart", sum, 2*minPartSize+1).Actions["upload"].Header; len(h) != 4 || h["chunk_size"] != fmt.Sprint(minPartSize) {
		t.Fatalf("a file of just over two parts: %v", h)
	}
	ticket, _ := r.server.tickets.Open(strings.Split(r.batch("multipart", sum, len(data)).Actions["upload"].Href, "=")[1])
	a := r.server.multipart(httptest.NewRequest(http.MethodPost, r.url, nil), ticket, 1_000_000)
	var parts []string
	for _, n := range []int{3, 1, 2} {
		_, etag := r.send(http.MethodPut, a.Header[fmt.Sprint(n)], data[(n-1)*1_000_000:min(n*1_000_000, len(data))], http.StatusOK)
		parts = append(parts, fmt.Sprintf(`{"partNumber":%d,"etag":%q}`, n, etag))
	}
	complete := func(status int, parts ...string) {
		r.send(http.MethodPost, a.Href, []byte(`{"parts":[`+strings.Join(parts, ",")+`]}`), status)
	}
	r.send(http.MethodPut, a.Href+"&part=4", nil, http.StatusBadRequest)
	complete(http.StatusBadRequest, parts[:2]...)
	complete(http.StatusBadRequest, parts[0], parts[1], parts[1])
	if r.Commit(r.ann, sum) == nil {
		t.Fatal("committed before completion")
	}
	complete(http.StatusOK, parts...)
	complete(http.StatusOK, parts...)
	must.Do(r.Commit(r.ann, sum))
}

func TestClientsThatOfferXetGetAToken(t *testing.T) {
	a := newRig(t).batch("xet", catalog.SHA256{1}, 5).Actions["upload"]
	if !strings.HasSuffix(a.Href, "/api/models/ann/model/xet-write-token/main") || a.Header["X-Xet-Access-Token"] == "" {
		t.Fatalf("%+v", a)
	}
}

func TestOneBatchByXetTakesAllOfACommitsFiles(t *testing.T) {
	r, objects := newRig(t), make([]string, trees.MaxChanges)
	for i := range objects {
		objects[i] = fmt.Sprintf(`{"oid":"%064x","size":1}`, i+1)
	}
	body := `{"operation":"upload","transfers":["basic","xet"],"objects":[` + strings.Join(objects, ",") + `]}`
	reply, _ := r.send(http.MethodPost, r.url+"/batch", []byte(body), http.StatusOK)
	if each := len(reply) / len(objects); 3*each > xetObjectMemory {
		t.Errorf("each object has %d bytes of the answer, which is more than it is charged for", each)
	}
}

func TestBadBatches(t *testing.T) {
	r := newRig(t)
	one := fmt.Sprintf(`{"oid":"%s","size":1}`, catalog.SHA256{1})
	for objects, status := range map[string]int{
		`{"oid":"xyz","size":1}`:                  http.StatusUnprocessableEntity,
		strings.Replace(one, ":1}", ":-1}", 1):    http.StatusUnprocessableEntity,
		strings.Repeat(one+",", maxObjects) + one: http.StatusRequestEntityTooLarge,
		`{`: http.StatusBadRequest,
	} {
		r.send(http.MethodPost, r.url+"/batch", []byte(`{"operation":"upload","objects":[`+objects+`]}`), status)
	}
}

func TestEqualObjectsOfABatchAreAskedForOnce(t *testing.T) {
	r := newRig(t)
	reply, _ := r.send(http.MethodPost, r.url+"/batch", fmt.Appendf(nil,
		`{"operation":"upload","objects":[{"oid":"%s","size":5},{"oid":"%s","size":5},{"oid":"%[1]s","size":5}]}`, catalog.SHA256{1}, catalog.SHA256{2}), http.StatusOK)
	var out struct{ Objects []object }
	must.Do(json.Unmarshal(reply, &out))
	if o := out.Objects; len(o) != 3 || o[0].Actions == nil || o[1].Actions == nil || o[2].Actions != nil || o[2].Error != nil {
		t.Errorf("%s", reply)
	}
}

// Uploads keep their memory while staging is full. Here they keep it because their bodies have not arrived.
func TestUploadsLeaveMemoryForACommit(t *testing.T) {
	const size, budgetSize, commitNeeds = 60 << 20, 240 << 20, 70 << 20
	r, budget, mux := newRig(t), memory.NewBudget(budgetSize), http.NewServeMux()
	r.server.Register(mux)
	href := r.batch("basic", catalog.SHA256{1}, size).Actions["upload"].Href
	// begins reports whether an upload gets its memory while others have this much, which it then keeps.
	begins := func(others int64) bool {
		must.Do(budget.Acquire(t.Context(), 99, others))
		defer budget.Release(99, others)
		ctx, account := memory.Open(t.Context(), budget, 0)
		defer account.Close()
		began := false
		body := readerFunc(func([]byte) (int, error) {
			began = true
			if budget.TryAcquire(100, commitNeeds) {
				budget.Release(100, commitNeeds)
			} else {
				t.Errorf("beside %d MiB of others, an upload leaves no room for a commit", others>>20)
			}
			return 0, io.ErrUnexpectedEOF
		})
		mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPut, href, body))
		return began
	}
	for others := int64(10 << 20); others < budgetSize; others += 10 << 20 {
		if began := begins(others); !began && others <= budgetSize/3 {
			t.Errorf("beside %d MiB of others, which one upload may have, a second does not begin", others>>20)
		}
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
