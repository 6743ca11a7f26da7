package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestAPageWhoseCommitIsReleasedGoesByTheRevision(t *testing.T) {
	r := ingesttest.New(t)
	ann := r.User("ann")
	put := func(name string) {
		ingesttest.Do(r, committing.MakeCommit{User: ann.User, Repo: ann.Repo, Rev: "main", Summary: "s",
			Changes: []trees.Change{{Path: name, Kind: trees.Inline, Content: []byte(name)}}})
	}
	put("old")
	overtaken := false
	s := &site{auth: &api.Auth{Cluster: r.Cluster}, source: r.Reader}
	mux := http.NewServeMux()
	mux.Handle("GET /{owner}/{name}", s.route(inRepo(repos.Model, func(p *webPage) error {
		if !overtaken {
			overtaken = true
			put("new")
			ingesttest.Do(r, branching.Squash{User: ann.User, Repo: ann.Repo, Branch: "main", Summary: "s"})
			for ingesttest.Do(r, trash.Reclaim{User: ann.User, Repo: ann.Repo}).More {
				continue
			}
		}
		return p.tree()
	})))
	request, w := httptest.NewRequest("GET", "/ann/model", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer ann")
	mux.ServeHTTP(w, request)
	if w.Code != 200 || !strings.Contains(w.Body.String(), "/main/new") {
		t.Errorf("it got %d: %s", w.Code, w.Body)
	}
}
