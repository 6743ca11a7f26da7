package shardindex

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
)

// Reach lists the hosts that are within reach, by failure domain. Only one goroutine may use it at a time.
type Reach struct {
	members [][]catalog.NodeID // a host without a domain has a list to itself
	counts  []count            // by offset, for the bucket that is being counted
}

// count is how one bundle's shards lie in the domains that have been gone through so far.
type count struct {
	fleet.Spread
	inLast uint8 // its shards in the domain last
	last   int32
}

// ReachOf returns the Reach in a picture. That is earlier itself if it has the same hosts, so that what buckets have
// counted by it stays valid. earlier may be nil.
func ReachOf(p *fleet.Picture, earlier *Reach) *Reach {
	var members [][]catalog.NodeID
	for _, hosts := range DomainsOf(p).members {
		members = append(members, slices.DeleteFunc(hosts, func(id catalog.NodeID) bool { return !p.Node(id).InReach() }))
	}
	for i := range p.Nodes {
		if n := &p.Nodes[i]; n.Role == storage.Host && n.Domain == "" && n.InReach() {
			members = append(members, []catalog.NodeID{n.ID})
		}
	}
	if earlier != nil && slices.EqualFunc(members, earlier.members, slices.Equal) {
		return earlier
	}
	return &Reach{members, make([]count, BucketGens)}
}

// DomainMargin is the least fleet.Spread.Margin of the bundles that are neither unsettled nor superseded.
func (b *Bucket) DomainMargin(r *Reach) int {
	if b.marginBy == r {
		return b.margin
	}
	for domain, hosts := range r.members {
		for _, id := range hosts {
			if h := b.Hosts[id]; h != nil {
				r.add(int32(domain), h.Sound)
			}
		}
	}
	b.margin, b.marginBy = fleet.AnyDomains, r
	for _, s := range b.Bundles {
		if !s.Unsettled && !s.Superseded {
			b.margin = min(b.margin, r.counts[s.Offset].Margin(storage.ShardsNeeded))
		}
		r.counts[s.Offset] = count{}
	}
	return b.margin
}

func (r *Reach) add(domain int32, offsets []uint16) {
	for _, offset := range offsets {
		c := &r.counts[offset]
		if c.last != domain {
			c.last, c.inLast = domain, 0
		}
		c.Spread[c.inLast]++
		c.inLast++
	}
}
