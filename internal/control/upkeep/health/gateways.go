package health

import (
	"fmt"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/control/upkeep/fleet"
)

// settleTime is how long a gateway can go on reporting a lack that has ended: the rest of one look, a pause, and another look.
const settleTime = 10 * time.Second

var storeRoles = [2]remote.Stores{remote.Stagers, remote.Hosts}

// noteReach takes a gateway's report. A doubt counts for settleTime after it has ended. If all gateways have had one trouble, the
// first to see its end would otherwise make the rest step aside, and might be the next to be restarted.
func (n *vitals) noteReach(reach *remote.Reach, now time.Time) {
	n.reach = reach
	for i, role := range storeRoles {
		switch {
		case reach == nil:
		case reach.Doubts&role != 0:
			n.reachDoubted[i] = now
		case now.Sub(n.reachDoubted[i]) < settleTime:
			reach.Doubts |= role
		}
	}
}

// cutFrom returns what a gateway cannot reach, if another gateway is better placed to do its work. So gateways that all
// have the same trouble go on serving what they can. If the best other one lacks the other role, they share the work, and
// covers is this one's part.
func (l *Liveness) cutFrom(gateway *vitals) (cut, covers remote.Stores) {
	if gateway.reach == nil || gateway.reach.Lacks == 0 {
		return 0, 0
	}
	for _, other := range l.nodes {
		switch {
		case other.reach == nil || !other.up() || other.Draining:
		case other.reach.Beats(*gateway.reach):
			return gateway.reach.Lacks, 0
		case other.reach.Complements(*gateway.reach):
			cut, covers = gateway.reach.Lacks, other.reach.Lacks
		}
	}
	return cut, covers
}

// GatewayWarnings names the gateways that have stepped aside.
func GatewayWarnings(p *fleet.Picture) (all []string) {
	for _, m := range p.Roster.Members {
		if m.Up && m.CutFrom != 0 {
			all = append(all, fmt.Sprintf("%s cannot reach %v, so the other gateways do its work. Check its network.", m.Name, m.CutFrom))
		}
	}
	return all
}
