package hashrelay_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"granary/internal/bundleread"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/stager/hashrelay"
	"granary/internal/stager/kept"
)

// A push's new bundle is replaced by its patch while the check fetches the rest of the file.
func TestAReplacedBundleCostsNoOtherFetchOfItsLeg(t *testing.T) {
	r := newRig(t, 2)
	large, replaced := r.bundles[0], r.bundles[1]
	replaced.ref.Gen += 1000
	interceptPath(piece.PiecePath, func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		time.Sleep(100 * time.Millisecond)
		next.ServeHTTP(w, req)
	}, r.Stagers...)
	plan := hashrelay.NewPlan(1)
	plan.Add(large.ref, large.table, 0, large.table.Chunks())
	plan.Add(replaced.ref, replaced.table, 0, 1)
	shelf := kept.NewShelf(must.Get(piece.Open(t.TempDir(), 0)), nil)
	w := hashrelay.NewWorker(bundleread.New(r.Cluster, nil), shelf, r.Cluster.Roster, 256<<20)

	if err := w.Load(t.Context(), plan.Legs()[0], large.table, replaced.table); !errors.Is(err, bundleread.ErrGone) {
		t.Fatalf("got %v, want to be told to follow the bundle", err)
	}
	found, err := shelf.OpenWhole(large.ref.Gen, large.ref.Len())
	if err != nil {
		t.Fatal("the next try would fetch the large bundle again:", err)
	}
	found.Close()
}
