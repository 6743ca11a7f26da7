package verify

import (
	"context"
	"io"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// RecordRefusals takes the pieces that stagers could not read, and marks the shards for which the host is to blame. That
// host must have answered probes ever since the first of those jobs began, because one that was only away or restarting
// has lost nothing. And it must refuse the shard to the leader too, whose route those probes have shown to be good.
//
// The leader reads only one byte, which a host that stalls further on would give. So if proven is set, the stagers' word is taken.
//
// open says whether some of the pieces still count, and are on nodes that are up.
func (m *Marker) RecordRefusals(ctx context.Context, silent []storage.Location, began time.Time, proven bool) (marked []storage.Location, open bool, err error) {
	p := m.health.Picture()
	doubted, err := m.matching(silent, p.Reaches)
	if err != nil || len(doubted) == 0 {
		return nil, false, err
	}
	var hosts []catalog.NodeID
	for i, refused := range rpc.Each(doubted, func(at storage.Location) bool {
		return p.Node(at.Node).Role == storage.Host && (proven || m.isRefused(ctx, p.Node(at.Node).Peer(), at))
	}) {
		if refused {
			marked, hosts = append(marked, doubted[i]), append(hosts, doubted[i].Node)
		}
	}
	if len(hosts) == 0 {
		return nil, true, nil
	}
	steady, err := m.health.SteadySince(ctx, hosts, began)
	if err == nil {
		marked = slices.DeleteFunc(marked, func(at storage.Location) bool { return !slices.Contains(steady, at.Node) })
		_, err = m.markMissing(ctx, marked)
	}
	if err != nil {
		return nil, true, err
	}
	return marked, len(marked) < len(doubted), nil
}

// isRefused reports whether a host twice fails to give the leader the first byte of a shard.
func (m *Marker) isRefused(ctx context.Context, host rpc.Peer, at storage.Location) bool {
	fails := func() bool {
		ctx, cancel := context.WithTimeout(ctx, fleet.HostPatience)
		defer cancel()
		body, err := m.tenure.Stores.Get(ctx, host, piece.NameAt(at), 0, 1)
		if err == nil {
			defer body.Close()
			_, err = io.ReadFull(body, make([]byte, 1))
		}
		return err != nil
	}
	for range 2 {
		if !fails() {
			return false
		}
	}
	return true
}
