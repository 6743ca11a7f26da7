package hub_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

// weakPull opens a pull request with a large file, whose only bundle then loses a copy. It returns the line that
// copies that file, and a function that reports whether the bundle is durable.
func weakPull(r *hubtest.Hub) (copyLine string, durable func() bool) {
	sum := r.Upload("weights")
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main?create_pr=1",
		hubtest.Header+hubtest.Line("lfsFile", map[string]any{"path": "a.bin", "oid": sum.String(), "size": len("weights")}))
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/side", `{"startingPoint":"refs/pr/1"}`)
	var g storage.Generation
	r.Control.View(func(v *catalog.View) {
		for g = range storage.Generations(v, 0) {
			break
		}
	})
	for at := range g.Pieces() {
		ingesttest.Do(r.Rig, storage.MarkPieces{Missing: []storage.Location{at}})
		break
	}
	return hubtest.Line("lfsFile", map[string]any{"path": "b.bin", "oid": sum.String()}), func() bool {
		return ingesttest.Get(r.Rig, storage.GetBundles{Hashes: []xet.Hash{g.Ref.Hash}})[0].Health.Durable()
	}
}

func TestACopyOfAWeakFileIsToppedUp(t *testing.T) {
	for name, change := range map[string]func(r *hubtest.Hub, copyLine string){
		"copy":  func(r *hubtest.Hub, copyLine string) { r.CommitLines(copyLine) },
		"merge": func(r *hubtest.Hub, _ string) { r.Want(200, "ann", "POST "+hubtest.Model+"/discussions/1/merge", "{}") },
		"duplicate": func(r *hubtest.Hub, _ string) {
			r.Want(200, "ann", "POST "+hubtest.Model+"/duplicate", `{"repository":"ann/copy"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := hubtest.New(t)
			copyLine, durable := weakPull(r)
			if durable() {
				t.Fatal("the bundle has lost no copy")
			}
			change(r, copyLine)
			if !durable() {
				t.Error("it succeeded on a bundle that is not durable")
			}
		})
	}
}

func TestAPullRequestWithAWeakFileCanBeSquashed(t *testing.T) {
	r := hubtest.New(t)
	weakPull(r)
	r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/refs%2Fpr%2F1", "{}")
}
