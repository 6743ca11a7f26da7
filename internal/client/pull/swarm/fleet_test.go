package swarm

import (
	"context"
	"crypto/sha256"
	"net"
	"net/http"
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
