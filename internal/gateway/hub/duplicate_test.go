package hub_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/repowrite"
	"granary/internal/upload"
)

// cannotStage fails, and by then the client has hung up.
type cannotStage struct {
	repowrite.Store
	hungUp *atomic.Bool
}

func (f cannotStage) MakePartDurable(context.Context, upload.Target, []catalog.SHA256) error {
	f.hungUp.Store(true)
	return errors.New("staging is full")
}

func TestAFailedDuplicateHoldsNothing(t *testing.T) {
	r := newRig(t)
	r.CommitLines(hubtest.File("lost.txt", make([]byte, 5000)))
	var lost storage.MarkPieces
	r.Control.View(func(v *catalog.View) {
		for g := range storage.Generations(v, 0) {
			for at := range g.Pieces() {
				lost.Missing = append(lost.Missing, at)
			}
		}
	})
	r.CommitLines(hubtest.File("sound.txt", make([]byte, 6000)))
	ingesttest.Do(r.Rig, lost)
	var hungUp atomic.Bool
	r.Server.Files = cannotStage{r.Store, &hungUp}
	r.Listen(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.Server.ServeHTTP(w, req.WithContext(remote.ForClient(req.Context(), hungUp.Load)))
	}))
	r.Want(503, "ann", "POST "+hubtest.Model+"/duplicate", `{"repository":"ann/copy"}`)

	for ingesttest.Do(r.Rig, lifecycle.Release{}) {
	}
	if committed := ingesttest.Get(r.Rig, catalog.GetMeta{}).LogicalBytes; committed != 11_000 {
		t.Errorf("%d bytes are committed, and the source has 11,000", committed)
	}
}
