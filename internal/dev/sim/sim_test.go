package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/bits"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/dev/sim/flip"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// timeEcho serves one request in fake time, and returns how long it took.
func timeEcho(n *Node, size int) time.Duration {
	start := time.Now()
	n.Wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Write(must.Get(io.ReadAll(r.Body))) })).
		ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/echo", bytes.NewReader(make([]byte, size))))
	return time.Since(start)
}

func TestLatencyAndBandwidthInFakeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expect := func(what string, got, want time.Duration) {
			if (got - want).Abs() > want/20 {
				t.Errorf("%s took %v, want %v", what, got, want)
			}
		}
		n := New("host-0", Faults{Latency: time.Second, Bandwidth: 1e6}, nil)
		expect("one request", timeEcho(n, 2e6), 5*time.Second)
		var wg sync.WaitGroup
		for range 3 {
			wg.Go(func() { expect("one of three", timeEcho(n, 1e6), 7*time.Second) })
		}
		wg.Wait()
		n.Set(Change{Latency: new(time.Hour)})
		time.AfterFunc(10*time.Second, n.Reset)
		expect("a request that was reset in flight", timeEcho(n, 1e6), 12*time.Second)
	})
}

type fixture struct {
	*Node
	store  *piece.Store
	client piece.Client
	peer   rpc.Peer
}

var content = bytes.Repeat([]byte("granary"), 400_000)

func newFixture(t *testing.T) fixture {
	f, mux := fixture{Node: New("host-0", Faults{}, nil), store: must.Get(piece.Open(t.TempDir(), 0))}, http.NewServeMux()
	f.store.Register(mux)
	server := httptest.NewServer(f.Wrap(mux))
	t.Cleanup(server.Close)
	f.client, f.peer = piece.Client{RPC: rpc.NewClient(rpc.NewSecret(), "caller")}, rpc.Peer{Name: "host-0", URL: server.URL}
	must.Do(f.put(t.Context(), 1))
	return f
}

func (f fixture) put(ctx context.Context, gen uint64) error {
	_, err := f.client.Put(ctx, f.peer, piece.Put{Name: piece.Name{Gen: gen}, Len: int64(len(content))},
		func(w io.Writer) error { _, err := w.Write(content); return err }, nil)
	return err
}

func (f fixture) get(ctx context.Context) ([]byte, error) {
	body, err := f.client.Get(ctx, f.peer, piece.Name{Gen: 1}, 0, int64(len(content)))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (f fixture) holds(gen uint64) bool {
	return len(must.Get(f.store.List(piece.Range{FromGen: gen, ToGen: gen + 1})).Pieces) == 1
}

// hangs starts call and sees that it does not return. The result waits for its end.
func hangs(t *testing.T, call func() error) func() error {
	t.Helper()
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		t.Fatalf("the call returned %v", err)
	case <-time.After(200 * time.Millisecond):
	}
	return func() error { return <-done }
}

func TestCountsCorruptionAndErrors(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	must.Get(Set.Call(ctx, f.client.RPC, f.peer, Change{Corrupt: new(1.0)}))
	if got := must.Get(f.get(ctx)); len(got) != len(content) || bytes.Equal(got, content) {
		t.Fatal("nothing was flipped")
	}
	size := int64(len(content))
	if got := must.Get(GetStats.Call(ctx, f.client.RPC, f.peer, struct{}{})); got != (Stats{"host-0", 1, size, 1, size, 0}) {
		t.Fatalf("got %+v", got)
	}
	must.Get(Set.Call(ctx, f.client.RPC, f.peer, Change{Error: new(1.0)}))
	if _, err := f.get(ctx); err == nil || f.put(ctx, 2) == nil || f.holds(2) {
		t.Fatal("a request succeeded")
	}
	must.Get(Reset.Call(ctx, f.client.RPC, f.peer, struct{}{}))
	if !bytes.Equal(must.Get(f.get(ctx)), content) {
		t.Fatal("wrong bytes after a reset")
	}
	if _, err := Set.Call(ctx, f.client.RPC, f.peer, Change{Stall: new(1.5)}); rpc.Status(err) != http.StatusBadRequest {
		t.Fatalf("got %v", err)
	}
}

func TestDroppedWritesGetAReceipt(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.Set(Change{DropWrites: new(1.0)})
	if err := f.put(ctx, 2); err != nil || f.holds(2) || !f.holds(1) {
		t.Fatalf("got %v; holds the new piece: %v; the old one: %v", err, f.holds(2), f.holds(1))
	}
	f.Reset()
	if err := f.put(ctx, 3); err != nil || !f.holds(3) {
		t.Fatalf("a write after a reset was not kept: %v", err)
	}
}

func TestMemoryFlipsOnlyWhileSet(t *testing.T) {
	flipped := func() int {
		b, fate := make([]byte, 1), flip.Draw(flip.Coded)
		fate.At(flip.Sealed, b)
		fate.At(flip.Coded, b)
		fate.At(flip.Coded, b)
		return bits.OnesCount8(b[0])
	}
	n := New("stager-0", Faults{}, nil)
	before := flipped()
	n.Set(Change{FlipMemory: new(1.0)})
	during := flipped()
	n.Reset()
	if after := flipped(); before != 0 || during != 1 || after != 0 {
		t.Fatalf("flipped %d bits before, %d during and %d after", before, during, after)
	}
}

func TestChangesReachStalledRequests(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.Set(Change{Stall: new(1.0)})
	put, get := hangs(t, func() error { return f.put(ctx, 2) }), hangs(t, func() error { _, err := f.get(ctx); return err })
	f.Reset()
	must.Do(errors.Join(put(), get()))

	f.Set(Change{Stall: new(1.0)})
	put = hangs(t, func() error { return f.put(ctx, 3) })
	f.Set(Change{Error: new(1.0)})
	if put() == nil {
		t.Fatal("the request did not fail")
	}
}

func TestOneWayCuts(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.AddCut(Cut{Requests: []string{"another"}, Replies: []string{"another"}})
	must.Get(f.get(ctx))

	f.AddCut(Cut{Requests: []string{"caller"}})
	put := hangs(t, func() error { return f.put(ctx, 2) })
	if f.holds(2) {
		t.Fatal("a lost request was served")
	}
	f.Heal()
	must.Do(put())

	f.AddCut(Cut{Replies: []string{"caller"}})
	put = hangs(t, func() error { return f.put(ctx, 3) })
	for deadline := time.Now().Add(hangLimit / 2); !f.holds(3); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a request whose reply is lost was not served")
		}
	}
	f.Heal()
	must.Do(put())

	u := must.Get(f.client.Create(ctx, f.peer, piece.Put{Name: piece.Name{Gen: 4}, Len: 1}, nil))
	f.AddCut(Cut{Requests: []string{"caller"}})
	must.Get(u.Write([]byte{1}))
	commit := hangs(t, func() error { _, err := u.Commit(); return err })
	f.Heal()
	must.Do(commit())
}
