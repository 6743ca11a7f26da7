// Package tracker tells servers that pull the same parts whom to fetch from, and which of them may fetch from the hub.
// Package peering explains swarms, stripes and importers.
//
// Each swarm is tracked by one gateway, chosen by rendezvous hashing, and the other gateways forward announces to it.
// Its state is in memory only. If it dies, the next gateway learns everything from the next round of announces, while
// the servers go on fetching from each other.
//
// The hub never calls a server. The only address that it gives to a server's peers is the one that the server called
// from.
package tracker

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/peering"
	"granary/internal/rendezvous"
	"granary/internal/rpc"
)

const (
	// A gateway that does not answer a forwarded announce within forwardTime is skipped for skipFor.
	forwardTime = 2 * time.Second
	skipFor     = 10 * time.Second
)

const announceMethod rpc.Method[Visit, peering.Orders] = "/v1/gateway/announce"

var tracked = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_gateway_tracked_servers",
	Help: "Servers running granary pull that this gateway tracks, as of the last announce."})

// Tracker is one gateway's part in tracking swarms.
type Tracker struct {
	cluster *remote.Client
	signing *rpc.Signing
	proxies []netip.Prefix
	failed  sync.Map // maps a gateway's name to the time when it last failed to answer

	mu    sync.Mutex
	table Table
}

// New returns a Tracker. It believes the X-Forwarded-For header only from these proxies.
func New(cluster *remote.Client, secret *rpc.Signing, proxies []netip.Prefix) *Tracker {
	return &Tracker{cluster: cluster, signing: secret, proxies: proxies}
}

// Register adds the route that other gateways call.
func (t *Tracker) Register(mux *http.ServeMux) {
	announceMethod.Handle(mux, func(_ context.Context, v Visit) (peering.Orders, error) { return t.record(v) })
}

func (t *Tracker) record(v Visit) (peering.Orders, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	orders, err := t.table.Announce(time.Now(), v)
	tracked.Set(float64(t.table.members))
	return orders, err
}

// forward takes a visit to the gateway that tracks its swarm, which may be this one.
func (t *Tracker) forward(ctx context.Context, v Visit) (peering.Orders, error) {
	for _, g := range t.above(v.Swarm) {
		if at, ok := t.failed.Load(g.Name); ok && time.Since(at.(time.Time)) < skipFor {
			continue
		}
		try, cancel := context.WithTimeout(ctx, forwardTime)
		orders, err := announceMethod.Call(try, t.cluster.RPC, g, v)
		cancel()
		if rpc.Status(err) == rpc.Status(ErrFull) {
			return orders, ErrFull
		}
		if err == nil || ctx.Err() != nil {
			return orders, err
		}
		t.failed.Store(g.Name, time.Now())
	}
	return t.record(v)
}

// above lists the gateways that outrank this one for a swarm, best first.
func (t *Tracker) above(id peering.SwarmID) (list []rpc.Peer) {
	for _, g := range t.cluster.Roster().WithRole(storage.Gateway) {
		if g.Up {
			list = append(list, g.Peer())
		}
	}
	own := rendezvous.ScoreName(t.cluster.Self().Name, id)
	list, _ = rendezvous.Rank(list, own, func(g rpc.Peer) uint64 { return rendezvous.ScoreName(g.Name, id) })
	return list
}
