package shardio

// This file chooses among shards that all authenticate for the same slot. Only a rebuild can tell which of them is right.

import (
	"cmp"
	"iter"
	"slices"

	"granary/internal/format/erasure"
)

// mostChoices bounds the search through rivals. It covers two in each of ten slots.
const mostChoices = 1 << 10

// bySlot groups shards by their index, with the largest groups first. Each group is in the order of its attempts.
func bySlot(have []shardBlocks) [][]shardBlocks {
	slots := make([][]shardBlocks, erasure.Shards)
	for _, shard := range slices.SortedFunc(slices.Values(have), func(a, b shardBlocks) int { return cmp.Compare(a.attempt, b.attempt) }) {
		slots[shard.index] = append(slots[shard.index], shard)
	}
	slices.SortStableFunc(slots, func(a, b []shardBlocks) int { return len(b) - len(a) })
	return slices.DeleteFunc(slots, func(rivals []shardBlocks) bool { return len(rivals) == 0 })
}

// preferring takes from each slot the shard that an attempt wrote, or else the first.
func preferring(attempt uint64, slots [][]shardBlocks) (chosen []shardBlocks) {
	for _, rivals := range slots {
		chosen = append(chosen, rivals[max(slices.IndexFunc(rivals, func(s shardBlocks) bool { return s.attempt == attempt }), 0)])
	}
	return chosen
}

// setsOfRivals yields every choice for the first ten slots, up to mostChoices, and then the likely sets of each attempt.
func setsOfRivals(slots [][]shardBlocks) iter.Seq[[]shardBlocks] {
	return func(yield func([]shardBlocks) bool) {
		if len(slots) < erasure.Data {
			return
		}
		for choice := range mostChoices {
			var ten []shardBlocks
			for _, rivals := range slots[:erasure.Data] {
				ten, choice = append(ten, rivals[choice%len(rivals)]), choice/len(rivals)
			}
			if choice > 0 { // They have all been tried.
				break
			} else if !yield(ten) {
				return
			}
		}
		var attempts []uint64
		for _, rivals := range slots {
			for _, later := range rivals[1:] {
				attempts = append(attempts, later.attempt)
			}
		}
		slices.Sort(attempts)
		for _, attempt := range slices.Compact(attempts) {
			for ten := range likelySets(preferring(attempt, slots)) {
				if !yield(ten) {
					return
				}
			}
		}
	}
}
