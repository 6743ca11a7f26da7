package remote_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/rpc"
)

// The leader answers each query with its own argument. It holds those that come alone until all the others have their answers.
func TestABurstOfQueriesSharesCalls(t *testing.T) {
	const queries, mostAlone, slow, large = 8 * remote.MaxBatch, 4, 1 << 20, 1 << 21
	var calls atomic.Int64
	var held, batched sync.WaitGroup
	release, mux := make(chan struct{}), http.NewServeMux()
	since := func(req catalog.Request) uint64 { return req.Decoded().(catalog.ListChanges).Since }
	echo := func(req catalog.Request) catalog.Reply {
		return catalog.Reply{Version: catalog.Latest, Value: catalog.Marshal([]catalog.RepoChange{{Command: since(req)}})}
	}
	remote.QueryMethod.Handle(mux, func(_ context.Context, req catalog.Request) (catalog.Reply, error) {
		if since(req) == slow {
			held.Done()
			<-release
		}
		return echo(req), nil
	})
	remote.BatchMethod.Handle(mux, func(_ context.Context, all []catalog.Request) (replies []catalog.Reply, _ error) {
		calls.Add(1)
		for _, req := range all {
			replies = append(replies, echo(req))
			if since(req) == large {
				replies[len(replies)-1] = catalog.Reply{Err: &catalog.Error{Code: catalog.OverAllowance}}
			}
		}
		return replies, nil
	})
	control := remotetest.New(t)
	mux.Handle("/", control.Mux)
	c := remotetest.Dial(t, rpc.NewClient(control.Secret, "gateway-0"), control.Serve(t, "control-0", mux))
	if _, err := c.Versions(t.Context()); err != nil {
		t.Fatal(err)
	}
	ask := func(n uint64) {
		if got, err := remote.Read(t.Context(), c, catalog.ListChanges{Since: n}); err != nil || got[0].Command != n {
			t.Errorf("query %d got %v, %v", n, got, err)
		}
	}
	var alone sync.WaitGroup
	held.Add(mostAlone)
	for range mostAlone {
		alone.Go(func() { ask(slow) })
	}
	held.Wait()
	for i := range uint64(queries) {
		batched.Go(func() { ask(1 + i) })
	}
	batched.Go(func() { ask(large) })
	batched.Wait()
	close(release)
	alone.Wait()
	if n := calls.Load(); n == 0 || n > queries/4 {
		t.Errorf("%d queries took %d calls", queries, n)
	}
}
