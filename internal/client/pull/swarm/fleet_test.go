package swarm

import (
	"context"
	"crypto/sha256"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/client/pull/parts"
	"granary/internal/format/peering"
	"granary/internal/gateway/tracker"
	"granary/internal/must"
)

// firstFromHub is a set that says when the hub is first asked for a part.
type firstFromHub struct {
	testSet
	asked func()
}

func (s *firstFromHub) FromHub(ctx context.Context, i int) (int64, error) {
	s.asked()
	return s.testSet.FromHub(ctx, i)
}

func (h *testHub) follower() *Node {
	n := h.nodeWith(Config{Dial: new(net.Dialer).DialContext, Fleet: "main"})
	n.Hold(nil, true)
	for n.fleet.Load().orders.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	return n
}

func TestAFollowerAsksForItsFirstPartBeforeTheTrackerAnswers(t *testing.T) {
	h := newHub(t)
	n := h.follower()
	h.mu.Lock()
	set := &firstFromHub{}
	set.asked = sync.OnceFunc(func() {
		defer h.mu.Unlock()
		select {
		case <-n.session(set.ID()).answered:
			t.Error("it has waited for its announce to fail")
		default:
		}
	})
	must.Get(n.Fetch(t.Context(), set))
}

func TestAFleetsTicketOpensNoPart(t *testing.T) {
	h := newHub(t)
	server := h.follower()
	h.pull(server, fromHub)
	caller := h.follower()
	own := caller.fleet.Load().grant.Load()
	resp := must.Get(ask(server, caller, own.Ticket, "/parts/0"))
	resp.Body.Close()
	if resp.StatusCode != http.StatusForbidden || own.own.Swarm != sha256.Sum256([]byte("fleet main")) {
		t.Errorf("got %s", resp.Status)
	}
}

// In the tests below the clock stands still while sockets are open, so no peer is late however busy the machine is.

func TestServersOfDifferentSitesAreNoPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHub(t)
		for _, want := range []parts.Received{fromHub, fromPeers} {
			for _, site := range []string{"", "east", "west"} {
				h.pull(h.nodeWith(Config{Dial: new(net.Dialer).DialContext, Site: site}), want)
			}
		}
	})
}

func TestConnectionsOutlastASet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHub(t)
		var dials atomic.Int64
		source, taker := h.node(0), h.nodeWith(Config{Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
			dials.Add(1)
			return new(net.Dialer).DialContext(ctx, network, addr)
		}})
		must.Do(taker.connections.greet(t.Context(), peering.Source{Key: source.key, Addr: source.cfg.Listener.Addr().(*net.TCPAddr).AddrPort()}))
		for id := range byte(5) {
			must.Get(source.Fetch(t.Context(), &testSet{id: id}))
			lacksOne := &testSet{id: id}
			for i := 1; i < numParts; i++ {
				lacksOne.has[i].Store(true)
			}
			if got := must.Get(taker.Fetch(t.Context(), lacksOne)); got.Peers != partLen || dials.Load() != 2 {
				t.Fatalf("set %d brought %+v, after %d dials", id, got, dials.Load())
			}
		}
	})
}

func TestOnlyAFleetOfAHundredInASiteIsLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHub(t)
		for site, others := range map[string]byte{"small": 98, "large": 99, "": 99} {
			for i := range others {
				h.mu.Lock()
				must.Get(h.table.Announce(time.Now(), tracker.Visit{Swarm: peering.InSite(sha256.Sum256([]byte("fleet main")), site), Key: peering.Key{i}}))
				h.mu.Unlock()
			}
			n := h.nodeWith(Config{Fleet: "main", Site: site})
			n.Hold(nil, true)
			for n.fleet.Load().orders.Load() == nil {
				runtime.Gosched()
			}
			if n.IsInLargeSite() != (site == "large") {
				t.Errorf("site %q is misjudged", site)
			}
		}
	})
}

// unreadable is a set whose files can be replaced.
type unreadable struct {
	testSet
	isGone atomic.Bool
}

func (s *unreadable) Read(i int, w io.Writer) error {
	if s.isGone.Load() {
		return os.ErrNotExist
	}
	return s.testSet.Read(i, w)
}

func TestAFollowerServesAnOldSetWhileItIsTakenAndCanBeRead(t *testing.T) {
	h, set := newHub(t), &unreadable{}
	server, caller := h.nodeWith(Config{Dial: new(net.Dialer).DialContext, Fleet: "main", Linger: time.Hour}), h.node(0)
	must.Get(server.Fetch(t.Context(), set))
	step := &stepSet{testSet{id: 1}}
	must.Get(server.Fetch(t.Context(), step))
	server.Hold(nil, false)
	stepEnds := func(after time.Duration) bool {
		s, ends := server.session(step.ID()), make(chan bool)
		go s.post(func(now time.Time) { ends <- s.lingered(now.Add(after)) })
		return <-ends
	}
	for !stepEnds(5 * time.Minute) { // until the tracker has said that nobody needs it
		time.Sleep(time.Millisecond)
	}
	s, ticket := server.session(set.ID()), peering.Ticket{Holder: caller.key, Issued: time.Now().UnixMilli()}.Sign(h.signer)
	released := *s.released.Load()
	must.Get(ask(server, caller, ticket, "/parts/0")).Body.Close()
	for server.servedOld.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	if !s.released.Load().After(released) || stepEnds(5*time.Minute) || !stepEnds(20*time.Minute) {
		t.Error("the old set, and the step after it, must stay for that peer, but not for ever")
	}
	set.isGone.Store(true)
	must.Get(ask(server, caller, ticket, "/parts/0")).Body.Close()
	if s.ctx.Err() == nil {
		t.Error("it stays in a swarm that it cannot serve")
	}
}

// freezable is a listener whose connections can stop answering, as those of a frozen process do.
type freezable struct {
	net.Listener
	frozen *sync.RWMutex
}

type freezableConn struct {
	net.Conn
	frozen *sync.RWMutex
}

func (l freezable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return freezableConn{conn, l.frozen}, err
}

func (c freezableConn) Write(b []byte) (int, error) {
	c.frozen.RLock()
	defer c.frozen.RUnlock()
	return c.Conn.Write(b)
}

type stepSet struct{ testSet }

func (*stepSet) EndServing()    {}
func (*stepSet) IsBehind() bool { return false }

func TestAFollowerCoversForAFrozenOneWithoutTheTracker(t *testing.T) {
	h, frozen := newHub(t), new(sync.RWMutex)
	ward := h.nodeWith(Config{Dial: new(net.Dialer).DialContext, Fleet: "main", Listener: freezable{must.Get(net.Listen("tcp", "127.0.0.1:0")), frozen}})
	ward.Hold(nil, true)
	for ward.fleet.Load().orders.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	deputy := h.follower()
	if orders := deputy.fleet.Load().orders.Load(); orders.Hub == peering.AllStripes || len(orders.Wards) != 1 {
		t.Fatalf("its orders are %+v", orders)
	}
	frozen.Lock()
	defer frozen.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), announceTime/2)
	defer cancel()
	if got, err := deputy.Fetch(ctx, &stepSet{}); err != nil || got != fromHub {
		t.Errorf("it received %+v: %v", got, err)
	}
}
