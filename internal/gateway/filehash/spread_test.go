package filehash

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/rpc"
)

func TestOneLostProbeCostsNoFileWhileOthersAreAnswered(t *testing.T) {
	// The home loses its first probe, and finishes hashing some probes after the caller has given that one up.
	var lost atomic.Bool
	var left atomic.Int64
	mux, hashed := http.NewServeMux(), make(chan struct{})
	rpc.Probe.Handle(mux, func(ctx context.Context, _ struct{}) (rpc.Health, error) {
		if !lost.Swap(true) {
			<-ctx.Done()
			left.Store(3)
		} else if left.Add(-1) == 0 {
			close(hashed)
		}
		return rpc.Health{}, nil
	})
	sumMethod.Handle(mux, func(ctx context.Context, _ sumRequest) (sum catalog.SHA256, _ error) {
		select {
		case <-hashed:
		case <-ctx.Done():
		}
		return sum, ctx.Err()
	})
	control := remotetest.New(t)
	s, home := &Hasher{Config: Config{Cluster: control.Client(t, "gateway-0")}}, control.Serve(t, "gateway-1", mux)
	g, ctx := errgroup.WithContext(t.Context())
	for range 2 {
		g.Go(func() error { _, err := s.sumThere(ctx, home, sumRequest{}); return err })
	}
	if err := g.Wait(); err != nil {
		t.Fatal("a file was given up:", err)
	}
}
