package hub_test

import (
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func TestTheURLOfACommitSplitsAfterARepositoryNamedCommit(t *testing.T) {
	r := newRig(t)
	r.Want(200, "ann", "POST /api/repos/create", `{"name":"commit"}`)
	made := r.Want(200, "ann", "POST /api/models/ann/commit/commit/main", hubtest.Header+hubtest.File("a", []byte("a")))
	repo, _, _ := strings.Cut(hubtest.Decode[struct{ CommitURL string }](made).CommitURL, "/commit/")
	if !strings.HasSuffix(repo, "/ann/Commit") {
		t.Errorf("the client would take the repository's URL to be %s", repo)
	}
	r.Want(200, "ann", "GET /ann/Commit/resolve/main/a", "")
}
