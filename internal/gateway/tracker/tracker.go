// Package tracker tells servers that pull the same parts whom to fetch from, and which of them may fetch from the hub.
// Package peering explains swarms, stripes and importers.
//
// Each swarm is tracked by one gateway, chosen by rendezvous hashing, and the other gateways forward announces to it.
// A release has swarms for each site and each set of parts, so these spread over the gateways. Servers for which that gateway
// has no room form a second swarm on the next one, which costs the hub one more copy of the parts.
//
// A gateway's state is in memory only. If it dies, the next gateway learns everything from the next round of announces, while
// the servers go on fetching from each other.
//
// The hub never calls a server. The only address that it gives to a server's peers is the one that the server called
// from.
package tracker

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/peering"
	"granary/internal/rendezvous"
	"granary/internal/rpc"
)

const (
	// A gateway that does not answer a forwarded announce within forwardTime is skipped for skipFor.
	forwardTime = 2 * time.Second
	skipFor     = 10 * time.Second
	// mostFull is how many gateways with no room an announce visits before it is refused.
	mostFull = 4
)

const announceMethod rpc.Method[Visit, peering.Orders] = "/v1/gateway/announce"

var tracked = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_gateway_tracked_servers",
	Help: "Servers running granary pull that this gateway tracks, once for each of their swarms."})

// Tracker is one gateway's part in tracking swarms.
type Tracker struct {
	cluster *remote.Client
	signing *rpc.Signing
	proxies []netip.Prefix
	failed  sync.Map // maps a gateway's name to the time when it last failed to answer

	mu    sync.Mutex
	table Table
}

// New returns a Tracker. It believes the X-Forwarded-For header only from these proxies. spare is as in Table.
func New(cluster *remote.Client, secret *rpc.Signing, proxies []netip.Prefix, spare int64) *Tracker {
	return &Tracker{cluster: cluster, signing: secret, proxies: proxies, table: Table{Spare: spare}}
}

// Register adds the route that other gateways call.
func (t *Tracker) Register(mux *http.ServeMux) {
	announceMethod.Handle(mux, func(_ context.Context, v Visit) (peering.Orders, error) { return t.record(v) })
}

// Run forgets the servers that have gone, even if no other announces, until ctx ends.
func (t *Tracker) Run(ctx context.Context) error {
	for clock.Sleep(ctx, lateBy) == nil {
		t.mu.Lock()
		t.table.sweep(time.Now())
		tracked.Set(float64(t.table.members))
		t.mu.Unlock()
	}
	return nil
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
	return firstWithRoom(ctx, t.ranked(v.Swarm), func(g rpc.Peer) (peering.Orders, error) { return t.visit(ctx, g, v) })
}

// firstWithRoom returns the orders of the first gateway that answers and is not full.
func firstWithRoom(ctx context.Context, gateways []rpc.Peer, visit func(rpc.Peer) (peering.Orders, error)) (peering.Orders, error) {
	for i, full := 0, 0; i < len(gateways) && full < mostFull; i++ {
		orders, err := visit(gateways[i])
		if err == nil || ctx.Err() != nil {
			return orders, err
		} else if rpc.Status(err) == rpc.Status(ErrFull) {
			full++
		}
	}
	return peering.Orders{}, ErrFull
}

var errSkipped = errors.New("the gateway has just failed to answer")

func (t *Tracker) visit(ctx context.Context, g rpc.Peer, v Visit) (peering.Orders, error) {
	if g.Name == t.cluster.Self().Name {
		return t.record(v)
	}
	if at, ok := t.failed.Load(g.Name); ok && time.Since(at.(time.Time)) < skipFor {
		return peering.Orders{}, errSkipped
	}
	try, cancel := context.WithTimeout(ctx, forwardTime)
	defer cancel()
	orders, err := announceMethod.Call(try, t.cluster.RPC, g, v)
	if err != nil && ctx.Err() == nil && rpc.Status(err) != rpc.Status(ErrFull) {
		t.failed.Store(g.Name, time.Now())
	}
	return orders, err
}

// ranked lists this gateway and the others that are up, the best for a swarm first.
func (t *Tracker) ranked(id peering.SwarmID) []rpc.Peer {
	list := []rpc.Peer{{Name: t.cluster.Self().Name}}
	for _, g := range t.cluster.Roster().WithRole(storage.Gateway) {
		if g.Up && g.Name != list[0].Name {
			list = append(list, g.Peer())
		}
	}
	rendezvous.Rank(list, 0, func(g rpc.Peer) uint64 { return rendezvous.ScoreName(g.Name, id) })
	return list
}
