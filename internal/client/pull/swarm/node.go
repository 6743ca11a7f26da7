// Package swarm fetches parts from other servers that are pulling them, and serves parts to those servers.
//
// A Node is one server. For each set of parts it runs a session, which announces itself to the hub and carries out what
// its plan decides. A follower's node also keeps the sessions of the revisions that it holds, and is a member of a fleet.
//
// Peers speak HTTP over TLS, and each has a key that is made for its process. A caller accepts only the key that the
// hub named for the peer. It shows the peer a ticket, in which the hub has signed that the caller's key may read these
// parts. No Hub token is ever sent to a peer.
package swarm

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"maps"
	"math/big"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
	"granary/internal/format/peering"
	"granary/internal/must"
)

const (
	// Once no server needs parts, a node waits only Linger/quietDivisor for another server to join.
	quietDivisor = 30
	// A peer that takes an old revision will want the steps since. Those are served until Linger/catchUpDivisor after its last part,
	// but for no more than catchUpFactor times Linger.
	catchUpDivisor, catchUpFactor = 4, 10
)

// Config describes a Node.
type Config struct {
	Hub      *hubcall.Client
	Listener net.Listener // the Node closes it
	Dial     func(ctx context.Context, network, addr string) (net.Conn, error)
	Rack     string
	Site     string        // only servers of the same site are its peers
	Fleet    string        // for a follower, a name that it shares with those that take the same files at the same time
	Linger   time.Duration // the longest that a set is served after Release
	Say      func(message string)
}

// Node is a parts.Fetcher that uses peers. It goes on serving a set after Fetch has returned.
type Node struct {
	cfg         Config
	private     ed25519.PrivateKey
	key         peering.Key
	cert        tls.Certificate
	hub         *hubcall.Client
	port        uint16
	server      *http.Server
	connections connections
	uploads     chan struct{}
	running     sync.WaitGroup

	received  atomic.Int64
	servedOld atomic.Pointer[time.Time] // when it last sent a part of a revision that it has moved on from
	fleet     atomic.Pointer[fleet]     // nil unless it is a member

	mu       sync.Mutex
	sessions map[[32]byte]*session
	begun    chan struct{} // closed and replaced whenever a session begins
}

// New returns a Node that accepts connections. It has no parts to serve until Fetch is called.
func New(cfg Config) *Node {
	public, private, _ := ed25519.GenerateKey(nil) // it cannot fail
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der := must.Get(x509.CreateCertificate(rand.Reader, template, template, public, private))
	n := &Node{cfg: cfg, private: private, key: peering.Key(public), cert: tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private},
		uploads: make(chan struct{}, maxUploads), sessions: map[[32]byte]*session{}, begun: make(chan struct{})}
	n.connections = newConnections(n)
	n.hub, n.port = announcer(cfg.Hub, cfg.Listener.Addr().(*net.TCPAddr))
	n.server = &http.Server{Handler: n.routes(), ReadHeaderTimeout: greetingTime, IdleTimeout: 2 * idleTime, MaxHeaderBytes: 4 << 10,
		ErrorLog: log.New(io.Discard, "", 0)}
	secure := tls.NewListener(cfg.Listener, &tls.Config{Certificates: []tls.Certificate{n.cert}, MinVersion: tls.VersionTLS13,
		NextProtos: offersProtocols, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true})
	n.running.Go(func() { _ = n.server.Serve(secure) }) // if serving fails, the node can still fetch
	return n
}

// Fetch gets the wanted parts from peers, and from the hub where it must.
func (n *Node) Fetch(ctx context.Context, set parts.Set) (parts.Received, error) {
	if set.Len() == 0 {
		return parts.Received{}, nil
	}
	s := n.session(set.ID())
	if s != nil && (s.set != set || s.released.Load() != nil || s.ctx.Err() != nil) {
		s.close()
		s = nil
	}
	if s == nil {
		s = n.begin(set)
	}
	return s.fetch(ctx)
}

// Received is the number of bytes that peers have sent so far.
func (n *Node) Received() int64 { return n.received.Load() }

func (n *Node) session(id [32]byte) *session {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.sessions[id]
}

// awaitSession returns nil if no such session begins within greetingTime.
func (n *Node) awaitSession(ctx context.Context, id [32]byte) *session {
	ctx, cancel := context.WithTimeout(ctx, greetingTime)
	defer cancel()
	for {
		n.mu.Lock()
		s, begun := n.sessions[id], n.begun
		n.mu.Unlock()
		if s != nil {
			return s
		}
		select {
		case <-begun:
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *Node) begin(set parts.Set) *session {
	s := newSession(n, set)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sessions[set.ID()] = s
	close(n.begun)
	n.begun = make(chan struct{})
	go func() {
		defer close(s.ended)
		s.run()
		if patches, ok := set.(parts.Patches); ok {
			patches.EndServing()
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.sessions, set.ID())
	}()
	return s
}

func (n *Node) all() []*session {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Values(n.sessions))
}

// Release says that the pull is over. Its sets are still served while any server needs them, but for at most Linger
// from now. The returned function waits until that has ended, or its context has.
func (n *Node) Release() (wait func(context.Context)) {
	sessions, now := n.all(), time.Now()
	for _, s := range sessions {
		s.released.CompareAndSwap(nil, &now)
	}
	return func(ctx context.Context) {
		for _, s := range sessions {
			select {
			case <-s.ended:
			case <-ctx.Done():
			}
		}
	}
}

// Hold is Release for a follower, which calls it between pulls. These sets are served for as long as each call names them.
// keepsUp says whether the follower is likely to take the next commit. If not, its fleet must not count on it.
func (n *Node) Hold(sets []parts.Set, keepsUp bool) {
	held, now := map[[32]byte]bool{}, time.Now()
	for _, set := range sets {
		held[set.ID()] = true
		if set.Len() > 0 && n.session(set.ID()) == nil {
			n.begin(set).want(nil)
		}
	}
	for _, s := range n.all() {
		if held[s.id] || s.grows.Load() {
			s.released.Store(nil)
		} else {
			s.released.CompareAndSwap(nil, &now)
		}
	}
	if !keepsUp {
		n.leaveFleet()
	} else if n.fleet.Load() == nil {
		n.fleet.Store(joinFleet(n))
	}
}

func (n *Node) leaveFleet() {
	if f := n.fleet.Swap(nil); f != nil {
		f.stop()
	}
}

// Close leaves every swarm and stops serving.
func (n *Node) Close() {
	var leaving sync.WaitGroup
	for _, s := range n.all() {
		leaving.Go(s.close)
	}
	n.leaveFleet()
	leaving.Wait()
	n.connections.close()
	n.server.Close()
	n.running.Wait()
	if n.hub != n.cfg.Hub {
		n.hub.HTTP.CloseIdleConnections()
	}
}

// keyOf returns the key that the other end of a connection has proved to hold.
func keyOf(state *tls.ConnectionState) (key peering.Key, ok bool) {
	if len(state.PeerCertificates) == 0 {
		return key, false
	}
	public, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	copy(key[:], public)
	return key, ok
}
