package tracker

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// rings arranges the same items in several circles, each ordered by a different hash of their names. Each item fetches
// from the next one in each circle. That gives a graph in which every item serves as many others as it fetches from,
// any two are only a few hops apart, and a newcomer changes few links. It also needs no saved state: a new tracker
// arrives at the same links.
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

func (rs rings[T]) remove(name []byte, item T) {
	for n, ring := range rs {
		i := search(ring, position(name, n))
		for ring[i].item != item { // Two names may have one position.
			i++
		}
		ring = slices.Delete(ring, i, i+1)
		if cap(ring) > 4*len(ring) {
			ring = slices.Clone(ring)
		}
		rs[n] = ring
	}
}

func (rs rings[T]) empty() bool { return len(rs[0]) == 0 }

// before returns the item that comes just before the one with that name in ring n.
func (rs rings[T]) before(name []byte, n int) T {
	ring := rs[n]
	return ring[(search(ring, position(name, n))+len(ring)-1)%len(ring)].item
}

// from yields up to lookAhead items of ring n, starting at the position of name. If an item has that name, it comes
// first.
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
