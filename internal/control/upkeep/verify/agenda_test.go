package verify_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
	"granary/internal/piece"
)

func TestElectionsNeitherPutOffNorHastenAListing(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	shard := r.Place(upkeeptest.InOrder)[0]
	r.TakeStock(shard.Node)
	must.Do(r.Marker.StoreAgendas())
	must.Do(r.Stores[shard.Node].Delete(piece.NameAt(shard)))

	r.Elect()
	must.Do(r.Inventory.ListHosts(time.Hour))
	if r.Inventory.Listed(shard.Node) {
		t.Fatal("the host was listed before it was due")
	}
	const period = time.Second
	time.Sleep(period)
	r.Elect()
	must.Do(r.Inventory.ListHosts(period))
	if missing := r.Missing(); !slices.Equal(missing, []storage.Location{shard}) {
		t.Errorf("%v are missing", missing)
	}
}

func TestAListingThatFailsIsRepeatedWithinThePeriod(t *testing.T) {
	r := upkeeptest.NewRig(t, 1, 1)
	var failing atomic.Bool
	r.Intercept(t, 4, func(w http.ResponseWriter, _ *http.Request) bool {
		if failing.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		}
		return failing.Load()
	})
	r.TakeStock(4)
	r.Elect()
	const period = 4 * time.Second
	failing.Store(true)
	must.Do(r.Inventory.ListHosts(period))
	if r.Inventory.Listed(4) {
		t.Fatal("the listing did not fail")
	}
	failing.Store(false)
	time.Sleep(period / 8)
	must.Do(r.Inventory.ListHosts(period))
	if !r.Inventory.Listed(4) {
		t.Error("the host was not asked again")
	}
}

// One leader sees the write, the next makes the spot check, and a third searches the host.
func TestNewLeadersFollowUpWhatTheLastLeft(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	var shards []storage.Location
	for range 5 {
		shards = append(shards, r.Place(upkeeptest.InOrder)...)
	}
	must.Do(r.Marker.RecordFindings(r.Ctx, leaderapi.Result{Written: shards[:1]}, nil))
	for _, step := range []struct {
		do    func() error
		finds int
	}{
		{func() error { return r.Auditor.SpotCheck(time.Now().Add(time.Hour)) }, 1},
		{func() error { return r.Auditor.FollowUp() }, len(shards)},
		{func() error { return r.Auditor.FollowUp() }, len(shards)}, // that leader's first find asked for another search
	} {
		must.Do(r.Marker.StoreAgendas())
		r.Elect()
		read := r.RunStager(t, func(at storage.Location) bool { return slices.Contains(shards, at) })
		must.Do(step.do())
		for deadline := time.Now().Add(30 * time.Second); len(r.Missing()) < step.finds && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
		r.Tenure.Wait()
		read()
		if missing := r.Missing(); !slices.Equal(missing, shards[:step.finds]) {
			t.Fatalf("%v are missing, want %d", missing, step.finds)
		}
	}
	must.Do(r.Marker.StoreAgendas())
	r.Control.View(func(v *catalog.View) {
		if left := storage.Agendas(v); len(left) > 0 {
			t.Errorf("%+v are still due", left)
		}
	})
}

func TestABundleComesDueAcrossElections(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	r.Place(upkeeptest.InOrder)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.NoteAudit{Position: storage.AuditPosition{Round: 1, Next: 1}}))
	r.Config.AuditEvery = time.Second
	time.Sleep(r.Config.AuditEvery)
	r.Elect()
	r.Tenure.Activity.Note(time.Time{})
	read := r.RunStager(t, func(storage.Location) bool { return false })
	must.Do(r.Auditor.AuditNext())
	if reads := read(); len(reads) != storage.Shards {
		t.Errorf("%d shards were read", len(reads))
	}
}
