package verify_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/piece"
)

// Only the first host keeps a list. The others answer as those of an earlier release do.
func TestShardsThatLostCommandsFoundBadAreReadAgain(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 30)
	r.Intercept(t, 4, func(w http.ResponseWriter, req *http.Request) bool {
		if !strings.HasSuffix(req.URL.Path, "/doubts") {
			return false
		}
		mux := http.NewServeMux()
		piece.NewDoubts(r.Dirs[4]).Register(mux, r.Stores[4].Probe) // as after a restart
		mux.ServeHTTP(w, req)
		return true
	})
	rotten, misjudged := r.Place(upkeeptest.InOrder)[0], r.Place(upkeeptest.InOrder)[0]
	r.Place(upkeeptest.InOrder)
	found := []storage.Location{rotten, misjudged}
	must.Do(r.Doubts.RecordFindings(r.Ctx, leaderapi.Result{Bad: found}, r.Starts()))
	host := r.Picture().Node(4).Peer()
	listed := func() []piece.Name { return must.Get(r.Tenure.Stores.ChangeDoubts(r.Ctx, host, piece.DoubtChange{})) }
	r.Doubts.Tell(r.Ctx)

	must.Get(remote.Do(r.Ctx, r.Cluster, storage.RestorePieces{Pieces: found, NodeStarts: r.Starts()}))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1, Lossy: true}))
	r.Elect()
	if len(r.Missing()) > 0 {
		t.Fatal("the catalog has not lost its marks")
	}
	read := r.RunStager(t, func(at storage.Location) bool { return at == rotten })
	for range 2 {
		must.Do(r.Doubts.ReadAgain(r.Auditor))
	}
	if reads := read(); len(reads) != 2 || reads[rotten] != 1 || reads[misjudged] != 1 || !slices.Equal(r.Missing(), found[:1]) {
		t.Errorf("%v were read, and %v are missing", reads, r.Missing())
	}
	r.Doubts.Tell(r.Ctx)
	if names := listed(); !slices.Equal(names, []piece.Name{piece.NameAt(rotten)}) {
		t.Errorf("the host lists %v", names)
	}
	if names, err := r.Tenure.Stores.ChangeDoubts(r.Ctx, r.Picture().Node(5).Peer(), piece.DoubtChange{}); len(names) > 0 || err != nil {
		t.Errorf("a host of an earlier release gives %v, %v", names, err)
	}
}

// afterAGap returns a rig whose catalog has lost its marks on the first shards of a bundle, which their hosts list as bad.
func afterAGap(t *testing.T, bad int) (*upkeeptest.Rig, []storage.Location) {
	r := upkeeptest.NewRig(t, 30, 30)
	doubted := r.Place(upkeeptest.InOrder)[:bad]
	for _, at := range doubted {
		mux := http.NewServeMux()
		piece.NewDoubts("").Register(mux, r.Stores[at.Node].Probe)
		r.Intercept(t, at.Node, func(w http.ResponseWriter, req *http.Request) bool {
			if !strings.HasSuffix(req.URL.Path, "/doubts") {
				return false
			}
			mux.ServeHTTP(w, req)
			return true
		})
		must.Get(r.Tenure.Stores.ChangeDoubts(r.Ctx, r.Picture().Node(at.Node).Peer(), piece.DoubtChange{Add: []piece.Name{piece.NameAt(at)}}))
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1, Lossy: true}))
	r.Elect()
	for id := range r.Stores {
		r.TakeStock(id)
	}
	return r, doubted
}

func TestFsckLeavesAShardUncheckedThatItsBundleCanDoWithout(t *testing.T) {
	r, doubted := afterAGap(t, 1)
	for range 2 { // No stager takes the read, and the host is asked again.
		if unchecked := must.Get(r.Doubts.Review(r.Ctx, r.Auditor, 0)); len(unchecked) != 1 || !unchecked[doubted[0]] {
			t.Errorf("%v are unchecked", unchecked)
		}
	}
}

func TestFsckWaitsForTheShardsThatDecideALoss(t *testing.T) {
	r, doubted := afterAGap(t, 21)
	defer r.RunStager(t, func(storage.Location) bool { return true })()
	if unchecked := must.Get(r.Doubts.Review(r.Ctx, r.Auditor, 0)); len(unchecked) > 0 || len(r.Missing()) != len(doubted) {
		t.Errorf("%v are unchecked, and %v are missing", unchecked, r.Missing())
	}
}
