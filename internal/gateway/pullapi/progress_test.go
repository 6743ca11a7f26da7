package pullapi

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/format/progress"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/rollout"
	"granary/internal/must"
)

// followed is a hub that takes followers' reports.
type followed struct {
	*hubtest.Hub
	board *rollout.Board
	sent  int64
}

func newFollowed(t *testing.T) *followed {
	hub, mux := hubtest.New(t), api.NewMux()
	hub.Auth.AnonymousRead = true
	board := rollout.New(hub.Cluster, "gateway-0", "", 1<<20)
	New(hub.Auth, nil, hub.Reader, nil, 1<<20).Watch(mux, board, nil)
	mux.Handle("/", hub.Server)
	hub.Listen(mux)
	return &followed{Hub: hub, board: board}
}

func (f *followed) report(status int, user, repo, server string, isStopped bool) {
	f.T.Helper()
	f.sent++
	body := must.Get(json.Marshal(progress.Report{Server: server, Revision: "prod", Follows: true, Stopped: isStopped, Commit: strings.Repeat("a", 40),
		State: progress.Finished, Process: progress.Process{Started: 1, Sent: f.sent}}))
	f.Want(status, user, "POST /api/pull/model/"+repo+"/progress", string(body))
}

func (f *followed) create(repo string, isPrivate bool) catalog.RepoID {
	return ingesttest.Do(f.Rig, lifecycle.CreateRepo{User: f.Ann.User, Type: repos.Model, Name: repo, Private: isPrivate}).ID
}

func (f *followed) remove(repo string) {
	owner, name, _ := strings.Cut(repo, "/")
	f.Want(200, "ann", "DELETE /api/repos/delete", fmt.Sprintf(`{"organization": %q, "name": %q}`, owner, name))
}

// wantForTheNext checks how many followers a new repository of this name waits for, and how many it lists apart. Then it deletes that.
func (f *followed) wantForTheNext(repo string, isPrivate bool, deciding, apart int) {
	f.T.Helper()
	s := f.board.Tag(f.T.Context(), repo, f.create(repo, isPrivate), "prod", progress.Head{Commit: strings.Repeat("a", 40)}, 0)
	if s.Live.Followers != deciding || s.Live.States[rollout.Behind] != deciding || s.OutsidersLive.Followers != apart || s.Live.Doubt != "" {
		f.T.Errorf("got %s and %d apart with the doubt %q, want %d not begun and %d apart", s.Live.Counts(), s.OutsidersLive.Followers, s.Live.Doubt, deciding, apart)
	}
	f.remove(repo)
}

func TestANewRepositoryWaitsForTheFollowersOfItsNameUnlessTheyWereStopped(t *testing.T) {
	const repo = "ann/model"
	hub := newFollowed(t)
	hub.report(204, "ann", repo, "frozen", false)
	hub.report(204, "ann", repo, "stopped later", false)
	hub.Want(200, "ann", "POST /api/repos/move", `{"fromRepo": "ann/model", "toRepo": "ann/archive", "type": "model"}`)
	hub.report(204, "ann", repo, "by the former name", false)
	hub.wantForTheNext(repo, true, 3, 0)

	hub.remove("ann/archive")
	hub.report(404, "ann", repo, "frozen", false)
	hub.report(404, "ann", repo, "stopped later", true)
	hub.wantForTheNext(repo, true, 2, 0)
}

func TestFollowersOfANameCountByTheirRoleInTheRepositoryThatHasIt(t *testing.T) {
	const public, private = false, true
	hub := newFollowed(t)
	admin := ingesttest.Get(hub.Rig, accounts.GetAccount{Name: "admin"}).ID
	give := func(org, user string, role accounts.Access) {
		ingesttest.Do(hub.Rig, accounts.SetMember{By: admin, Org: org, User: user, Access: role})
	}
	for _, org := range []string{"lab", "other"} {
		ingesttest.Do(hub.Rig, accounts.AddAccount{By: admin, Name: org, Kind: accounts.Organisation})
		give(org, "ann", accounts.Admin)
	}
	hub.User("eve")

	hub.create("lab/open", public)
	hub.report(204, "eve", "lab/open", "1", false)
	hub.report(204, "", "lab/open", "1", false)
	hub.remove("lab/open")
	hub.wantForTheNext("lab/open", private, 0, 0)
	hub.wantForTheNext("lab/open", public, 2, 0) // They may be the owner's servers, and there are no others.

	give("other", "eve", accounts.Read)
	hub.create("lab/moved", private)
	hub.Want(200, "ann", "POST /api/repos/move", `{"fromRepo": "lab/moved", "toRepo": "other/moved", "type": "model"}`)
	hub.report(204, "eve", "lab/moved", "2", false)
	hub.report(204, "ann", "lab/moved", "2", false)
	hub.wantForTheNext("lab/moved", private, 1, 0)
	hub.wantForTheNext("lab/moved", public, 1, 1)
	give("lab", "eve", accounts.Read)
	hub.wantForTheNext("lab/moved", private, 2, 0)
	give("lab", "eve", accounts.NoAccess)
	hub.wantForTheNext("lab/moved", private, 1, 0)
}
