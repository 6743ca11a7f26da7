package upkeep

import (
	"cmp"
	"math"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
	"granary/internal/piece"
)

// bucketGens is how many numbers a bucket spans. A host keeps as many in one folder, and an offset fits in two bytes.
var bucketGens uint64 = 1 << 16

func firstInBucket(gen uint64) uint64 { return gen - gen%bucketGens }

// bucket is the index for one run of generation numbers. It takes two bytes for each shard and twelve for each bundle.
type bucket struct {
	first   uint64
	asOf    uint64    // the command at which it was read from the catalog
	bundles []summary // in order
	hosts   map[catalog.NodeID]*holding

	unsettled int        // how many bundles are
	domains   *domainMap // by which the bundles' shares were counted
	share     uint8      // no bundle's is larger
}

// summary is what a census needs to know of a generation, besides where its shards lie.
type summary struct {
	size       uint32
	offset     uint16 // of its number from the bucket's first
	share      uint8  // the most shards that it has in one failure domain
	unsettled  bool   // it has staged copies, or an empty slot
	superseded bool
}

// holding is what one host has of a bucket.
type holding struct {
	sound, missing []uint16     // offsets, in order
	digest         piece.Digest // of the sound shards
	// The NodeStarts of every sound shard lies between these two.
	leastStarts, mostStarts uint32
}

func newBucket(gen, asOf uint64) *bucket {
	return &bucket{first: firstInBucket(gen), asOf: asOf, hosts: map[catalog.NodeID]*holding{}}
}

func (b *bucket) end() uint64 { return b.first + bucketGens }

// load fills an empty bucket from the catalog.
func (b *bucket) load(v *catalog.View) {
	b.asOf = v.Meta().LastCommand
	for g := range storage.Generations(v, b.first) {
		if g.Ref.Gen >= b.end() {
			break
		}
		b.change(nil, &g)
	}
	for gen := range storage.Superseded(v, b.first) {
		if gen >= b.end() {
			break
		}
		b.supersede(gen)
	}
	b.bundles = slices.Clone(b.bundles) // gives back the room to grow
	for _, h := range b.hosts {
		h.sound = slices.Clone(h.sound)
	}
}

func (b *bucket) find(gen uint64) (int, bool) {
	return slices.BinarySearchFunc(b.bundles, uint16(gen-b.first), func(s summary, offset uint16) int { return cmp.Compare(s.offset, offset) })
}

func (b *bucket) supersede(gen uint64) {
	if i, ok := b.find(gen); ok {
		b.bundles[i].superseded = true
	}
}

// change replaces one state of a generation with the next. One of them may be nil.
func (b *bucket) change(old, now *storage.Generation) {
	ref := cmp.Or(now, old).Ref
	offset := uint16(ref.Gen - b.first)
	for i, shard := range shardsOf(old) {
		if shard.Node != 0 && !hasShard(now, i, shard) {
			b.hosts[shard.Node].remove(offset, shard, shardInfo(old, i, erasure.ShardLen(old.Ref)))
		}
	}
	size := erasure.ShardLen(ref)
	for i, shard := range shardsOf(now) {
		if shard.Node != 0 && !hasShard(old, i, shard) {
			h := b.hosts[shard.Node]
			if h == nil {
				h = &holding{leastStarts: math.MaxUint32}
				b.hosts[shard.Node] = h
			}
			h.add(offset, shard, shardInfo(now, i, size))
		}
	}

	at, known := b.find(ref.Gen)
	if !known {
		b.bundles = slices.Insert(b.bundles, at, summary{offset: offset, size: uint32(ref.Len())})
	}
	s := &b.bundles[at]
	if s.unsettled {
		b.unsettled--
	}
	if now == nil {
		b.bundles = slices.Delete(b.bundles, at, at+1)
		return
	}
	s.unsettled = now.Staged() || !now.Placed || health(now, func(p storage.Piece) bool { return p.Node != 0 }).Shards < storage.Shards
	if s.unsettled {
		b.unsettled++
	}
	s.share = b.domains.largestShare(now.Shards)
	b.share = max(b.share, s.share)
}

func shardsOf(g *storage.Generation) storage.Pieces {
	if g == nil {
		return nil
	}
	return g.Shards
}

func hasShard(g *storage.Generation, i int, shard storage.Piece) bool {
	return i < len(shardsOf(g)) && g.Shards[i] == shard
}

func shardInfo(g *storage.Generation, i int, size int64) piece.Info {
	return piece.Info{Name: piece.Name{Gen: g.Ref.Gen, Attempt: g.Shards[i].Attempt, Index: uint8(i)}, Size: size}
}

func (h *holding) add(offset uint16, shard storage.Piece, info piece.Info) {
	if shard.Missing {
		h.missing = withOffset(h.missing, offset)
		return
	}
	h.sound, h.digest = withOffset(h.sound, offset), h.digest+info.Digest()
	h.leastStarts, h.mostStarts = min(h.leastStarts, shard.NodeStarts), max(h.mostStarts, shard.NodeStarts)
}

func (h *holding) remove(offset uint16, shard storage.Piece, info piece.Info) {
	if shard.Missing {
		h.missing = withoutOffset(h.missing, offset)
		return
	}
	h.sound, h.digest = withoutOffset(h.sound, offset), h.digest-info.Digest()
}

func withOffset(list []uint16, offset uint16) []uint16 {
	n := len(list)
	if n == cap(list) { // append would add up to half, and repair adds a little to every list
		list = append(make([]uint16, 0, n+n/8+8), list...)
	}
	if n == 0 || list[n-1] < offset {
		return append(list, offset)
	}
	at, _ := slices.BinarySearch(list, offset)
	return slices.Insert(list, at, offset)
}

func withoutOffset(list []uint16, offset uint16) []uint16 {
	at, _ := slices.BinarySearch(list, offset)
	if list = slices.Delete(list, at, at+1); len(list) == 0 {
		return nil
	}
	return list
}

// domainMap says which hosts share a failure domain.
type domainMap struct {
	of      map[catalog.NodeID]int // from 1; a host without a domain is left out
	members [][]catalog.NodeID
}

func (p *picture) domainMap() *domainMap {
	m, numbers := &domainMap{of: map[catalog.NodeID]int{}}, map[string]int{}
	for _, n := range p.nodes {
		if name := cmp.Or(n.site, n.Domain); name != "" {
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
func (m *domainMap) largestShare(shards storage.Pieces) (most uint8) {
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

// countShares counts every bundle's share again, unless that was last done by the same map.
func (b *bucket) countShares(m *domainMap) {
	if b.domains == m {
		return
	}
	in, most := make([]uint8, bucketGens), make([]uint8, bucketGens)
	for _, hosts := range m.members {
		clear(in)
		for _, id := range hosts {
			if h := b.hosts[id]; h != nil {
				for _, offset := range slices.Concat(h.sound, h.missing) {
					in[offset]++
					most[offset] = max(most[offset], in[offset])
				}
			}
		}
	}
	b.domains, b.share = m, 0
	for i := range b.bundles {
		s := &b.bundles[i]
		s.share = most[s.offset]
		b.share = max(b.share, s.share)
	}
}
