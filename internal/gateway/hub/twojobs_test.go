package hub_test

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/repowrite"
	"granary/internal/upload"
)

// withoutTopUps answers a request for a top-up with a status that nothing else gives.
type withoutTopUps struct{ repowrite.Store }

func (withoutTopUps) MakeDurable(context.Context, upload.Target, []catalog.SHA256) error {
	return api.Errorf(http.StatusTeapot, "the commit waits for a top-up")
}

// placeAndLoseAHost records the shards of a file's only bundle on new hosts, of which one then goes down, with so many stagers.
func placeAndLoseAHost(r *hubtest.Hub, sum catalog.SHA256, stagers int) {
	var hosts []storage.Node
	for i := range storage.Shards {
		hosts = append(hosts, storage.Node{Name: fmt.Sprint("host-", i), Role: storage.Host, URL: "http://127.0.0.1:1", BootID: 1})
	}
	hosts = ingesttest.Do(r.Rig, storage.AddNodes{Nodes: hosts})
	gen := ingesttest.Get(r.Rig, files.GetFile{Repo: r.Ann.Repo, SHA256: sum}).Refs[0].Gen
	o := storage.Outcome{Attempt: ingesttest.Do(r.Rig, storage.OpenAttempts{Gens: []uint64{gen}})[0].Attempt, Gen: gen}
	for i, host := range hosts {
		o.Receipts = append(o.Receipts, storage.Receipt{Node: host.ID, BootID: 1, Index: uint8(i)})
	}
	ingesttest.Do(r.Rig, storage.RecordPieces{Outcomes: []storage.Outcome{o}})
	down := []catalog.NodeID{hosts[0].ID}
	for _, s := range r.Stagers[:stagers] {
		down = append(down, s.ID)
	}
	r.Control.SetDown(down...)
}

func TestAPushWaitsForATopUpOfWhatItsUsersOtherJobSavedAfterItBegan(t *testing.T) {
	for name, test := range map[string]struct {
		othersPath  string
		library     string
		beginsLater bool
		stagersDown int
		status      int
	}{
		"the other job has another path":    {othersPath: "other.bin", status: http.StatusTeapot},
		"the other job has the same path":   {othersPath: "own.bin", status: http.StatusTeapot},
		"the job uses datasets":             {othersPath: "other.bin", library: "datasets/5.2.0", status: http.StatusTeapot},
		"three stagers can take a copy":     {othersPath: "other.bin", stagersDown: 2, status: http.StatusTeapot},
		"no top-up is possible":             {othersPath: "other.bin", stagersDown: 3, status: http.StatusOK},
		"a later push reuses it":            {othersPath: "other.bin", beginsLater: true, status: http.StatusOK},
		"a later push leaves it as it lies": {othersPath: "own.bin", beginsLater: true, status: http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			r, stock := hubtest.New(t), []string{"User-Agent", cmp.Or(test.library, "unknown/None") + "; hf_hub/1.32.0; python/3.12.0"}
			announce := func(path string) {
				r.Want(200, "ann", "POST "+hubtest.Model+"/preupload/main", fmt.Sprintf(`{"files":[{"path":%q,"size":7,"sample":"AA=="}]}`, path), stock...)
			}
			announce("own.bin")
			sum := r.Upload("weights")
			commit := func(status int, summary, path string) {
				r.Want(status, "ann", "POST "+hubtest.Model+"/commit/main", hubtest.Line("header", map[string]any{"summary": summary})+
					hubtest.Line("lfsFile", map[string]any{"path": path, "oid": sum.String(), "size": 7}), stock...)
			}
			announce(test.othersPath)
			commit(http.StatusOK, "the other job", test.othersPath)
			placeAndLoseAHost(r, sum, test.stagersDown)
			r.Server.Files = withoutTopUps{r.Store}
			if test.beginsLater { // The first announcement is then one that was given up.
				announce("own.bin")
			}
			commit(test.status, "this job", "own.bin")
		})
	}
}
