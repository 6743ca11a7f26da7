package purge_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

// undoThePurge undoes the only change that there must be.
func (r *rig) undoThePurge(t *testing.T) {
	changes := ingesttest.Get(r.Rig, trash.ListUndoable{User: r.Ann.User}).Changes
	if len(changes) != 1 {
		t.Fatalf("%v can be undone, want one purge", changes)
	}
	for !ingesttest.Do(r.Rig, undoing.Undo{User: r.Ann.User, Repo: r.Ann.Repo, ID: changes[0].ID}).Done {
		continue
	}
}

// A purge without rewriteHistory leaves the same as one whose gateway died before it sent the commits.
func TestARerunDeletesThePathsThatAPurgeLeft(t *testing.T) {
	r := newRig(t)
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/run", "")
	first, second, kept := r.Upload("first"), r.Upload("second"), r.Upload("kept")
	r.PutLarge("main", "a/w.bin", first)
	r.PutLarge("run", "a/w.bin", second)
	r.PutLarge("run", "kept.bin", kept)
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/stable", `{"startingPoint":"run"}`)
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/stable", hubtest.Header+hubtest.Line("deletedFile", map[string]any{"path": "a/w.bin"}))
	want := func(status int) {
		t.Helper()
		for _, branch := range []string{"main", "run"} {
			r.Want(status, "ann", fmt.Sprintf("GET /ann/model/resolve/%s/a/w.bin", branch), "")
		}
		r.Want(200, "ann", "GET /ann/model/resolve/run/kept.bin", "")
	}
	for range 2 {
		r.Want(200, "ann", purgeRequest, deletions(false, first, second))
		want(410)
	}
	r.Want(409, "ann", purgeRequest, deletions(true, first, second, kept))
	want(410)
	r.Want(200, "ann", purgeRequest, deletions(true, first, second))
	want(404)
	head := r.Head()
	r.Want(200, "ann", purgeRequest, deletions(true, first, second))
	if r.Head() != head {
		t.Error("a rerun with nothing to do made a commit")
	}
	r.undoThePurge(t)
	want(200)
}

func TestARerunLeavesAFileThatComesBackMeanwhile(t *testing.T) {
	r := newRig(t)
	sum := r.Upload("weights")
	r.PutLarge("main", "w.bin", sum)
	r.Want(200, "ann", purgeRequest, deletions(false, sum))
	undone := false
	r.Listen(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.Server.ServeHTTP(w, req.WithContext(remote.ForClient(req.Context(), func() bool {
			if strings.HasSuffix(req.URL.Path, "/lfs-files/batch") && !undone {
				undone = true
				r.undoThePurge(t)
			}
			return false
		})))
	}))
	r.Want(200, "ann", purgeRequest, deletions(true, sum))
	r.Want(200, "ann", "GET /ann/model/resolve/main/w.bin", "")
}

func TestAPurgeOfAFileThatWasGivenUpStopsALateCommit(t *testing.T) {
	r := newRig(t)
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/try", "")
	for content, want := range map[string]int{"only squashed": 200, "purged too": 400} {
		sum := r.Upload(content)
		r.PutLarge("try", "w.bin", sum)
		r.Want(200, "ann", "POST "+hubtest.Model+"/commit/try", hubtest.Header+hubtest.Line("deletedFile", map[string]any{"path": "w.bin"}))
		r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/try", "{}")
		if content == "purged too" {
			r.Want(200, "ann", purgeRequest, deletions(false, sum))
		}
		late := hubtest.Line("lfsFile", map[string]any{"path": "late.bin", "oid": sum.String(), "size": len(content)})
		r.Want(want, "ann", "POST "+hubtest.Model+"/commit/main", hubtest.Header+late)
	}
}
