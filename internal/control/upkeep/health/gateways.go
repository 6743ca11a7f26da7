package health

import (
	"fmt"

	"granary/internal/catalog/remote"
	"granary/internal/control/upkeep/fleet"
)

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
