package shardindex

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/piece"
)

// BucketGens is how many generation numbers a bucket spans. A host groups its pieces into folders by the same span, and
// a generation's offset in its bucket fits in two bytes. Only tests change it.
var BucketGens uint64 = 1 << 16

// FirstInBucket returns the lowest number in the bucket that has gen.
func FirstInBucket(gen uint64) uint64 { return gen - gen%BucketGens }

// Bucket is the index for one run of generation numbers. It takes two bytes for each shard and twelve for each bundle.
type Bucket struct {
	First     uint64    // the lowest number that it covers
	Bundles   []Summary // in order of generation
	Hosts     map[catalog.NodeID]*HostShards
	Unsettled int   // how many of the Bundles are Unsettled
	Share     uint8 // no bundle's Share is larger than this

	asOf    uint64   // the last command in the snapshot from which it was read
	domains *Domains // the map by which the shares were counted

	margin   int    // the result of DomainMargin
	marginBy *Reach // what that was counted by; nil if the bucket has changed since
}

// Summary is what a survey needs to know of a generation, besides where its shards lie.
type Summary struct {
	Size       uint32
	Offset     uint16 // its number, less the bucket's First
	Share      uint8  // the most shards that it has in one failure domain; see CountShares
	Unsettled  bool   // it has staged copies, or some shard has no host
	Superseded bool   // it was replaced or deleted, and stays only for backups and downloads under way
	Carrier    bool   // patched bundles rest on it
}

// HostShards lists the shards of one bucket that the catalog has on one host.
type HostShards struct {
	// Missing has the offsets of the generations whose shard is marked as missing, and Sound has the others.
	// Both are in order.
	Sound, Missing []uint16
	Digest         piece.Digest // of the sound shards
	// The NodeStarts of every sound shard lies between these two.
	LeastStarts, MostStarts uint32
}

var noShards = HostShards{LeastStarts: math.MaxUint32}

func newBucket(gen, asOf uint64) *Bucket {
	return &Bucket{First: FirstInBucket(gen), asOf: asOf, Hosts: map[catalog.NodeID]*HostShards{}}
}

func (b *Bucket) end() uint64 { return b.First + BucketGens }

// load fills an empty bucket from the catalog.
func (b *Bucket) load(v *catalog.View) {
	b.asOf = v.Meta().LastCommand
	b.loadGenerations(v)
	for gen := range storage.Superseded(v, b.First) {
		if gen >= b.end() {
			break
		}
		b.supersede(gen)
	}
	for gen := range storage.CarriersFrom(v, b.First) {
		if gen >= b.end() {
			break
		}
		b.setCarrier(gen, true)
	}
}

// gathering has empty lists of shards by node id, which keep their room from one bucket's load to the next. Growing each
// list anew, and finding it in a map, took longer than reading the catalog.
var gathering = sync.Pool{New: func() any { return new([]HostShards) }}

func (b *Bucket) loadGenerations(v *catalog.View) {
	hosts := *gathering.Get().(*[]HostShards)
	for g := range storage.Generations(v, b.First) {
		if g.Ref.Gen >= b.end() {
			break
		}
		size := erasure.ShardLen(g.Ref)
		for i, shard := range g.Shards {
			for len(hosts) <= int(shard.Node) {
				hosts = append(hosts, noShards)
			}
			if shard.Node != 0 {
				hosts[shard.Node].add(uint16(g.Ref.Gen-b.First), shard, shardInfo(&g, i, size))
			}
		}
		b.summarize(g.Ref, &g)
	}
	b.Bundles = slices.Clone(b.Bundles) // frees the spare capacity that append left
	for id, h := range hosts {
		if len(h.Sound)+len(h.Missing) > 0 {
			hosts[id] = noShards
			hosts[id].Sound, h.Sound = h.Sound[:0], append([]uint16(nil), h.Sound...)
			b.Hosts[catalog.NodeID(id)] = new(h)
		}
	}
	gathering.Put(&hosts)
}

func (b *Bucket) find(gen uint64) (int, bool) {
	return slices.BinarySearchFunc(b.Bundles, uint16(gen-b.First), func(s Summary, offset uint16) int { return cmp.Compare(s.Offset, offset) })
}

func (b *Bucket) supersede(gen uint64) {
	if i, ok := b.find(gen); ok {
		b.Bundles[i].Superseded = true
	}
}

func (b *Bucket) setCarrier(gen uint64, carries bool) {
	if i, ok := b.find(gen); ok {
		b.Bundles[i].Carrier = carries
	}
}

// change replaces one state of a generation with the next. One of them may be nil.
func (b *Bucket) change(old, now *storage.Generation) {
	ref := cmp.Or(now, old).Ref
	offset := uint16(ref.Gen - b.First)
	for i, shard := range shardsOf(old) {
		if shard.Node != 0 && !hasShard(now, i, shard) {
			b.Hosts[shard.Node].remove(offset, shard, shardInfo(old, i, erasure.ShardLen(old.Ref)))
		}
	}
	size := erasure.ShardLen(ref)
	for i, shard := range shardsOf(now) {
		if shard.Node != 0 && !hasShard(old, i, shard) {
			h := b.Hosts[shard.Node]
			if h == nil {
				h = new(noShards)
				b.Hosts[shard.Node] = h
			}
			h.add(offset, shard, shardInfo(now, i, size))
		}
	}
	b.summarize(ref, now)
}

// summarize brings a generation's Summary up to date. now is nil if it is gone.
func (b *Bucket) summarize(ref bundle.Ref, now *storage.Generation) {
	at, known := b.find(ref.Gen)
	if !known {
		b.Bundles = slices.Insert(b.Bundles, at, Summary{Offset: uint16(ref.Gen - b.First), Size: uint32(ref.Len())})
	}
	s := &b.Bundles[at]
	if s.Unsettled {
		b.Unsettled--
	}
	if now == nil {
		b.Bundles = slices.Delete(b.Bundles, at, at+1)
		return
	}
	s.Unsettled = now.Staged() || !now.Placed || fleet.Count(now, func(p storage.Piece) bool { return p.Node != 0 }).Shards < storage.Shards
	if s.Unsettled {
		b.Unsettled++
	}
	s.Share = b.domains.largestShare(now.Shards)
	b.Share = max(b.Share, s.Share)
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

func (h *HostShards) add(offset uint16, shard storage.Piece, info piece.Info) {
	if shard.Missing {
		h.Missing = withOffset(h.Missing, offset)
		return
	}
	h.Sound, h.Digest = withOffset(h.Sound, offset), h.Digest+info.Digest()
	h.LeastStarts, h.MostStarts = min(h.LeastStarts, shard.NodeStarts), max(h.MostStarts, shard.NodeStarts)
}

func (h *HostShards) remove(offset uint16, shard storage.Piece, info piece.Info) {
	if shard.Missing {
		h.Missing = withoutOffset(h.Missing, offset)
		return
	}
	h.Sound, h.Digest = withoutOffset(h.Sound, offset), h.Digest-info.Digest()
}

func withOffset(list []uint16, offset uint16) []uint16 {
	n := len(list)
	if n == cap(list) { // append would grow it by up to half, and over time repair adds a little to every list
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
	list = slices.Delete(list, at, at+1)
	if len(list) == 0 {
		return nil
	}
	return list
}
