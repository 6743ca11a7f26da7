package tracker

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"granary/internal/format/peering"
)

const (
	// insideSources is how many servers of its own rack a member fetches from.
	insideSources = 12
	// outsideSources is how many other racks an importer fetches from.
	outsideSources = 4
	// lookAhead bounds the search for a source in one ring.
	lookAhead = 16
)

// rings keeps the same items in several circles, each ordered by a hash of its own. If every item
// fetches from its successor in each circle, then all have as many takers as sources, any two are
// a few hops apart, a newcomer changes few links, and a new tracker arrives at the same links.
type rings[T comparable] [][]place[T]

type place[T any] struct {
	at   uint64
	item T
}

func position(name []byte, ring int) uint64 {
	return xxhash.Sum64(append([]byte{byte(ring)}, name...))
}

func search[T any](ring []place[T], at uint64) int {
	i, _ := slices.BinarySearchFunc(ring, at, func(p place[T], at uint64) int { return cmp.Compare(p.at, at) })
	return i
}

func (rs *rings[T]) add(name []byte, item T, count int) {
	if *rs == nil {
		*rs = make(rings[T], count)
	}
	for n, ring := range *rs {
		at := position(name, n)
		(*rs)[n] = slices.Insert(ring, search(ring, at), place[T]{at, item})
	}
}

func (rs rings[T]) remove(item T) {
	for n, ring := range rs {
		if ring = slices.DeleteFunc(ring, func(p place[T]) bool { return p.item == item }); cap(ring) > 4*len(ring) {
			ring = slices.Clone(ring)
		}
		rs[n] = ring
	}
}

func (rs rings[T]) empty() bool { return len(rs[0]) == 0 }

// from yields the first few items of one ring from a name's position on, its own item included.
func (rs rings[T]) from(name []byte, n int) iter.Seq[T] {
	return func(yield func(T) bool) {
		ring := rs[n]
		start := search(ring, position(name, n))
		for i := range min(len(ring), lookAhead) {
			if !yield(ring[(start+i)%len(ring)].item) {
				return
			}
		}
	}
}

// sources lists whom m should fetch from: members of its rack, and other racks' importers of the
// stripes that it imports.
func (s *swarm) sources(m *member, imports peering.Stripes, local bool) (list []peering.Source) {
	// A loopback address would lead a caller from another machine to its own.
	usable := func(other *member) bool {
		return other != nil && other != m && !slices.Contains(m.avoid, other) && (local || !other.addr.Addr().IsLoopback())
	}
	add := func(other *member) bool {
		source := peering.Source{Key: other.key, Addr: other.addr, Outside: other.rack != m.rack}
		if len(list) == peering.MaxListed || slices.Contains(list, source) {
			return false
		}
		list = append(list, source)
		return true
	}
	own := s.racks[m.rack]
	for n := 0; own != nil && n < insideSources; n++ {
		for other := range own.ring.from(m.key[:], n) {
			if usable(other) && add(other) {
				break
			}
		}
	}
	var taken []*rack
	for n := 0; imports != 0 && n < outsideSources; n++ {
		for r := range s.ring.from([]byte(m.rack), n) {
			if r == own || slices.Contains(taken, r) {
				continue
			}
			for stripe, post := range r.importers {
				if imports&peering.StripeOf(stripe) != 0 && usable(post.holder) {
					add(post.holder)
				}
			}
			taken = append(taken, r)
			break
		}
	}
	return list
}
