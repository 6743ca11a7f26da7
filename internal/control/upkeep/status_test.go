package upkeep_test

import (
	"net/http"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
)

func TestStatusOutlivesAHostThatAnswersWithNoise(t *testing.T) {
	r := upkeeptest.NewRig(t, 1, 0)
	noisy := r.Control.Serve(t, "node-4", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "\xff\xfe", http.StatusBadGateway)
	}))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.AddNodes{Nodes: []storage.Node{{Name: noisy.Name, Role: storage.Host, URL: noisy.URL}}}))
	must.Do(r.Health.LookAround(r.Ctx, time.Minute))

	upkeep.ServeStatus(r.Chores, r.Control.Mux)
	st, err := leaderapi.StatusMethod.Call(r.Ctx, r.Cluster.RPC, r.Cluster.Leader(), struct{}{})
	if err != nil || st.Nodes[3].Error == "" {
		t.Fatalf("got %+v, %v", st.Nodes, err)
	}
}

func TestAStagedBundleThatIsGoneAndThatNoFileUsesIsNeitherARiskNorABacklog(t *testing.T) {
	r := upkeeptest.NewRig(t, 0, 0)
	ref := bundle.Ref{Hash: xet.Hash{1}, BodyLen: 100, TableLen: uint32(bundle.TableLen(1))}
	ref.Gen = must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: ref.Hash})).Gen
	upload := storage.RecordUpload{Ref: ref}
	for id := range catalog.NodeID(storage.Copies) {
		upload.Receipts = append(upload.Receipts, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, upload))
	for id := range catalog.NodeID(storage.Copies) {
		must.Get(r.Marker.MarkAbsent(r.Ctx, []storage.Location{{Node: id + 1, Gen: ref.Gen, Attempt: ref.Gen, Index: storage.CopyIndex}}))
		r.Elect() // so that the last census does not stand
		r.Hear(0)
		must.Do(r.Index.CatchUp(r.Ctx))
		must.Get(r.Surveyor.Recount(r.Ctx))
		st, want := must.Get(r.Reporter.Describe()), int64(1)
		if id+1 == storage.Copies {
			want = 0
		}
		if st.Bundles.Exposed != want || st.Bundles.Staged != want || st.Staging.BacklogBytes != 100*want || want == 0 && st.Staging.BacklogAgeSeconds > 0 {
			t.Errorf("with %d copies gone, the bundles are %+v and staging is %+v", id+1, st.Bundles, st.Staging)
		}
	}
}

func TestADrainingStagerAddsNoCapacity(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: "node-1", Draining: true}))
	must.Do(r.Health.Refresh())
	r.Hear(0)
	if st := must.Get(r.Reporter.Describe()); st.Staging.Capacity == 0 || st.Staging.Capacity != 2*st.Nodes[1].Capacity {
		t.Errorf("staging has %d bytes, and each of three stagers %d", st.Staging.Capacity, st.Nodes[1].Capacity)
	}
}
