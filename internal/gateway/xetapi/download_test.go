package xetapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/gateway/api"
	"granary/internal/gateway/download"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/upload"
)

func newServer(r *ingesttest.Rig, anonymousRead bool) *Server {
	downloads := download.New(download.Config{Cluster: r.Cluster, Secret: r.Secret, Cache: r.Cache, Reader: r.Reader, AnonymousRead: anonymousRead})
	return New(Config{Cluster: r.Cluster, Secret: r.Secret, Uploads: r.Store, Dedup: r.Dedup, Downloads: downloads, AnonymousRead: anonymousRead})
}

// pullRig serves a file whose terms repeat and skip chunks of one bundle.
type pullRig struct {
	*ingesttest.Rig
	server     *Server
	url, token string
	data       []byte
	file       files.Located
}

func newPullRig(t *testing.T) *pullRig {
	r := &pullRig{Rig: ingesttest.New(t)}
	r.server = newServer(r.Rig, false)
	mux := http.NewServeMux()
	r.server.Register(mux)
	listener := httptest.NewServer(mux)
	t.Cleanup(listener.Close)
	r.url = listener.URL

	to := r.User("ann")
	r.data, r.file = r.PushRearranged(to)
	r.token = r.tokenFor("ann", to.User, to.Repo)
	return r
}

func (r *pullRig) tokenFor(name string, user catalog.UserID, repo catalog.RepoID) string {
	return r.server.tokens.Sign(grant{Caller: api.Admission{User: user, Repo: repo, Token: accounts.HashToken(name)}, Expires: time.Now().UnixNano()})
}

func (r *pullRig) get(url, ranges string) ingesttest.Answer {
	return r.Download(url, ranges, r.token, !strings.Contains(url, Prefix+"data/"))
}

func (r *pullRig) reconstruct(version int, ranges string) ingesttest.Answer {
	return r.get(fmt.Sprintf("%s%sera/v%d/reconstructions/%s", r.url, Prefix, version, r.file.Hash), ranges)
}

// firstRange returns the URL of the file's first bundle, and a range that it covers.
func (r *pullRig) firstRange() (url, bytes string) {
	var reconstruction struct {
		Fetches map[string][]struct {
			URL   string                   `json:"url"`
			Bytes struct{ Start, End int } `json:"url_range"`
		} `json:"fetch_info"`
	}
	must.Do(json.Unmarshal(r.reconstruct(1, "").Body, &reconstruction))
	first := reconstruction.Fetches[r.file.Bundles[0].String()][0]
	return first.URL, fmt.Sprintf("%d-%d", first.Bytes.Start, first.Bytes.End)
}

func TestAnonymousTokenEndsWithAnonymousReading(t *testing.T) {
	r := newPullRig(t)
	ann := ingesttest.Get(r.Rig, accounts.GetAccount{Name: "ann"}).ID
	to := upload.Target{User: ann, Repo: ingesttest.Do(r.Rig, lifecycle.CreateRepo{User: ann, Type: repos.Model, Name: "ann/open"}).ID}
	r.file, r.token = r.Push(to, r.data), r.tokenFor("", 0, to.Repo)
	if got := r.reconstruct(2, ""); got.Status != http.StatusUnauthorized {
		t.Fatalf("a closed gateway answered %d", got.Status)
	}
	open, mux := newServer(r.Rig, true), http.NewServeMux()
	open.Register(mux)
	listener := httptest.NewServer(mux)
	defer listener.Close()
	closed := r.url
	r.url = listener.URL
	url, bytes := r.firstRange()
	if r.get(url, bytes).Status != http.StatusPartialContent {
		t.Fatal("an open gateway refused")
	}
	if got := r.get(strings.Replace(url, r.url, closed, 1), bytes); got.Status != http.StatusUnauthorized {
		t.Fatalf("a closed gateway answered %d to the open one's URL", got.Status)
	}
}

func TestAClientThatWritesOutOfOrderIsToldToUpgrade(t *testing.T) {
	r := newPullRig(t)
	resp := must.Get(http.Get(r.url + Prefix + "era/reconstructions/" + r.file.Hash.String()))
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusNotFound || !strings.HasSuffix(resp.Request.URL.Path, upgradeAdvice) {
		t.Errorf("got %s from %s", resp.Status, resp.Request.URL)
	}
}
