package shardindex

import (
	"cmp"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
)

// Domains says which hosts share a failure domain.
type Domains struct {
	of      map[catalog.NodeID]int // each host's domain, numbered from 1; a host without one is left out
	members [][]catalog.NodeID
}

// DomainsOf returns the failure domains in a picture.
func DomainsOf(p *fleet.Picture) *Domains {
	m, numbers := &Domains{of: map[catalog.NodeID]int{}}, map[string]int{}
	for _, n := range p.Nodes {
		if name := cmp.Or(n.Site, n.Domain); name != "" {
			if numbers[name] == 0 {
				m.members = append(m.members, nil)
				numbers[name] = len(m.members)
			}
			m.of[n.ID] = numbers[name]
			m.members[numbers[name]-1] = append(m.members[numbers[name]-1], n.ID)
		}
	}
	return m
}

// largestShare is the most of the shards that lie in one domain. m may be nil.
func (m *Domains) largestShare(shards storage.Pieces) (most uint8) {
	if m == nil {
		return 0
	}
	in := make(map[int]uint8, 8)
	for _, shard := range shards {
		if domain := m.of[shard.Node]; domain != 0 {
			in[domain]++
			most = max(most, in[domain])
		}
	}
	return most
}

// CountShares counts every bundle's Share again, unless that was last done with this very *Domains. From then on the
// bucket keeps the shares up to date.
func (b *Bucket) CountShares(m *Domains) {
	if b.domains == m {
		return
	}
	in, most := make([]uint8, BucketGens), make([]uint8, BucketGens)
	for _, hosts := range m.members {
		clear(in)
		for _, id := range hosts {
			if h := b.Hosts[id]; h != nil {
				for _, offset := range slices.Concat(h.Sound, h.Missing) {
					in[offset]++
					most[offset] = max(most[offset], in[offset])
				}
			}
		}
	}
	b.domains, b.Share = m, 0
	for i := range b.Bundles {
		s := &b.Bundles[i]
		s.Share = most[s.Offset]
		b.Share = max(b.Share, s.Share)
	}
}

// Equal reports whether both put the same hosts together. m may be nil.
func (m *Domains) Equal(other *Domains) bool { return m != nil && maps.Equal(m.of, other.of) }
