package patchplan

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/rpc"
)

func TestHundredsOfBundlesShareTheProbesThatShowAStagersProgress(t *testing.T) {
	const bundles, stillFor = 400, 3
	control, mux, probes := remotetest.New(t), http.NewServeMux(), atomic.Int64{}
	p, progressed := New(Config{Cluster: control.Client(t, "gateway-0")}), make(chan struct{})
	rpc.Probe.Handle(mux, func(context.Context, struct{}) (rpc.Health, error) {
		n := probes.Add(1)
		if seen := !p.stagers.signsOf("stager-0").progressed.IsZero(); seen != (n > stillFor+1) {
			t.Errorf("before probe %d, progress has been seen: %v", n, seen)
		}
		if n == stillFor+2 {
			close(progressed)
		}
		return rpc.Health{Rebuilt: max(n, stillFor)}, nil
	})
	must.Do(control.Client(t, "stager-0").Join(t.Context(), storage.Node{Name: "stager-0", Role: storage.Stager, URL: control.Serve(t, "stager-0", mux).URL}))
	must.Do(p.Cluster.Refresh(t.Context()))
	var calls sync.WaitGroup
	began := time.Now()
	for range bundles {
		calls.Go(func() {
			must.Get(p.callWhileUp(t.Context(), p.Cluster.Roster().WithRole(storage.Stager)[0], true, func(context.Context, rpc.Peer) (bundle.Ref, error) {
				<-progressed
				return bundle.Ref{}, nil
			}))
		})
	}
	calls.Wait()
	if n := probes.Load(); n > int64(time.Since(began)/probeEvery) {
		t.Errorf("%d probes in %v", n, time.Since(began))
	}
}
