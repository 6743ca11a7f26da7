package hub

import (
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/ingest/ingesttest"
)

func (r *rig) wantCode(code catalog.Code, status int, token, request string, kind []string) {
	r.T.Helper()
	if got := r.want(status, token, request, "", kind...).Header.Get("X-Error-Code"); got != string(code) {
		r.T.Errorf("%s by %q with %q: got %s, want %s", request, token, kind, got, code)
	}
}

func TestOnlyTheDownloadsOfFormerReadersAreEnded(t *testing.T) {
	r := newRig(t)
	r.User("bob")
	scoped := accounts.CreateToken{By: r.ann.User, User: "ann", Name: "scoped", Hash: accounts.HashToken("scoped")}
	ingesttest.Do(r.Rig, repos.CreateScopedToken{Token: scoped, Scope: []string{"bob"}})
	r.want(200, "ann", "PUT "+model+"/settings", `{"private":false}`)
	r.want(200, "ann", "PUT "+model+"/settings", `{"private":true}`)
	r.User("newcomer")

	r.wantCode(trees.RevisionNotFound, 404, "bob", "HEAD"+weights, downloading)
	r.wantCode(trees.RevisionNotFound, 404, "bob", "GET "+model+"/revision/main", oldClient)
	r.wantCode(repos.RepoNotFound, 404, "bob", "GET "+model, oldClient)
	r.wantCode(repos.RepoNotFound, 404, "bob", "HEAD"+weights, reading)
	r.wantCode(repos.RepoNotFound, 404, "bob", "HEAD"+weights, nil)
	r.wantCode(repos.RepoNotFound, 404, "newcomer", "HEAD"+weights, downloading)
	r.wantCode(repos.RepoNotFound, 404, "scoped", "HEAD"+weights, downloading)
	r.wantCode(repos.RepoNotFound, 401, "", "HEAD"+weights, downloading)

	open := serve(r.Gateway("open"))
	open.auth.AnonymousRead = true
	open.wantCode(trees.RevisionNotFound, 401, "", "HEAD"+weights, downloading)
	open.wantCode(trees.RevisionNotFound, 404, "scoped", "HEAD"+weights, downloading)
	open.wantCode(repos.RepoNotFound, 401, "", "HEAD /bob/model/resolve/main/weights", downloading)
}

func TestALossIsForgottenInTheEnd(t *testing.T) {
	base := ingesttest.New(t)
	base.Control.Behind.Store(int64(catalog.PastKept + time.Hour))
	r := serve(base)
	r.ann = r.User("ann")
	r.want(200, "ann", "DELETE /api/repos/delete", `{"name":"model"}`)
	r.wantCode(repos.RepoNotFound, 404, "ann", "HEAD"+weights, downloading)
}
