package xetapi

import (
	"net/http"
	"testing"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/upload"
)

func TestADeletedRepositorysTokenOpensOnlyWhatANewOneWould(t *testing.T) {
	r := newPullRig(t)
	const name = "ann/again"
	ann, bob := ingesttest.Get(r.Rig, accounts.GetAccount{Name: "ann"}).ID, r.User("bob").User
	create := lifecycle.CreateRepo{User: ann, Type: repos.Model, Name: name}
	deleted := ingesttest.Do(r.Rig, create).ID
	ingesttest.Do(r.Rig, lifecycle.DeleteRepo{User: ann, Repo: deleted})
	caller := api.Admission{User: bob, Repo: deleted, Token: accounts.HashToken("bob")}
	r.token = r.server.tokens.Sign(grant{Caller: caller, Hint: name, Expires: time.Now().UnixNano()})
	want := func(status int, when string) {
		t.Helper()
		if got := r.reconstruct(2, ""); got.Status != status {
			t.Errorf("%s, the answer is %d, want %d", when, got.Status, status)
		}
	}
	want(http.StatusNotFound, "while the name is free")

	create.Private = true
	to := upload.Target{User: ann, Repo: ingesttest.Do(r.Rig, create).ID}
	r.file = r.Push(to, r.data)
	want(http.StatusNotFound, "while the new repository is private")

	ingesttest.Do(r.Rig, repos.SetPrivate{User: ann, Repo: to.Repo})
	want(http.StatusOK, "once it is public")
}
