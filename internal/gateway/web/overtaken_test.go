package web

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/memory"
	"granary/internal/must"
)

func TestAPageWhoseCommitIsReleasedGoesByTheRevision(t *testing.T) {
	if w := overtakenPage(t, false); w.Code != 200 || !strings.Contains(w.Body.String(), "/main/new") {
		t.Errorf("it got %d: %s", w.Code, w.Body)
	}
}

func TestAPageThatStartsAgainIsRefusedIfItsAccessHasEnded(t *testing.T) {
	if w := overtakenPage(t, true); w.Code == 200 || strings.Contains(w.Body.String(), "/main/new") {
		t.Errorf("it got %d: %s", w.Code, w.Body)
	}
}

// overtakenPage asks for a page, during which the file "new" is committed and the branch is squashed.
func overtakenPage(t *testing.T, revokeFirst bool) *httptest.ResponseRecorder {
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
			if revokeFirst {
				ingesttest.Do(r, accounts.RevokeSecrets{Hashes: []accounts.TokenHash{accounts.HashToken("ann")}})
			}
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
	return w
}

func TestAPageThatIsRunAgainForMemoryChecksItsTokenAgain(t *testing.T) {
	const step = 10 << 20
	r, budget := ingesttest.New(t), memory.NewBudget(20*step)
	r.User("ann")
	var signedIn []bool
	s := &site{auth: &api.Auth{Cluster: r.Cluster}}
	page := s.route(func(p *webPage) error {
		if signedIn = append(signedIn, p.Caller.ID != 0); len(signedIn) > 1 {
			return nil
		}
		must.Do(memory.Use(p.Request.Context(), step))
		for user := uint64(1000); user < 1020; user++ { // These take the rest, until this run is over.
			ctx, other := memory.Open(t.Context(), budget, 0)
			defer other.Close()
			memory.Identify(ctx, user)
			_ = memory.Use(ctx, step)
		}
		ingesttest.Do(r, accounts.RevokeSecrets{Hashes: []accounts.TokenHash{accounts.HashToken("ann")}})
		return memory.Use(p.Request.Context(), 2*step)
	})
	ctx, account := memory.Open(t.Context(), budget, time.Minute)
	defer account.Close()
	request := httptest.NewRequestWithContext(ctx, "GET", "/", nil)
	request.Header.Set("Authorization", "Bearer ann")
	page(httptest.NewRecorder(), request)
	if !slices.Equal(signedIn, []bool{true, false}) {
		t.Errorf("whether each run was signed in: %v", signedIn)
	}
}
