package upkeep

import (
	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// keys sums up what the nodes last said about their keys. The caller holds the lock.
func (l *leader) keys(p *picture) (k leaderapi.Keys) {
	k.Rotating = l.Rotating != nil && l.Rotating()
	for _, st := range p.nodes {
		switch n := l.live.nodes[st.ID]; {
		case n == nil || l.live.version < catalog.V2:
		case n.hasClusterKey:
			k.Shared = append(k.Shared, n.Name)
		case n.Role == storage.Host && n.tooOld:
			k.OldHosts = append(k.OldHosts, n.Name)
		}
	}
	return k
}
