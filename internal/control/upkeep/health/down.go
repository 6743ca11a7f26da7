package health

import (
	"context"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

// firstLook is the longest that a new leader waits for its first probes. A stager that is well answers far sooner.
const firstLook = 250 * time.Millisecond

// down lists, in order, the stagers and hosts on which nothing new may rest, and that have not been given up.
//
// A stager is among them until it has answered this leader, since the last one may have found it down. A host may take
// seconds to answer, so for hosts the last leader's findings are handed on instead: see Inherit.
func (l *Liveness) down() (ids []catalog.NodeID) {
	for id, n := range l.nodes {
		if n.Role != storage.Gateway && !n.Lost && (!n.up() || n.Role == storage.Stager && n.answer.Boot == 0) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// Down returns the nodes that commands and queries must take for down, as of the latest picture. It takes no lock.
func (m *Monitor) Down() []catalog.NodeID { return *m.down.Load() }

// FirstLook publishes a new leader's first picture, after a brief probe of the stagers and hosts.
func (m *Monitor) FirstLook(ctx context.Context) error {
	if err := m.Refresh(); err != nil {
		return err
	}
	return m.probeNow(ctx, firstLook, func(n *vitals) bool { return n.Role != storage.Gateway && !n.Lost && n.up() && n.BootID != 0 })
}
