package hub

import (
	"context"
	"errors"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/upload"
)

type cannotStage struct{ Files }

func (cannotStage) MakeDurable(context.Context, upload.Target, []catalog.SHA256) error {
	return errors.New("staging is full")
}

func TestAFailedDuplicateHoldsNothing(t *testing.T) {
	r := newRig(t)
	r.commit(file("lost.txt", make([]byte, 5000)))
	var lost storage.MarkPieces
	r.Control.View(func(v *catalog.View) {
		for g := range storage.Generations(v, 0) {
			for at := range g.Pieces() {
				lost.Missing = append(lost.Missing, at)
			}
		}
	})
	r.commit(file("sound.txt", make([]byte, 6000)))
	ingesttest.Do(r.Rig, lost)
	r.hub.Files = cannotStage{r.Store}
	r.want(503, "ann", "POST "+model+"/duplicate", `{"repository":"ann/copy"}`)

	for ingesttest.Do(r.Rig, repos.Release{}) {
	}
	if held := ingesttest.Get(r.Rig, catalog.GetMeta{}).LogicalBytes; held != 11_000 {
		t.Errorf("%d bytes are committed, and the source has 11,000", held)
	}
}
