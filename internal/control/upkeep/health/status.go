package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"granary/internal/clock"
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
)

// NodeStatus describes a node of a picture for the operator. It reports false if the node has been removed.
// It leaves out what a draining node has left, which only a census knows.
func (m *Monitor) NodeStatus(judged *fleet.Node, now time.Time) (out leaderapi.NodeStatus, ok bool) {
	m.withVitals(judged.ID, func(n *vitals) {
		out = leaderapi.NodeStatus{Name: judged.Name, Role: judged.Role, URL: judged.URL, Domain: judged.Domain, State: judged.State(),
			Draining: judged.Draining, Used: n.answer.Used, Capacity: n.answer.Capacity, ProbeSeconds: n.took.Seconds(),
			Full: judged.LacksRoom, BadPieces: n.bad, Error: cmp.Or(n.err, n.answer.Unwritable), Reports: n.reports}
		// A node can be found down between one picture and the next.
		if judged.Up && out.State != leaderapi.Down && out.State != leaderapi.Lost && (n.unconfirmed(now) || !n.up()) {
			out.State = leaderapi.Unknown
		}
		if !judged.Up || out.State == leaderapi.Unknown {
			out.SilentSeconds = now.Sub(n.heard).Seconds()
		}
		ok = true
	})
	return out, ok
}

// ClockWarnings names the nodes whose clocks are wrong. Hosts' clocks are used for nothing, and so are not read.
func (m *Monitor) ClockWarnings(controls consensus.Clocks) (all []string) {
	offsets := map[string]time.Duration{}
	maps.Copy(offsets, controls.Offsets)
	m.mu.Lock()
	for _, n := range m.live.nodes {
		if n.up() {
			offsets[n.Name] = n.clockOffset
		}
	}
	m.mu.Unlock()
	var wrong []string
	for _, name := range slices.Sorted(maps.Keys(offsets)) {
		if offset := offsets[name].Round(time.Second); offset > clock.Tolerance {
			wrong = append(wrong, fmt.Sprintf("%s is %v ahead", name, offset))
		} else if offset < -clock.Tolerance {
			wrong = append(wrong, fmt.Sprintf("%s is %v behind", name, -offset))
		}
	}
	if len(wrong) > 0 {
		all = append(all, fmt.Sprintf("Some clocks differ from the cluster's time: %s. Correct them before more go wrong.", strings.Join(wrong, ", ")))
	}
	if controls.Guessed {
		all = append(all, "The control nodes' clocks have not agreed since they started, so the cluster's time is a guess. Cleanup deletes nothing until most agree.")
	} else if controls.Split {
		all = append(all, "No majority of the control nodes' clocks agree, so the cluster's time runs on from when one last did.")
	}
	return all
}
