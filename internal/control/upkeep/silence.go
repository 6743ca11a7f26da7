package upkeep

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

// inherit takes over from the last leader how long each host has been silent. Those hosts are down until they
// answer, but none is declared lost before this leader's first probes are in: see unseen.
func (l *liveness) inherit(noted map[catalog.NodeID]storage.Silence, now time.Time) {
	for id, silence := range noted {
		if n := l.nodes[id]; n != nil && !n.Lost {
			n.heard, n.excused = now.Add(-silence.Total), now.Add(-silence.Counted)
			n.inherited, n.failures, n.err = true, probeTries, "it did not answer the last leader"
		}
	}
}

// unseen reports whether n's silence is inherited and the first probes are not all in.
// Until they are, n may be back, or the hub may prove to be cut off.
func (l *liveness) unseen(n *vitals) bool { return n.inherited && !l.settled }

// silences returns how long each host has been silent, and whether that differs enough from the catalog's note to
// be recorded. One command covers every host. It runs a few times a minute while any is silent, and at most once a
// second.
func (l *liveness) silences(noted map[catalog.NodeID]storage.Silence, now time.Time) (hosts map[catalog.NodeID]storage.Silence, due bool) {
	if !l.settled || now.Sub(l.synced) > hubPatience || now.Sub(l.notedAt) < time.Second {
		return nil, false
	}
	hosts, grain := map[catalog.NodeID]storage.Silence{}, min(hostPatience, l.settings.HostLostAfter/15)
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
