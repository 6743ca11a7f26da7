package swarm

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/client/pull/swarm/plan"
	"granary/internal/format/peering"
	"granary/internal/must"
)

const (
	// dialTime bounds the time to connect, which is how long a firewall that drops packets delays a pull. It is long
	// enough for one lost packet to be sent again.
	dialTime = 2 * time.Second
	idleTime = 2 * time.Minute
	// helloPath answers anybody, and says nothing.
	helloPath = "/hello"
)

// connections are those of a node to its sources. All its sessions share them.
//
// Offers come by HTTP/2, so that a list can be left unfinished without closing its connection. Parts come by HTTP/1.1,
// which costs less for each byte, and then never hold an offer up.
type connections struct {
	forOffers, forParts *http.Transport
	roundTrips          *lru.Cache[peering.Key, time.Duration] // the least time that it has taken to connect to each source
}

var offersProtocols = []string{"h2", "http/1.1"}

func newConnections(n *Node) connections {
	transport := func(protocols []string) *http.Transport {
		return &http.Transport{
			DialTLSContext:    func(ctx context.Context, _, host string) (net.Conn, error) { return n.dial(ctx, host, protocols) },
			ForceAttemptHTTP2: protocols != nil, HTTP2: &http.HTTP2Config{SendPingTimeout: idleTime / 2},
			IdleConnTimeout: idleTime, MaxIdleConnsPerHost: plan.MostAtOnce, MaxResponseHeaderBytes: 4 << 10, DisableCompression: true,
		}
	}
	return connections{transport(offersProtocols), transport(nil), must.Get(lru.New[peering.Key, time.Duration](8 * peering.MaxListed))}
}

// roundTripTo returns 0 for a source that has not been called yet.
func (c connections) roundTripTo(key peering.Key) time.Duration {
	least, _ := c.roundTrips.Get(key)
	return least
}

// urlOf puts both a source's key and its address where the host belongs, so that a connection is used again only for the
// key that it has proved.
func urlOf(source peering.Source) string {
	return fmt.Sprintf("https://%x%x", source.Key[:], source.Addr.String())
}

// dial connects to the host of a URL that urlOf has made.
func (n *Node) dial(ctx context.Context, host string, protocols []string) (net.Conn, error) {
	named := must.Get(hex.DecodeString(strings.TrimSuffix(host, ":443")))
	want, addr := peering.Key(named), string(named[len(peering.Key{}):])
	ctx, cancel := context.WithTimeout(ctx, greetingTime)
	defer cancel()
	dialing, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	began := time.Now()
	plain, err := n.cfg.Dial(dialing, "tcp", addr)
	if err != nil {
		return nil, err
	}
	took := time.Since(began)
	n.connections.roundTrips.Add(want, min(cmp.Or(n.connections.roundTripTo(want), took), took))
	conn := tls.Client(plain, &tls.Config{
		Certificates: []tls.Certificate{n.cert}, MinVersion: tls.VersionTLS13, NextProtos: protocols,
		// No authority signs a peer's certificate. VerifyConnection checks its key instead, before any request is sent.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if key, ok := keyOf(&state); !ok || key != want {
				return errors.New("the peer does not have the key that the hub named")
			}
			return nil
		},
	})
	if err := conn.HandshakeContext(ctx); err != nil {
		plain.Close()
		return nil, err
	}
	return conn, nil
}

// greet opens a connection of each kind to a source, or keeps them open for another idleTime.
func (c connections) greet(ctx context.Context, source peering.Source) error {
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	return cmp.Or(hello(ctx, c.forOffers, source), hello(ctx, c.forParts, source))
}

func hello(ctx context.Context, over *http.Transport, source peering.Source) error {
	resp, err := over.RoundTrip(must.Get(http.NewRequestWithContext(ctx, http.MethodHead, urlOf(source)+helloPath, nil)))
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

func (c connections) close() {
	c.forOffers.CloseIdleConnections()
	c.forParts.CloseIdleConnections()
}
