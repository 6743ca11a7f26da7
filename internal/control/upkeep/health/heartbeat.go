package health

import (
	"context"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

// moved reports whether the picture has an old address for the node. A roster with that address would make the
// node think that another process has its name.
func (m *Monitor) moved(id catalog.NodeID) (moved bool) {
	// An error can be ignored, because the picture is refreshed at the next tick anyway.
	_ = m.tenure.Read(func(v *catalog.View) { moved = storage.NodeByID(v, id).URL != m.Picture().Node(id).URL })
	return moved
}

// Heartbeat serves remote.HeartbeatMethod. It notes what a stager or gateway reports, and answers with the roster.
func (m *Monitor) Heartbeat(ctx context.Context, beat remote.Heartbeat) (remote.Roster, error) {
	if int(beat.Node) >= len(m.Picture().Nodes) || beat.Node != 0 && m.moved(beat.Node) {
		if err := m.Refresh(); err != nil {
			return remote.Roster{}, err
		}
	}
	var load uint64
	_ = catalog.Unmarshal(beat.Reports[leaderapi.LoadReport], &load) // this fails for a stager, which reports no load
	var reach *remote.Reach
	_ = catalog.Unmarshal(beat.Reports[remote.ReachReport], &reach) // this fails for a gateway of an earlier release too
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.live.nodes[beat.Node]; n != nil {
		from := rpc.From(ctx)
		if from.Role != rpc.Control && from.Name != n.Name {
			return remote.Roster{}, from.Forbid("speak for %s", n.Name)
		}
		n.hasClusterKey = from.Role == rpc.Control
		if load != n.load {
			m.tenure.Activity.Note(time.Now())
		}
		if n.Role == storage.Gateway { // a heartbeat shows that a gateway is alive, even if probes cannot reach it
			n.excused = time.Now()
			n.noteReach(reach, n.excused)
		}
		n.reports, n.load, n.clockOffset = beat.Reports, load, beat.ClockOffset
	}
	return m.Picture().Roster.For(beat), nil
}
