package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

func TestAnUndoThatAnotherRunFinishesSucceeds(t *testing.T) {
	r := hubtest.New(t)
	var recorded []files.File
	var sums []catalog.SHA256
	for i := range largefiles.MaxLargeFiles {
		info := files.FileInfo{Size: 1}
		copy(info.SHA256[:], fmt.Sprint("file ", i))
		info.Hash = [32]byte(info.SHA256)
		recorded, sums = append(recorded, files.File{FileInfo: info}), append(sums, info.SHA256)
	}
	ingesttest.Do(r.Rig, files.RecordFiles{Repo: r.Ann.Repo, User: r.Ann.User, Files: recorded})
	must.Do(r.Commit(r.Ann, sums...))
	r.Want(200, "ann", "POST "+hubtest.Model+"/lfs-files/batch",
		fmt.Sprintf(`{"deletions":{"sha":%s}}`, strings.ReplaceAll(fmt.Sprintf("%q", sums), " ", ",")))
	id := ingesttest.Get(r.Rig, trash.ListUndoable{User: r.Ann.User}).Changes[0].ID

	server, steps := admin.New(r.Auth), 0
	r.Listen(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		server.ServeHTTP(w, req.WithContext(remote.ForClient(req.Context(), func() bool {
			steps++
			for done := steps != 2; !done; {
				done = ingesttest.Do(r.Rig, undoing.Undo{User: r.Ann.User, Repo: r.Ann.Repo, ID: id}).Done
			}
			return false
		})))
	}))
	answer := r.Want(200, "ann", "POST "+admin.Prefix+string(admin.UndoRoute), fmt.Sprintf(`{"id":%d}`, id))
	if got := hubtest.Decode[string](answer); got != "the purged files are back: 1000" || steps < 2 {
		t.Errorf("after %d steps, the undo says %q", steps, got)
	}
}
