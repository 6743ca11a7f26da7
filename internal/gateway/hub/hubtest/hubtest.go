// Package hubtest serves the Hub API from a small cluster inside a test, and sends it requests.
package hubtest

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/lfs"
	"granary/internal/gateway/oauth"
	"granary/internal/gateway/xetapi/xetapitest"
	"granary/internal/must"
	"granary/internal/upload"
)

// Model is the API path of ann's repository.
const Model = "/api/models/ann/model"

// Hub is one gateway's Hub API. A Hub from New has the user ann, whose token is her name, and her private repository.
type Hub struct {
	*ingesttest.Rig
	Auth   *api.Auth
	Server *hub.Server
	URL    string
	Ann    upload.Target
}

// New starts a cluster, and makes the test run in parallel with others.
func New(t *testing.T) *Hub {
	t.Parallel()
	r := Serve(ingesttest.New(t))
	r.Ann = r.User("ann")
	return r
}

// Serve serves the API of a gateway that exists already. It makes no user.
func Serve(base *ingesttest.Rig) *Hub {
	r, xet := &Hub{Rig: base, Auth: &api.Auth{Cluster: base.Cluster}}, xetapitest.New(base)
	r.Server = hub.New(hub.Config{Auth: r.Auth, Files: r.Store, Reader: r.Reader, Hasher: r.Hasher, Xet: xet, LFS: lfs.New(lfs.Config{Cluster: r.Cluster, Secret: r.Secret, Uploads: r.Store, Xet: xet})})
	mux := api.NewMux()
	oauth.Register(mux, r.Cluster)
	mux.Handle("/", r.Server)
	r.Listen(mux)
	return r
}

// Listen sends the requests to h from now on.
func (r *Hub) Listen(h http.Handler) {
	server := httptest.NewServer(h)
	r.T.Cleanup(server.Close)
	r.URL = server.URL
}

// Answer is a response whose body has been read.
type Answer struct {
	*http.Response
	Body string
}

// Send makes a request such as "GET /path", with headers as name and value in turn.
func (r *Hub) Send(token, request, body string, headers ...string) (Answer, error) {
	method, path, _ := strings.Cut(request, " ")
	req := must.Get(http.NewRequest(method, r.URL+path, strings.NewReader(body)))
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return Answer{}, err
	}
	defer resp.Body.Close()
	b, err := io.ReadAll(resp.Body)
	return Answer{resp, string(b)}, err
}

// Want is Send, and fails the test unless the answer has the status.
func (r *Hub) Want(status int, token, request, body string, headers ...string) Answer {
	r.T.Helper()
	a, err := r.Send(token, request, body, headers...)
	if err != nil {
		r.T.Fatalf("%s: %v", request, err)
	} else if a.StatusCode != status {
		r.T.Fatalf("%s %.200s: got %d %.300s, want %d", request, body, a.StatusCode, a.Body, status)
	}
	return a
}

// Line is one line of a commit's body.
func Line(key string, value map[string]any) string {
	return string(must.Get(json.Marshal(map[string]any{"key": key, "value": value}))) + "\n"
}

// Header is the first line of a commit's body.
var Header = Line("header", map[string]any{"summary": "test"})

// File is the line that commits a regular file.
func File(path string, content []byte) string {
	return Line("file", map[string]any{"path": path, "content": append([]byte{}, content...), "encoding": "base64"})
}

// CommitLines commits to ann's main branch, and returns the commit's id.
func (r *Hub) CommitLines(lines ...string) string {
	r.T.Helper()
	return Decode[struct{ CommitOid string }](r.Want(200, "ann", "POST "+Model+"/commit/main", Header+strings.Join(lines, ""))).CommitOid
}

// Head is the id of the newest commit on ann's main branch.
func (r *Hub) Head() string {
	return Decode[struct{ SHA string }](r.Want(200, "ann", "GET "+Model, "")).SHA
}

// Decode decodes an answer's JSON.
func Decode[T any](a Answer) (out T) {
	must.Do(json.Unmarshal([]byte(a.Body), &out))
	return out
}

// Pages follows the links from a first request, calling between before each later one.
func Pages[T any](r *Hub, path string, between func()) (all []T) {
	for {
		a := r.Want(200, "ann", "GET "+path, "")
		all = append(all, Decode[[]T](a)...)
		link, ok := strings.CutSuffix(a.Header.Get("Link"), `>; rel="next"`)
		if !ok {
			return all
		}
		path = strings.TrimPrefix(link, "<"+r.URL)
		between()
	}
}

// Upload records a large file that no commit has yet.
func (r *Hub) Upload(content string) catalog.SHA256 {
	return must.Get(r.PutBytes(r.T.Context(), r.Ann, []byte(content)))[0].SHA256
}

// PutLarge commits a large file. rev may end in a query.
func (r *Hub) PutLarge(rev, path string, sum catalog.SHA256) {
	r.T.Helper()
	r.Want(200, "ann", "POST "+Model+"/commit/"+rev, Header+Line("lfsFile", map[string]any{"path": path, "oid": sum.String()}))
}

// The headers of each kind of request from the stock client, as name and value in turn.
var (
	OldClient       = []string{"User-Agent", "hf_hub/0.36.2"}
	Reading         = []string{"User-Agent", "hf_hub/1.32.0", "X-Amzn-Trace-Id", "1"}
	Downloading     = []string{"User-Agent", "hf_hub/1.32.0", "X-Hf-Download-Counter", "1"}
	WithXetOff      = []string{"User-Agent", "hf_hub/2.9.0", "X-Hf-Download-Counter", "1"}
	WithXetAccepted = append([]string{"Accept", "application/vnd.xet-fileinfo+json"}, WithXetOff...)
)
