package hub_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/gateway/ingest/ingesttest"
)

const createRequest = "POST /api/repos/create"

func TestAskingForAPrivateRepositoryNeverLeadsToAPublicOne(t *testing.T) {
	r := newRig(t)
	bob := r.User("bob")
	ingesttest.Do(r.Rig, repos.SetPrivate{User: r.Ann.User, Repo: r.Ann.Repo})
	ingesttest.Do(r.Rig, lifecycle.MoveRepo{User: r.Ann.User, Repo: r.Ann.Repo, To: "ann/open"})
	ingesttest.Do(r.Rig, repos.CreateScopedToken{Token: accounts.CreateToken{By: r.Ann.User, User: "ann", Hash: accounts.HashToken("job")}, Scope: []string{"ann/open"}})
	for _, private := range []string{`"private": true`, `"visibility": "private"`} {
		for _, token := range []string{"ann", "bob", "job"} {
			r.Want(400, token, createRequest, `{"name": "ann/OPEN", `+private+`}`)
		}
		// These may not create a repository under the former name, and their uploads would follow it.
		r.Want(400, "bob", createRequest, `{"name": "ann/model", `+private+`}`)
		r.Want(400, "job", createRequest, `{"name": "ann/model", `+private+`}`)
		r.Want(400, "ann", "POST /api/models/ann/open/duplicate", `{"repository": "ann/open", `+private+`}`)
		r.Want(409, "bob", createRequest, `{"name": "bob/model", `+private+`}`)
		r.Want(403, "ann", createRequest, `{"name": "bob/model", `+private+`}`)
	}
	r.Want(409, "ann", createRequest, `{"name": "ann/open"}`)
	r.Want(409, "bob", createRequest, `{"name": "bob/model", "visibility": "public"}`)
	for name, id := range map[string]catalog.RepoID{"ann/open": r.Ann.Repo, "bob/model": bob.Repo} {
		if repo := ingesttest.Get(r.Rig, repos.GetRepo{Type: repos.Model, Name: name}); repo.Private != (id == bob.Repo) {
			t.Errorf("the visibility of %s has changed", name)
		}
	}
}

func TestAFormerNameIsPrivateDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	r := serve(ingesttest.NewAt(t, catalog.Floor))
	ann := r.User("ann")
	ingesttest.Do(r.Rig, lifecycle.MoveRepo{User: ann.User, Repo: ann.Repo, To: "ann/new"})
	for name, want := range map[string]bool{"ann/model": true, "ann/fresh": false} {
		r.Want(200, "ann", createRequest, `{"name": "`+name+`", "private": false}`)
		if ingesttest.Get(r.Rig, repos.GetRepo{Type: repos.Model, Name: name}).Private != want {
			t.Errorf("%s: want private to be %v", name, want)
		}
	}
}
