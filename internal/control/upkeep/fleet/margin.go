package fleet

import (
	"cmp"
	"math"

	"granary/internal/catalog/storage"
)

// AnyDomains is the margin of something that needs no host at all.
const AnyDomains = math.MaxInt

// Spread says how a bundle's shards lie. Element n counts the failure domains that have more than n of them.
type Spread [storage.Shards]uint8

// Margin is how many whole domains can be lost, whichever they are, with the needed number of shards left.
func (s *Spread) Margin(needed int) (domains int) {
	if needed <= 0 {
		return AnyDomains
	}
	spare, largest := -needed, 0
	for ; largest < len(s) && s[largest] > 0; largest++ {
		spare += int(s[largest])
	}
	for size := largest; size > 0; size-- {
		ofSize := int(s[size-1]) - domains
		if spare < ofSize*size {
			return domains + max(spare, 0)/size
		}
		domains, spare = domains+ofSize, spare-ofSize*size
	}
	return domains
}

// InReach reports whether all of a node's pieces that are not marked as missing are within reach.
func (n *Node) InReach() bool { return n.Up && n.Verified && !n.Lost }

// HasDomains reports whether any host has been given a failure domain.
func (p *Picture) HasDomains() bool { return p.largestShare > 0 }

// DomainMargin is the Spread.Margin of g's shards on the hosts that are InReach.
func (p *Picture) DomainMargin(g *storage.Generation) int {
	near := Count(g, p.Reaches)
	if near.Copies > 0 || !g.Placed {
		return AnyDomains
	}
	var spread Spread
	inDomain := make(map[string]uint8, 8)
	for _, shard := range g.Shards {
		if n := p.Node(shard.Node); n.InReach() && !shard.Missing {
			name := cmp.Or(n.Site, n.Domain)
			spread[inDomain[name]]++
			if name != "" {
				inDomain[name]++
			}
		}
	}
	return spread.Margin(storage.ShardsNeeded - near.Held)
}
