package health

// No bytes that a push has sent may rest on a host that is down. So each host that the leader finds down costs a step a top-up of
// every base with a shard there. Most such hosts are only restarting, and are back long before that could end.

import (
	"context"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/upkeep/tenure"
)

// restartWithin is how long after its first refused probe a host is waited for.
const restartWithin = time.Second

// probeAfterRefusal is the pause before the next probe of a node that is refusing connections. It grows with the outage.
func (n *vitals) probeAfterRefusal(now time.Time) time.Duration { return now.Sub(n.refusedSince) / 4 }

// Restarting lists the hosts that have only just begun to refuse connections. One that answers again stays among them until the
// catalog has its new start, since it may have come with an empty disk.
func (l *Liveness) Restarting(now time.Time) []catalog.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.nodes)), func(id catalog.NodeID) bool {
		n := l.nodes[id]
		isBack := n.up() && n.answer.Boot == n.BootID
		return n.Role != storage.Host || n.Lost || isBack || now.Sub(n.refusedSince) >= restartWithin
	})
}

// AwaitRestarts returns once the hosts that are restarting now are back, or have taken too long.
func (m *Monitor) AwaitRestarts(ctx context.Context) error {
	restarting := func() []catalog.NodeID {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.live.Restarting(time.Now())
	}
	for awaited := restarting(); len(awaited) > 0; {
		if err := clock.Sleep(ctx, tenure.Tick/10); err != nil {
			return err
		}
		still := restarting()
		awaited = slices.DeleteFunc(awaited, func(id catalog.NodeID) bool { return !slices.Contains(still, id) })
	}
	return nil
}
