package upkeep_test

import (
	"net/http"
	"testing"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep"
	"granary/internal/control/upkeep/upkeeptest"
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

func TestADrainingStagerAddsNoCapacity(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 1)
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: "node-1", Draining: true}))
	must.Do(r.Health.Refresh())
	r.Hear(0)
	if st := must.Get(r.Reporter.Describe()); st.Staging.Capacity == 0 || st.Staging.Capacity != 2*st.Nodes[1].Capacity {
		t.Errorf("staging has %d bytes, and each of three stagers %d", st.Staging.Capacity, st.Nodes[1].Capacity)
	}
}
