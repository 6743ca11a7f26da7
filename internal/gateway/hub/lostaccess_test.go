package hub_test

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

const weights = " /ann/model/resolve/main/weights"

func (r *rig) wantCode(code catalog.Code, status int, token, request string, kind []string) {
	r.T.Helper()
	if got := r.Want(status, token, request, "", kind...).Header.Get("X-Error-Code"); got != string(code) {
		r.T.Errorf("%s by %q with %q: got %s, want %s", request, token, kind, got, code)
	}
}

func TestOnlyTheDownloadsOfFormerReadersAreEnded(t *testing.T) {
	r := newRig(t)
	r.User("bob")
	scoped := accounts.CreateToken{By: r.Ann.User, User: "ann", Name: "scoped", Hash: accounts.HashToken("scoped")}
	ingesttest.Do(r.Rig, repos.CreateScopedToken{Token: scoped, Scope: []string{"bob"}})
	r.Want(200, "ann", "PUT "+hubtest.Model+"/settings", `{"private":false}`)
	r.Want(200, "ann", "PUT "+hubtest.Model+"/settings", `{"private":true}`)
	r.User("newcomer")

	r.wantCode(trees.RevisionNotFound, 404, "bob", "HEAD"+weights, hubtest.Downloading)
	r.wantCode(trees.RevisionNotFound, 404, "bob", "GET "+hubtest.Model+"/revision/main", hubtest.OldClient)
	r.wantCode(repos.RepoNotFound, 404, "bob", "GET "+hubtest.Model, hubtest.OldClient)
	r.wantCode(repos.RepoNotFound, 404, "bob", "HEAD"+weights, hubtest.Reading)
	r.wantCode(repos.RepoNotFound, 404, "bob", "HEAD"+weights, nil)
	r.wantCode(repos.RepoNotFound, 404, "newcomer", "HEAD"+weights, hubtest.Downloading)
	r.wantCode(repos.RepoNotFound, 404, "scoped", "HEAD"+weights, hubtest.Downloading)
	r.wantCode(trees.RevisionNotFound, 401, "", "HEAD"+weights, hubtest.Downloading)

	open := serve(r.Gateway("open"))
	open.Auth.AnonymousRead = true
	open.wantCode(trees.RevisionNotFound, 401, "", "HEAD"+weights, hubtest.Downloading)
	open.wantCode(trees.RevisionNotFound, 404, "scoped", "HEAD"+weights, hubtest.Downloading)
	open.wantCode(trees.RevisionNotFound, 401, "", "HEAD /bob/model/resolve/main/weights", hubtest.Downloading)
}

func TestALossIsForgottenInTheEnd(t *testing.T) {
	base := ingesttest.New(t)
	base.Control.Behind.Store(int64(catalog.PastKept + time.Hour))
	r := serve(base)
	r.Ann = r.User("ann")
	r.Want(200, "ann", "DELETE /api/repos/delete", `{"name":"model"}`)
	r.wantCode(repos.RepoNotFound, 404, "ann", "HEAD"+weights, hubtest.Downloading)
}

func TestAMissingTokenIsAnsweredAsABadOneWhereAllReadsNeedOne(t *testing.T) {
	r := newRig(t)
	for _, request := range []string{"HEAD" + weights, "GET " + hubtest.Model, "GET " + hubtest.Model + "/revision/main", "GET /api/models/no/such"} {
		for _, kind := range [][]string{hubtest.Downloading, hubtest.Reading, hubtest.OldClient} {
			bad, none := r.Want(401, "wrong", request, "", kind...), r.Want(401, "", request, "", kind...)
			// The client chooses its exception by the code or, if there is none, by the message.
			chosenBy := func(a hubtest.Answer) string {
				return cmp.Or(a.Header.Get("X-Error-Code"), a.Header.Get("X-Error-Message"))
			}
			if chosenBy(none) != chosenBy(bad) || !strings.Contains(none.Header.Get("X-Hf-Warning"), "needs a token") {
				t.Errorf("%s with %q: no token gets %v, and a bad one %v", request, kind, none.Header, bad.Header)
			}
		}
	}
}
