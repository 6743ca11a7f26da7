package verify_test

import (
	"context"
	"errors"
	"io"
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

func listHosts(r *upkeeptest.Rig, period time.Duration) {
	must.Do(r.Inventory.StartListings(period))
	r.Tenure.Wait()
}

func TestElectionsNeitherPutOffNorHastenAListing(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	shard := r.Place(upkeeptest.InOrder)[0]
	r.TakeStock(shard.Node)
	must.Do(r.Marker.StoreAgendas())
	must.Do(r.Stores[shard.Node].Delete(piece.NameAt(shard)))

	r.Elect()
	listHosts(r, time.Hour)
	if r.Inventory.Listed(shard.Node) {
		t.Fatal("the host was listed before it was due")
	}
	const period = time.Second
	time.Sleep(period)
	r.Elect()
	listHosts(r, period)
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
	listHosts(r, period)
	if r.Inventory.Listed(4) {
		t.Fatal("the listing did not fail")
	}
	failing.Store(false)
	time.Sleep(period / 8)
	listHosts(r, period)
	if !r.Inventory.Listed(4) {
		t.Error("the host was not asked again")
	}
}

func TestOneSlowHostHoldsUpNoOthersListing(t *testing.T) {
	r := upkeeptest.NewRig(t, 3, 3)
	var slow atomic.Bool
	var asked atomic.Int64
	r.Intercept(t, 4, func(_ http.ResponseWriter, req *http.Request) bool {
		if slow.Load() {
			asked.Add(1)
			_, _ = io.Copy(io.Discard, req.Body)
			<-req.Context().Done()
		}
		return slow.Load()
	})
	r.TakeStock(4, 5, 6)
	slow.Store(true)

	r.Inventory.SetLeastGrace(time.Second)
	failed := must.Get(r.Inventory.Take(r.Ctx, storage.Host, r.Picture().Reachable(storage.Host))).Failed
	if len(failed) != 1 || !errors.Is(failed[4], context.Canceled) {
		t.Errorf("these failed: %v", failed)
	}

	asked.Store(0)
	t.Cleanup(r.Tenure.Wait)
	for listings := map[int64]bool{}; len(listings) < 4 || asked.Load() == 0; time.Sleep(10 * time.Millisecond) {
		must.Do(r.Inventory.StartListings(time.Millisecond))
		must.Do(r.Marker.StoreAgendas())
		r.Control.View(func(v *catalog.View) { listings[storage.Agendas(v)[5].Listed] = true })
		if asked.Load() > 2 { // one call may be left over from Take
			t.Fatal("the slow host was asked again before another had been listed three times")
		}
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
