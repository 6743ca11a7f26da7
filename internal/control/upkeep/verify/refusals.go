package verify

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

const (
	stoppedAfter     = 2 * fleet.HostPatience // with no byte for this long, a host has stopped sending
	wholeReadTime    = 3 * stoppedAfter       // a host that still sends after this long is only slow
	wholeReadsAtOnce = 4                      // how many bundles' shards may cross the leader's link at once
	soundHostTries   = 3
)

// RecordRefusals takes the pieces that stagers could not read, and marks the shards for which the host is to blame. That
// host must have answered probes ever since the first of those jobs began, because one that was only away or restarting
// has lost nothing. And it must refuse the shard to the leader too, whose route those probes have shown to be good.
//
// While other stagers are still to try, the leader reads only one byte. A host that stalls further on would give that, so after
// the last stager it reads the whole shard, unless their word is enough.
//
// The shards that the leader cannot read either, and for which it can blame nobody, become Unread.
//
// open says whether some of the pieces still count, and are on nodes that are up.
func (m *Marker) RecordRefusals(ctx context.Context, silent []storage.Location, began time.Time, by dispatch.Evidence) (marked []storage.Location, open bool, err error) {
	p := m.health.Picture()
	doubted, err := m.matching(silent, p.Reaches)
	if err != nil || len(doubted) == 0 {
		return nil, false, err
	}
	onHosts := slices.DeleteFunc(slices.Clone(doubted), func(at storage.Location) bool { return p.Node(at.Node).Role != storage.Host })
	marked, begun := divide(onHosts, func(at storage.Location) bool {
		return by == dispatch.Conclusive || m.isRefused(ctx, p.Node(at.Node).Peer(), at)
	})
	var unread []storage.Location
	if by == dispatch.Inconclusive && len(begun) > 0 {
		var stopped []storage.Location
		if stopped, unread, err = m.stopPartWay(ctx, p, begun, silent); err != nil {
			return nil, true, err
		}
		marked = append(marked, stopped...)
	}
	var hosts []catalog.NodeID
	for _, at := range slices.Concat(marked, unread) {
		hosts = append(hosts, at.Node)
	}
	if len(hosts) == 0 {
		return nil, true, nil
	}
	steady, err := m.health.SteadySince(ctx, hosts, began)
	if err == nil {
		wasAway := func(at storage.Location) bool { return !slices.Contains(steady, at.Node) }
		m.noteUnread(slices.DeleteFunc(unread, wasAway))
		marked = slices.DeleteFunc(marked, wasAway)
		_, err = m.markMissing(ctx, marked)
		err = cmp.Or(err, m.storeUnread())
	}
	if err != nil {
		return nil, true, err
	}
	return marked, len(marked) < len(doubted), nil
}

// divide runs a test on all the pieces at once.
func divide(pieces []storage.Location, test func(storage.Location) bool) (met, rest []storage.Location) {
	for i, meets := range rpc.Each(pieces, test) {
		if meets {
			met = append(met, pieces[i])
		} else {
			rest = append(rest, pieces[i])
		}
	}
	return met, rest
}

// stopPartWay returns those of one bundle's shards that their hosts twice stop sending to the leader. A host that is only slow
// goes on sending. Probes are small, and do not show that the leader's own link carries a shard. So nobody is blamed unless
// another host then sends it one, which must not be among the silent. unread has the other shards that did not arrive whole.
func (m *Marker) stopPartWay(ctx context.Context, p *fleet.Picture, shards, silent []storage.Location) (blamed, unread []storage.Location, _ error) {
	if err := m.wholeReads.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer m.wholeReads.Release(1)
	var g storage.Generation
	if err := m.tenure.Read(func(v *catalog.View) { g, _ = storage.GenerationByID(v, shards[0].Gen) }); err != nil || g.Ref.Gen == 0 {
		return nil, nil, err
	}
	read := func(at storage.Location) error {
		return m.readWhole(ctx, p.Node(at.Node).Peer(), at, disks.PieceLen(g.Ref, at))
	}
	readTwice := func(at storage.Location) error {
		if err := read(at); err == nil || errors.Is(err, piece.ErrTooSlow) {
			return err
		}
		return read(at)
	}
	var stopped, slow []storage.Location
	for i, err := range rpc.Each(shards, readTwice) {
		switch {
		case err == nil:
			m.forgetUnread(shards[i : i+1])
		case errors.Is(err, piece.ErrTooSlow):
			slow = append(slow, shards[i])
		default:
			stopped = append(stopped, shards[i])
		}
	}
	if len(stopped) == 0 {
		return nil, slow, nil
	}
	var others []storage.Location
	for at, listed := range g.Pieces() {
		if p.Node(at.Node).Role == storage.Host && p.Reaches(*listed) && !slices.Contains(silent, at) {
			others = append(others, at)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	if !slices.ContainsFunc(others[:min(len(others), soundHostTries)], func(at storage.Location) bool { return read(at) == nil }) {
		return nil, slices.Concat(stopped, slow), nil
	}
	return stopped, slow, nil
}

// readWhole reads a shard and throws it away. It gives up when no byte has come for stoppedAfter, or with piece.ErrTooSlow.
func (m *Marker) readWhole(ctx context.Context, host rpc.Peer, at storage.Location, size int64) error {
	ctx, cancel := context.WithTimeoutCause(ctx, wholeReadTime, piece.ErrTooSlow)
	defer cancel()
	ctx, stop := piece.UntilSilent(ctx, stoppedAfter)
	defer stop()
	ctx, stopPacing := piece.UntilSlowerThan(ctx, shardio.LeastRate(size))
	defer stopPacing()
	ctx, unwatch := piece.WatchSocket(ctx)
	defer unwatch()
	body, err := m.tenure.Stores.Get(ctx, host, piece.NameAt(at), 0, size)
	if err == nil {
		defer body.Close()
		_, err = io.CopyN(io.Discard, body, size)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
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
