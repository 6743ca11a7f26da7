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
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/gateway/api"
	"granary/internal/must"
)

func do[R any](t *testing.T, c *remote.Client, cmd catalog.Command[R]) R {
	return must.Get(remote.Do(t.Context(), c, cmd))
}

func TestAnUnusedMirrorIsNotDeletedUnderItsReader(t *testing.T) {
	control := remotetest.New(t)
	control.Behind.Store(int64(2 * time.Minute))
	c, model := control.Client(t, "gateway-0"), target{repos.Model, "acme/model", "main"}
	do(t, c, accounts.Found{Token: accounts.HashToken("admin")})
	admin := must.Get(remote.Read(t.Context(), c, accounts.GetAccount{Name: "admin"})).ID
	owner := do(t, c, accounts.AddAccount{By: admin, Name: "mirror", Kind: accounts.Service}).ID
	do(t, c, accounts.CreateToken{By: admin, User: "mirror", Hash: accounts.HashToken("mirror")})
	repo := do(t, c, lifecycle.CreateRepo{User: owner, Type: repos.Model, Name: model.storedBy("mirror")})
	do(t, c, mirrors.Note{User: owner, Repo: repo.ID, Revision: mirrors.Revision{Name: "main", Copy: repo.Head}})
	lastUse := must.Get(remote.Read(t.Context(), c, mirrors.Get{Repo: repo.ID})).Used
	control.Behind.Store(0)

	cfg := Config{Refresh: time.Hour, Unused: time.Minute, TokenFile: filepath.Join(t.TempDir(), "token")}
	must.Do(os.WriteFile(cfg.TokenFile, []byte("\ufeffmirror\r\n"), 0o600)) // as Windows may save it
	auth := &api.Auth{Cluster: c, AnonymousRead: true}
	s := must.Get(New(cfg, auth, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		do(t, c, lifecycle.DropMirror{User: owner, Repo: repo.ID, Since: lastUse})
		r = r.WithContext(must.Get(c.Confirm(r.Context())))
		if _, err := auth.Enter(r, new(api.Caller), model.kind, model.name, accounts.Read); err != nil {
			api.WriteError(w, r, err)
		}
	})))
	s.Stop() // Whatever it would do in the background comes too late.
	w := httptest.NewRecorder()
	s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/api/models/acme/model", nil))
	if w.Code != http.StatusOK {
		t.Fatalf("the read gave %d %s", w.Code, w.Body)
	}
}
