package pinning_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

const rustAgent = "hf-hub/1.0.0"

func (r *rig) rustAsks() {
	r.Want(200, "ann", "POST "+hubtest.Model+"/preupload/main", `{"files":[{"path":"w","size":1}]}`, "User-Agent", rustAgent)
}

func (r *rig) rustCommits(status int, body string) string {
	r.T.Helper()
	return r.Want(status, "ann", "POST "+hubtest.Model+"/commit/main", body, "User-Agent", rustAgent).Body
}

func TestARepeatOfTheRustClientUndoesNothing(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	push := func(content string) string {
		r.rustAsks()
		defer u.has(content, "w")
		return r.rustCommits(200, hubtest.Header+writing(content, "w"))
	}
	push("A")
	push("B")
	lost := push("A")
	r.CommitLines(writing("fix", "w"))
	if again := r.rustCommits(200, hubtest.Header+writing("A", "w")); again != lost {
		t.Errorf("the repeat got %s, and the commit %s", again, lost)
	}
	u.has("fix", "w")
	push("C")
	r.rustCommits(412, hubtest.Header+writing("A", "w"))
	u.has("C", "w")
	push("A")

	for range 2 {
		r.rustCommits(200, hubtest.Header+deletion("w"))
		push("A")
	}

	claim := header("claim", r.Head()) + writing("taken", "w")
	r.rustAsks()
	r.rustAsks()
	r.rustCommits(200, claim)
	r.rustCommits(412, claim)
}

func TestARepeatOfTheRustClientOpensNoSecondPullRequest(t *testing.T) {
	r := newRig(t)
	r.CommitLines(writing("old", "stale"))
	propose := func(lines string, want int) {
		t.Helper()
		got := r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main?create_pr=1", hubtest.Header+lines, "User-Agent", rustAgent).Body
		if !strings.Contains(got, fmt.Sprintf(`/discussions/%d"`, want)) {
			t.Errorf("want pull request %d, and got %s", want, got)
		}
	}
	for pull := 1; pull <= 2; pull++ {
		r.rustAsks()
		propose(writing("A", "w"), pull)
		r.CommitLines(writing(fmt.Sprint(pull), "log"))
		propose(writing("A", "w"), pull)
	}
	propose(deletion("stale"), 3)
	propose(deletion("stale"), 3)
	r.Want(200, "ann", "POST "+hubtest.Model+"/discussions/3/status", `{"status":"closed"}`)
	propose(deletion("stale"), 4)
}

func TestAFileThatIsWrittenAndThenDeletedIsNotLostUnseen(t *testing.T) {
	r := newRig(t)
	r.CommitLines(writing("old", "w", "stale"))
	sync := hubtest.Header + writing("new", "w") + deletion("stale") + deletion("w")
	r.Want(400, "ann", "POST "+hubtest.Model+"/commit/main", sync)
	r.rustCommits(200, sync)
	r.newUploader().has("new", "w")
	r.Want(404, "ann", "GET /ann/model/resolve/main/stale", "")
	r.newUploader().post(200, "/commit/main", hubtest.Header+writing("newer", "w")+deletion("w"))
	r.Want(404, "ann", "GET /ann/model/resolve/main/w", "")
}
