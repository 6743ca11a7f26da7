package health

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
)

// Inherit takes over from the last leader how long each host has been silent. It must come before the first Look. Those
// hosts are down until they answer, but none is declared lost before this leader's first probes are in: see unseen.
func (l *Liveness) Inherit(records []storage.Node, noted map[catalog.NodeID]storage.Silence, now time.Time) {
	l.sync(records, now)
	for id, silence := range noted {
		if n := l.nodes[id]; n != nil && !n.Lost {
			n.heard, n.excused = now.Add(-silence.Total), now.Add(-silence.Counted)
			n.inherited, n.failures, n.err = true, probeTries, "it did not answer the last leader"
		}
	}
}

// unseen reports whether n's silence is inherited and the first probes are not all in.
// Until they are, n may be back, or the hub may prove to be cut off.
func (l *Liveness) unseen(n *vitals) bool { return n.inherited && !l.settled }

// Silences returns how long each host has been silent, and whether that differs enough from what the catalog has noted
// to be worth a command. One command covers every host. It is due a few times a minute while any host is silent, and at
// most once a second.
func (l *Liveness) Silences(noted map[catalog.NodeID]storage.Silence, now time.Time) (hosts map[catalog.NodeID]storage.Silence, due bool) {
	if !l.settled || now.Sub(l.synced) > fleet.HubPatience || now.Sub(l.notedAt) < time.Second {
		return nil, false
	}
	hosts, grain := map[catalog.NodeID]storage.Silence{}, min(fleet.HostPatience, l.delays.Host/15)
	for id, n := range l.nodes {
		if total := now.Sub(n.heard); n.Role == storage.Host && !n.Lost && n.BootID != 0 && !n.up() && total >= grain {
			hosts[id] = storage.Silence{Total: total, Counted: min(total, now.Sub(n.excused))}
			due = due || total-noted[id].Total >= grain
		}
	}
	for id, old := range noted {
		silence, still := hosts[id]
		due = due || !still || old.Counted-silence.Counted >= grain
	}
	if due {
		l.notedAt = now
	}
	return hosts, due
}
