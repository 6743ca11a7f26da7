package pullapi

import (
	"encoding/json"
	"strings"
	"testing"

	"granary/internal/catalog/repos"
	"granary/internal/format/progress"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/rollout"
	"granary/internal/must"
)

func TestANewRepositoryWaitsForTheFollowersOfItsNameUnlessTheyWereStopped(t *testing.T) {
	hub, mux := hubtest.New(t), api.NewMux()
	board := rollout.New(hub.Cluster, "gateway-0", "", 1<<20)
	New(hub.Auth, nil, hub.Reader, nil, 1<<20).Watch(mux, board)
	mux.Handle("/", hub.Server)
	hub.Listen(mux)
	commit, sent := strings.Repeat("a", 40), int64(1)
	report := func(status int, server string, isStopped bool) {
		sent++
		body := must.Get(json.Marshal(progress.Report{Server: server, Revision: "prod", Follows: true, Stopped: isStopped, Commit: commit,
			State: progress.Finished, Process: progress.Process{Started: 1, Sent: sent}}))
		hub.Want(status, "ann", "POST /api/pull/model/ann/model/progress", string(body))
	}
	wantForTheNext := func(want string) {
		t.Helper()
		next := repos.Repo{ID: hub.Ann.Repo + 1, Name: "ann/model"}
		if got := board.Tag(t.Context(), next.Name, next.ID, "prod", progress.Head{Commit: commit}, 0).Live.Counts(); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	report(204, "frozen", false)
	report(204, "stopped later", false)
	hub.Want(200, "ann", "POST /api/repos/move", `{"fromRepo": "ann/model", "toRepo": "ann/archive", "type": "model"}`)
	report(204, "by the former name", false)
	wantForTheNext("0 of 3 finished, 3 not begun")

	hub.Want(200, "ann", "DELETE /api/repos/delete", `{"organization": "ann", "name": "archive"}`)
	report(404, "frozen", false)
	report(404, "stopped later", true)
	wantForTheNext("0 of 2 finished, 2 not begun")
}
