package hub

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/lfs"
	"granary/internal/gateway/upload"
	"granary/internal/gateway/xetapi/xetapitest"
	"granary/internal/must"
)

const model = "/api/models/ann/model"

// rig is a gateway on which ann, whose token is her name, has a private repository.
type rig struct {
	*ingesttest.Rig
	auth *api.Auth
	hub  *Server
	url  string
	ann  upload.Target
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := serve(ingesttest.New(t))
	r.ann = r.User("ann")
	return r
}

func serve(base *ingesttest.Rig) *rig {
	r, xet := &rig{Rig: base, auth: &api.Auth{Cluster: base.Cluster}}, xetapitest.New(base)
	r.hub = New(Config{Auth: r.auth, Files: r.Store, Reader: r.Reader, Hasher: r.Hasher, Xet: xet, LFS: lfs.New(lfs.Config{Cluster: r.Cluster, Secret: r.Secret, Uploads: r.Store, Xet: xet})})
	r.listen(r.hub)
	return r
}

// listen sends the rig's requests to h from now on.
func (r *rig) listen(h http.Handler) {
	server := httptest.NewServer(h)
	r.T.Cleanup(server.Close)
	r.url = server.URL
}

type answer struct {
	*http.Response
	body string
}

// send makes a request such as "GET /path", with headers as name and value in turn.
func (r *rig) send(token, request, body string, headers ...string) (answer, error) {
	method, path, _ := strings.Cut(request, " ")
	req := must.Get(http.NewRequest(method, r.url+path, strings.NewReader(body)))
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	b, err := io.ReadAll(resp.Body)
	return answer{resp, string(b)}, err
}

func (r *rig) want(status int, token, request, body string, headers ...string) answer {
	r.T.Helper()
	a, err := r.send(token, request, body, headers...)
	if err != nil {
		r.T.Fatalf("%s: %v", request, err)
	} else if a.StatusCode != status {
		r.T.Fatalf("%s %.200s: got %d %.300s, want %d", request, body, a.StatusCode, a.body, status)
	}
	return a
}

func line(key string, value object) string {
	return string(must.Get(json.Marshal(object{"key": key, "value": value}))) + "\n"
}

var header = line("header", object{"summary": "test"})

func file(path string, content []byte) string {
	return line("file", object{"path": path, "content": append([]byte{}, content...), "encoding": "base64"})
}

func (r *rig) commit(lines ...string) string {
	r.T.Helper()
	return decode[struct{ CommitOid string }](r.want(200, "ann", "POST "+model+"/commit/main", header+strings.Join(lines, ""))).CommitOid
}

func (r *rig) head() string {
	return decode[struct{ SHA string }](r.want(200, "ann", "GET "+model, "")).SHA
}

func decode[T any](a answer) (out T) {
	must.Do(json.Unmarshal([]byte(a.body), &out))
	return out
}

// pages follows the links from a first request, calling between before each later one.
func pages[T any](r *rig, path string, between func()) (all []T) {
	for {
		a := r.want(200, "ann", "GET "+path, "")
		all = append(all, decode[[]T](a)...)
		link, ok := strings.CutSuffix(a.Header.Get("Link"), `>; rel="next"`)
		if !ok {
			return all
		}
		path = strings.TrimPrefix(link, "<"+r.url)
		between()
	}
}
