package swarm

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
	"granary/internal/format/peering"
	"granary/internal/gateway/tracker"
	"granary/internal/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	numParts = 40
	partLen  = 10_000
)

type testSet struct {
	has   [numParts]atomic.Bool
	fails error // of Put
	id    byte
}

func content(i int) []byte { return bytes.Repeat([]byte{byte(i)}, partLen) }

func (s *testSet) ID() [32]byte   { return [32]byte{s.id} }
func (*testSet) Files() []string  { return nil }
func (*testSet) Len() int         { return numParts }
func (*testSet) Size(int) int     { return partLen }
func (s *testSet) Has(i int) bool { return s.has[i].Load() }

func (s *testSet) Wanted() (wanted []int) {
	for i := range numParts {
		if !s.Has(i) {
			wanted = append(wanted, i)
		}
	}
	return wanted
}

func (*testSet) Read(i int, w io.Writer) error {
	_, err := w.Write(content(i))
	return err
}

func (s *testSet) Put(i int, wire []byte) error {
	if !bytes.Equal(wire, content(i)) {
		return parts.ErrWrong
	}
	s.has[i].Store(s.fails == nil)
	return s.fails
}

func (s *testSet) FromHub(_ context.Context, i int) (int64, error) {
	s.has[i].Store(true)
	return partLen, nil
}

// testHub is the real table behind a route that admits everyone.
type testHub struct {
	*httptest.Server
	t      *testing.T
	signer ed25519.PrivateKey
	refuse atomic.Bool

	mu    sync.Mutex
	table tracker.Table
}

func newHub(t *testing.T) *testHub {
	h := &testHub{t: t, signer: ed25519.NewKeyFromSeed(make([]byte, 32))}
	h.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var a peering.Announce
		if h.refuse.Load() || json.NewDecoder(r.Body).Decode(&a) != nil {
			http.Error(w, "no", http.StatusForbidden)
			return
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		addr := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), a.Port)
		swarm := peering.SwarmID(a.Set)
		orders := must.Get(h.table.Announce(time.Now(), tracker.Visit{Swarm: swarm, Key: a.Key, Addr: addr, Local: true, Report: a.Report}))
		ticket := peering.Ticket{Swarm: swarm, Holder: a.Key, Issued: time.Now().UnixMilli()}
		_ = json.NewEncoder(w).Encode(peering.Answer{Orders: orders,
			Grant: &peering.Grant{Ticket: ticket.Sign(h.signer), Signer: peering.Key(h.signer.Public().(ed25519.PublicKey))}})
	}))
	t.Cleanup(h.Close)
	return h
}

func (h *testHub) node(linger time.Duration) *Node {
	return h.nodeWith(Config{Dial: new(net.Dialer).DialContext, Linger: linger})
}

func (h *testHub) nodeWith(cfg Config) *Node {
	hub := &hubcall.Client{Endpoint: h.URL, Token: func() string { return "" }, Type: "model", Repo: "a/b", HTTP: h.Client()}
	cfg.Hub, cfg.Say = hub, func(string) {}
	if cfg.Listener == nil {
		cfg.Listener = must.Get(net.Listen("tcp", "127.0.0.1:0"))
	}
	n := New(cfg)
	h.t.Cleanup(n.Close)
	return n
}

func (h *testHub) pull(n *Node, want parts.Received) {
	h.t.Helper()
	if got, err := n.Fetch(h.t.Context(), &testSet{}); err != nil || got != want {
		h.t.Fatalf("received %+v, %v; want %+v", got, err, want)
	}
}

var fromHub, fromPeers = parts.Received{Hub: numParts * partLen}, parts.Received{Peers: numParts * partLen}

// ask requests a path from a node with another's certificate.
func ask(to, from *Node, ticket, path string) (*http.Response, error) {
	req := must.Get(http.NewRequest(http.MethodGet, fmt.Sprintf("https://%s/%x%s", to.cfg.Listener.Addr(), (&testSet{}).ID(), path), nil))
	req.Header.Set(ticketHeader, ticket)
	return (&http.Transport{DisableKeepAlives: true,
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{from.cert}}}).RoundTrip(req)
}

func TestAPeerServesOnlyTheHolderOfATicketForItsSwarm(t *testing.T) {
	h := newHub(t)
	server, caller, now := h.node(0), h.node(0), time.Now().UnixMilli()
	h.pull(server, fromHub)
	good := peering.Ticket{Holder: caller.key, Issued: now}
	for name, ticket := range map[string]string{
		"good":          good.Sign(h.signer),
		"none":          "",
		"cut short":     good.Sign(h.signer)[:100],
		"self-signed":   good.Sign(caller.private),
		"another's":     peering.Ticket{Holder: server.key, Issued: now}.Sign(h.signer),
		"another swarm": peering.Ticket{Swarm: peering.SwarmID{1}, Holder: caller.key, Issued: now}.Sign(h.signer),
		"expired":       peering.Ticket{Holder: caller.key, Issued: now - peering.TicketLife.Milliseconds() - 60_000}.Sign(h.signer),
	} {
		for _, path := range []string{"/parts/3", "/offers"} {
			resp := must.Get(ask(server, caller, ticket, path))
			resp.Body.Close()
			if resp.StatusCode != map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[name == "good"] {
				t.Errorf("%s, %s: %s", name, path, resp.Status)
			}
		}
	}
	for _, path := range []string{"/parts/-1", "/parts/40", "/parts/x"} {
		resp := must.Get(ask(server, caller, good.Sign(h.signer), path))
		resp.Body.Close()
		if resp.StatusCode != http.StatusNotFound {
			t.Errorf("%s: %s", path, resp.Status)
		}
	}
}

func TestOffersEndWithTheTicket(t *testing.T) {
	h := newHub(t)
	server, caller := h.node(0), h.node(0)
	h.pull(server, fromHub)
	ticket := peering.Ticket{Holder: caller.key, Issued: time.Now().Add(2*time.Second - peering.TicketLife).UnixMilli()}
	resp := must.Get(ask(server, caller, ticket.Sign(h.signer), "/offers"))
	defer resp.Body.Close()
	if batch, err := readBatch(bytes.NewReader(must.Get(io.ReadAll(resp.Body))), numParts, numParts); len(batch) != numParts {
		t.Errorf("got %v, %v", batch, err)
	}
}

func TestNoRequestGoesToAnAddressThatHasAnotherKey(t *testing.T) {
	h := newHub(t)
	other := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it got a request") }))
	other.TLS = &tls.Config{Certificates: []tls.Certificate{h.node(0).cert}}
	other.StartTLS()
	defer other.Close()
	must.Get(h.table.Announce(time.Now(), tracker.Visit{Key: peering.Key{9}, Addr: netip.MustParseAddrPort(other.Listener.Addr().String())}))
	h.pull(h.node(0), fromHub)
}

func TestTheHubServesAServerThatTheTrackerRefuses(t *testing.T) {
	// This clock stands still while sockets are open, so no peer is late however busy the machine is.
	synctest.Test(t, func(t *testing.T) {
		h := newHub(t)
		h.pull(h.node(0), fromHub)
		h.pull(h.node(0), fromPeers)
		h.refuse.Store(true)
		h.pull(h.node(0), fromHub)
	})
}

func TestAFullDiskEndsTheFetch(t *testing.T) {
	h, full := newHub(t), errors.New("full")
	h.pull(h.node(0), fromHub)
	if _, err := h.node(0).Fetch(t.Context(), &testSet{fails: full}); !errors.Is(err, full) {
		t.Errorf("got %v", err)
	}
}

func TestASetCanBeFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // On this clock no peer is late, so no part is asked for twice.
		h := newHub(t)
		h.pull(h.node(0), fromHub)
		n, set := h.node(0), &testSet{}
		must.Get(n.Fetch(t.Context(), set))
		set.has[5].Store(false)
		if got, err := n.Fetch(t.Context(), set); err != nil || got.Hub+got.Peers != partLen || !set.Has(5) {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestLingeringEndsWithTheNeedOrTheLimit(t *testing.T) {
	const limit = 3 * time.Second
	for _, needed := range []bool{false, true} {
		h := newHub(t)
		if needed {
			must.Get(h.table.Announce(time.Now(), tracker.Visit{Key: peering.Key{9}}))
		}
		n := h.node(limit)
		h.pull(n, fromHub)
		start := time.Now()
		n.Release()(t.Context())
		if (time.Since(start) >= limit) != needed {
			t.Errorf("needed %v: it stayed for %v", needed, time.Since(start))
		}
	}
}

func TestOffersAreBounded(t *testing.T) {
	for _, wire := range []string{"\x01\x28", "\x29" + strings.Repeat("\x00", 41), "\xff\xff\xff\xff\xff\xff\xff\xff\x7f", "\x02\x01"} {
		if batch, err := readBatch(strings.NewReader(wire), numParts, numParts); !errors.Is(err, errMalformed) {
			t.Errorf("%q gave %v, %v", wire, batch, err)
		}
	}
}

func TestARedirectedAnnouncementTakesNoTokenElsewhere(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if token := r.Header.Get("Authorization"); token != "" {
			t.Errorf("another server was sent %q", token)
		}
	}))
	defer other.Close()
	moved := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer moved.Close()
	hub := &hubcall.Client{Endpoint: moved.URL, Token: func() string { return "secret" }, HTTP: must.Get(hubapi.NewHTTP(""))}
	bound, _ := announcer(hub, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must.Do(bound.Call(t.Context(), time.Second, "/announce", []byte("{}"), nil))
}
