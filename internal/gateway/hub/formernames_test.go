package hub_test

import (
	"strings"
	"testing"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestAPrivateNameOfAPublicRepositoryIsOnlyForReading(t *testing.T) {
	r := newRig(t)
	r.User("bob")
	id := func() string {
		return hubtest.Decode[struct{ ID string }](r.Want(200, "ann", "GET "+hubtest.Model, "")).ID
	}
	ingesttest.Do(r.Rig, lifecycle.MoveRepo{User: r.Ann.User, Repo: r.Ann.Repo, To: "ann/release"})
	r.CommitLines(hubtest.File("early", nil))
	if got := id(); got != "ann/release" {
		t.Errorf("while it is private, the repository is called %s", got)
	}
	uncommitted := r.Upload("secret")
	ingesttest.Do(r.Rig, repos.SetPrivate{User: r.Ann.User, Repo: r.Ann.Repo})

	for _, route := range []string{
		"GET /xet-write-token/main", "POST /preupload/main", "POST /commit/main", "POST /commit/main?create_pr=1",
		"POST /branch/b", "DELETE /branch/b", "POST /tag/main", "DELETE /tag/t", "POST /super-squash/main", "POST /lfs-files/batch",
		"PUT /settings", "POST /discussions", "POST /discussions/1/comment", "POST /discussions/1/comment/1/edit",
		"POST /discussions/1/title", "POST /discussions/1/status", "POST /discussions/1/merge",
	} {
		request := strings.Replace(route, " ", " "+hubtest.Model, 1)
		if got := r.Want(400, "ann", request, "{}").Body; !strings.Contains(got, "private name") {
			t.Errorf("%s: %s", route, got)
		}
	}
	r.Want(404, "bob", "GET /ann/release/info/lfs/objects/"+uncommitted.String(), "")
	r.Want(200, "bob", "GET /ann/model/resolve/main/early", "")
	r.Want(200, "bob", "POST "+hubtest.Model+"/duplicate", `{"repository": "bob/copy"}`)
	if got := id(); got != "ann/model" {
		t.Errorf("a job that asks is sent to %s", got)
	}

	// As the refusal says, the job can go on in a repository of its own.
	r.Want(200, "ann", createRequest, `{"name": "ann/model"}`)
	r.CommitLines(hubtest.File("late", nil))
	r.Want(404, "bob", "GET /ann/model/resolve/main/late", "")
	r.Want(404, "bob", "GET /ann/release/resolve/main/late", "")
}
