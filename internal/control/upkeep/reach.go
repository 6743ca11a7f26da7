package upkeep

import "granary/internal/catalog"

// Reach counts the pieces of a bundle that could be read now.
type Reach struct {
	Copies int `json:"copies"`
	Shards int `json:"shards"`
}

// answeringTargets counts the hosts that can take shards and answer the leader.
// picture.hosts can be higher: while most hosts are silent, they all stay targets.
func (p *picture) answeringTargets() (hosts int) {
	for _, n := range p.nodes {
		if n.Role == catalog.Host && n.target && n.up {
			hosts++
		}
	}
	return hosts
}
