package mirror

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/must"
)

func do[R any](t *testing.T, c *remote.Client, cmd catalog.Command[R]) R {
	return must.Get(remote.Do(t.Context(), c, cmd))
}

// rig is a Server that fetches nothing, in front of a route that only finds the copy of one target.
type rig struct {
	*Server
	c            *remote.Client
	admin, owner catalog.UserID
	repo         catalog.RepoID
	beforeRoute  func()
}

var model = target{repos.Model, "acme/model", "main"}

func newRig(t *testing.T, control *remotetest.Control, copied target) *rig {
	c := control.Client(t, "gateway-0")
	g := &rig{c: c, beforeRoute: func() {}}
	do(t, c, accounts.Found{Token: accounts.HashToken("admin")})
	g.admin = must.Get(remote.Read(t.Context(), c, accounts.GetAccount{Name: "admin"})).ID
	g.owner = do(t, c, accounts.AddAccount{By: g.admin, Name: "mirror", Kind: accounts.Service}).ID
	do(t, c, accounts.CreateToken{By: g.admin, User: "mirror", Hash: accounts.HashToken("mirror")})
	repo := do(t, c, lifecycle.CreateRepo{User: g.owner, Type: copied.kind, Name: copied.storedBy("mirror")})
	g.repo = repo.ID
	do(t, c, mirrors.Note{User: g.owner, Repo: repo.ID, Revision: mirrors.Revision{Name: "main", Copy: repo.Head}})

	cfg := Config{Refresh: time.Hour, Unused: time.Minute, TokenFile: filepath.Join(t.TempDir(), "token")}
	must.Do(os.WriteFile(cfg.TokenFile, []byte("\ufeffmirror\r\n"), 0o600)) // as Windows may save it
	g.Server = must.Get(New(cfg, &api.Auth{Cluster: c, AnonymousRead: true}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.beforeRoute()
		r, caller, err := g.auth.Authenticate(r)
		must.Do(err)
		r = r.WithContext(must.Get(c.Confirm(r.Context())))
		if _, err := g.auth.Enter(r, &caller, copied.kind, copied.name, accounts.Read); err != nil {
			api.WriteError(w, r, err)
		}
	})))
	g.Stop() // Whatever it would do in the background comes too late.
	return g
}

func (g *rig) expect(t *testing.T, agent, path string, status int) http.Header {
	t.Helper()
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
	r.Header.Set("User-Agent", agent)
	r.Header.Set("Authorization", "Bearer admin")
	g.ServeHTTP(w, r)
	if w.Code != status {
		t.Fatalf("%s gave %d %s, want %d", path, w.Code, w.Body, status)
	}
	return w.Header()
}

func TestAMovedCopyIsNotTakenForTheMirror(t *testing.T) {
	g := newRig(t, remotetest.NewAt(t, catalog.V6), model)
	do(t, g.c, lifecycle.MoveRepo{User: g.owner, Repo: g.repo, To: "mirror/kept"})
	if have := must.Get(g.lookAfresh(t.Context(), must.Get(g.account(t.Context())), model)); have.repo != 0 {
		t.Fatal("the next import would write to the moved repository")
	}
}

func TestNothingIsMirroredAfterALossUntilAnOperatorConfirmsTheOwners(t *testing.T) {
	g := newRig(t, remotetest.New(t), model)
	for range 2 {
		do(t, g.c, repos.Withhold{})
		do(t, g.c, repos.Republish{By: g.admin})
		if _, err := remote.Do(t.Context(), g.c, repos.ConfirmOwners{By: g.owner}); catalog.CodeOf(err) != catalog.Forbidden {
			t.Fatalf("a confirmation by somebody who is no operator gave %v", err)
		}
		g.expect(t, "", "/api/models/acme/model", http.StatusForbidden)
		do(t, g.c, repos.ConfirmOwners{By: g.admin})
		g.expect(t, "", "/api/models/acme/model", http.StatusOK)
	}
}

func TestADownloadOfANewlyReservedNameCannotUseTheStrangersCopy(t *testing.T) {
	g := newRig(t, remotetest.New(t), model)
	do(t, g.c, accounts.AddAccount{By: g.admin, Name: "acme", Kind: accounts.Service})
	endsDownload := func() {
		t.Helper()
		told := g.expect(t, "hf_hub/0.36.2", "/api/models/acme/model/revision/main", http.StatusNotFound)
		if code := told.Get("X-Error-Code"); code != "RevisionNotFound" {
			t.Fatalf("the client uses its cache after %s", code)
		}
	}
	endsDownload()
	do(t, g.c, lifecycle.DeleteRepo{User: g.owner, Repo: g.repo})
	endsDownload()
}

func TestAPushOfADatasetNeverMeansTheUpstreams(t *testing.T) {
	g := newRig(t, remotetest.New(t), target{repos.Dataset, "acme/rows", "main"})
	const push, load = "datasets/5.0.0; hf_hub/1.32.0", "datasets/5.0.0; hf_hub/1.32.0; pyarrow/22.0.0"
	g.expect(t, push, "/api/datasets/secret", http.StatusNotFound)
	g.expect(t, load, "/api/datasets/secret", http.StatusTemporaryRedirect)
	g.expect(t, push, "/api/datasets/acme/rows", http.StatusNotFound)
	g.expect(t, load, "/api/datasets/acme/rows", http.StatusOK)
}

func TestAHeadWithNoOwnerIsRedirectedOnlyIfItsFileExists(t *testing.T) {
	g := newRig(t, remotetest.New(t), target{repos.Model, "gpt2", "main"})
	made := do(t, g.c, committing.MakeCommit{User: g.owner, Repo: g.repo, Rev: "main", Summary: "import",
		Changes: []trees.Change{{Path: "a/b c", Kind: trees.Inline, Content: []byte("text")}}})
	do(t, g.c, mirrors.Note{User: g.owner, Repo: g.repo, Revision: mirrors.Revision{Name: "main", Copy: made.ID}})
	for _, rev := range []string{"main", made.ID.String()} {
		for file, exists := range map[string]bool{"a/b%20c": true, "a": false, "absent": false} {
			var routed string
			g.routes = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { routed = r.URL.EscapedPath() })
			path := "/gpt2/resolve/" + rev + "/" + file
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodHead, path, nil)
			r.Header.Set("Authorization", "Bearer admin")
			g.ServeHTTP(w, r)
			if to := w.Header().Get("Location"); to+routed != "/-"+path || (to != "") != exists {
				t.Errorf("%s is redirected to %q, and passed on as %q", path, to, routed)
			}
		}
	}
}
