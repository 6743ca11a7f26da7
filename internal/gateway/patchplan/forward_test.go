package patchplan

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"

	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
)

func TestAFrozenKeeperIsPassedOverWhileTheLeaderStillFindsItUp(t *testing.T) {
	const gen = 7
	control, frozen := remotetest.New(t), atomic.Value{}
	answer := func(ctx context.Context, stager string) error {
		if stager == frozen.Load() {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	for i := range 3 {
		name, mux := fmt.Sprint("stager-", i), http.NewServeMux()
		rpc.Probe.Handle(mux, func(context.Context, struct{}) (rpc.Health, error) { return rpc.Health{}, answer(t.Context(), name) })
		must.Do(control.Client(t, name).Join(t.Context(), storage.Node{Name: name, Role: storage.Stager, URL: control.Serve(t, name, mux).URL}))
	}
	p := New(Config{Cluster: control.Client(t, "gateway-0")})
	must.Do(p.Cluster.Refresh(t.Context()))
	frozen.Store(kept.Successors(p.Cluster.Roster(), gen)[0].Name)

	ctx, cancel := context.WithTimeout(t.Context(), forwardWithin)
	defer cancel()
	if _, err := p.onKeeper(ctx, gen, func(ctx context.Context, stager rpc.Peer) (bundle.Ref, error) {
		return bundle.Ref{}, answer(ctx, stager.Name)
	}); err != nil {
		t.Error(err)
	}
}

func TestTwoDeadStagersArePassedOverWhileTheLeaderStillFindsThemUp(t *testing.T) {
	const gen = 7
	control := remotetest.New(t)
	for i := range 5 {
		name := fmt.Sprint("stager-", i)
		must.Do(control.Client(t, name).Join(t.Context(), storage.Node{Name: name, Role: storage.Stager, URL: control.Serve(t, name, http.NewServeMux()).URL}))
	}
	p := New(Config{Cluster: control.Client(t, "gateway-0")})
	must.Do(p.Cluster.Refresh(t.Context()))
	stagers := kept.Successors(p.Cluster.Roster(), gen)

	if _, err := p.onKeeper(t.Context(), gen, func(_ context.Context, stager rpc.Peer) (bundle.Ref, error) {
		if stager.Name == stagers[0].Name || stager.Name == stagers[1].Name {
			return bundle.Ref{}, syscall.ECONNREFUSED
		}
		return bundle.Ref{}, nil
	}); err != nil {
		t.Error(err)
	}
}
