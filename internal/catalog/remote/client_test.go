package remote_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/must"
	"granary/internal/rpc"
)

// through returns a client whose requests pass through h on their way to the catalog.
func through(t *testing.T, control *remotetest.Control, h http.HandlerFunc) *remote.Client {
	return remotetest.Dial(t, rpc.NewClient(control.Secret, "gateway-0"), control.Serve(t, "control-0", h))
}

func newEpoch(t *testing.T, c *remote.Client) {
	must.Get(remote.Do(t.Context(), c, storage.ForgetBundles{Epoch: 1 << 60}))
}

func TestCommandRunsOnceWhenRepliesAreLost(t *testing.T) {
	control := remotetest.New(t)
	var sent atomic.Int32
	c := through(t, control, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == string(remote.ProposeMethod) && sent.Add(1) <= 3 {
			control.Mux.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		control.Mux.ServeHTTP(w, r)
	})
	newEpoch(t, c)
	if epoch := must.Get(remote.Read(t.Context(), c, storage.GetUserEpoch{})); epoch != 1 || sent.Load() != 4 {
		t.Fatalf("after %d sends the command ran %d times", sent.Load(), epoch)
	}
}

func TestFreshNeverSharesAnEarlierConfirmation(t *testing.T) {
	control := remotetest.New(t)
	answered, release := make(chan struct{}), make(chan struct{})
	var hold atomic.Bool
	reader := through(t, control, func(w http.ResponseWriter, r *http.Request) {
		reply := httptest.NewRecorder()
		control.Mux.ServeHTTP(reply, r)
		if r.URL.Path == string(remote.QueryMethod) && hold.CompareAndSwap(true, false) {
			close(answered)
			<-release
		}
		_, _ = w.Write(reply.Body.Bytes())
	})
	must.Get(remote.Fresh(t.Context(), reader, storage.GetUserEpoch{}))

	var wg sync.WaitGroup
	hold.Store(true)
	wg.Go(func() { must.Get(remote.Fresh(t.Context(), reader, storage.GetUserEpoch{})) })
	<-answered
	newEpoch(t, control.Client(t, "gateway-1"))
	time.AfterFunc(50*time.Millisecond, func() { close(release) })
	if epoch := must.Get(remote.Fresh(t.Context(), reader, storage.GetUserEpoch{})); epoch != 1 {
		t.Errorf("a read that began after the change saw epoch %d", epoch)
	}
	wg.Wait()
}

func TestFreshSeesEveryEarlierWriteInACrowd(t *testing.T) {
	control := remotetest.New(t)
	writer, reader := control.Client(t, "gateway-0"), control.Client(t, "gateway-1")
	var written atomic.Uint64
	var wg sync.WaitGroup
	for range 50 {
		wg.Go(func() {
			for floor := uint64(0); floor < 100; {
				floor = written.Load()
				if got := must.Get(remote.Fresh(t.Context(), reader, storage.GetUserEpoch{})); got < floor {
					t.Errorf("read epoch %d after %d was acknowledged", got, floor)
				}
			}
		})
	}
	for range 100 {
		newEpoch(t, writer)
		written.Add(1)
	}
	wg.Wait()
}

func TestCachedQueryRunsOncePerChange(t *testing.T) {
	control := remotetest.New(t)
	var queries atomic.Int32
	c := through(t, control, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == string(remote.QueryMethod) {
			queries.Add(1)
		}
		control.Mux.ServeHTTP(w, r)
	})
	ctx := must.Get(c.Confirm(t.Context()))
	var wg sync.WaitGroup
	for range 500 {
		wg.Go(func() { must.Get(remote.Fresh(ctx, c, storage.ListNodes{})) })
	}
	wg.Wait()
	if n := queries.Load(); n != 2 {
		t.Fatalf("the leader got %d queries, want one confirmation and one read", n)
	}
}

func TestCallLeavesASilentLeader(t *testing.T) {
	control := remotetest.New(t)
	var paused atomic.Bool
	old := control.Serve(t, "control-0", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if paused.Load() {
			<-t.Context().Done()
			return
		}
		control.Mux.ServeHTTP(w, r)
	}))
	next := control.Serve(t, "control-1", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !paused.Load() {
			rpc.WriteError(w, remote.ErrNotLeader)
			return
		}
		control.Mux.ServeHTTP(w, r)
	}))
	c := remotetest.Dial(t, rpc.NewClient(control.Secret, "gateway-0"), old, next)
	newEpoch(t, c)
	paused.Store(true)
	must.Get(remote.CallLong(t.Context(), c, remote.QueryMethod, catalog.NewRequest(storage.GetUserEpoch{})))
	if c.Leader() != next {
		t.Fatalf("the leader is %v", c.Leader())
	}
}

func TestCutOffClientAnswersNothingFromItsCache(t *testing.T) {
	control := remotetest.New(t)
	var cut atomic.Bool
	c := through(t, control, func(w http.ResponseWriter, r *http.Request) {
		if cut.Load() {
			panic(http.ErrAbortHandler)
		}
		control.Mux.ServeHTTP(w, r)
	})
	must.Get(remote.Fresh(t.Context(), c, storage.GetUserEpoch{}))
	cut.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := remote.Fresh(ctx, c, storage.GetUserEpoch{}); !errors.Is(err, remote.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestRosterStaysWholeWhenHostsAreLeftOut(t *testing.T) {
	c := remotetest.New(t).Client(t, "gateway-0")
	go func() { _ = c.Run(t.Context()) }() // it ends with the test
	for i, n := range []storage.Node{{Name: "host-0", Role: storage.Host}, {Name: "stager-0", Role: storage.Stager}, {Name: "host-1", Role: storage.Host}} {
		n.URL = "http://" + n.Name
		id := must.Get(remote.Do(t.Context(), c, storage.AddNodes{Nodes: []storage.Node{n}}))[0].ID
		for _, ok := c.Roster().Member(id); !ok; _, ok = c.Roster().Member(id) {
			time.Sleep(10 * time.Millisecond)
		}
		if r := c.Roster(); len(r.Members) != i+1 || len(r.For(remote.Heartbeat{HostsSum: r.HostsSum}).Members) != min(i, 1) {
			t.Fatalf("after adding %s the roster is %+v", n.Name, r.Members)
		}
	}
}

func TestNewLeaderIsFoundThroughAFollower(t *testing.T) {
	control := remotetest.New(t)
	leader, mux := control.Serve(t, "control-5", control.Mux), http.NewServeMux()
	remote.ClaimMethod.Handle(mux, func(context.Context, remote.ClaimRequest) (remote.Claim, error) {
		return remote.Claim{Controls: []rpc.Peer{leader}}, nil
	})
	c := through(t, control, mux.ServeHTTP)
	newEpoch(t, c)
	if c.Leader() != leader {
		t.Fatalf("the leader is %v", c.Leader())
	}
}
