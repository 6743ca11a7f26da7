package repair

// A patch names the bytes of its base by their decoded offsets, which only the base's chunk table has. This file works them out
// again. A mistake can do no harm, since what a patch rebuilds is checked against its own table.

import (
	"maps"
	"math"
	"slices"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
)

// distances returns the decoded bytes from the start of one chunk to that of each other which runs of known size connect with it.
func (r *remains) distances(from int) map[int]int {
	touching := map[int][]files.Term{}
	for _, t := range r.sizes {
		touching[int(t.Start)], touching[int(t.End)] = append(touching[int(t.Start)], t), append(touching[int(t.End)], t)
	}
	distances := map[int]int{from: 0}
	for next := []int{from}; len(next) > 0; next = next[1:] {
		for _, t := range touching[next[0]] {
			other, size := int(t.End), int(t.Size)
			if other == next[0] {
				other, size = int(t.Start), -size
			}
			if _, known := distances[other]; !known {
				distances[other], next = distances[next[0]]+size, append(next, other)
			}
		}
	}
	return distances
}

// layOut returns a table that has each found chunk at its number and its decoded offset. It lacks those whose offset is unknown.
func (r *remains) layOut() (table bundle.Table) {
	offsets := r.distances(0)
	for i := range 8 * len(r.chunks) {
		var entry bundle.Entry
		if end, known := offsets[i+1]; known && r.chunks.Has(i) {
			entry = r.found[i].entry()
		} else if known {
			entry.Len = max(end-table.DecodedOffset(i), 0)
		}
		table = table.AppendEntry(entry)
	}
	return table
}

// alignWith works out the offset of the first chunk that a patch needs, if no recipe tells the size of some chunks before it.
//
// The patch's lowest offset lies in that chunk. Of the places that this leaves, it takes the one at which the two bundles are most
// often cut at the same point. Chunks are cut by their content, so two versions share many cuts, and at least a file's start and end.
func (r *remains) alignWith(x *pack.Index, base pack.Base) {
	const votesOfAnEnd = 3 // more than chance gives any place
	first := 0
	for first < 8*len(base.Chunks) && !base.Chunks.Has(first) {
		first++
	}
	distances := r.distances(first)
	if _, known := distances[0]; known || !r.chunks.Has(first) {
		return
	}
	lowest, cutsOfPatch := cutsIn(x, base)
	cuts, length := slices.Sorted(maps.Values(distances)), r.found[first].entry().Len
	votes, best := map[int]int{}, 0
	for _, cut := range cutsOfPatch {
		for i, _ := slices.BinarySearch(cuts, cut-lowest); i < len(cuts) && cut-cuts[i] > max(lowest-length, -cuts[0]); i++ {
			offset := cut - cuts[i]
			if i == 0 || i == len(cuts)-1 {
				votes[offset] += votesOfAnEnd
			} else {
				votes[offset]++
			}
			if votes[offset] > votes[best] {
				best = offset
			}
		}
	}
	if votes[best] >= votesOfAnEnd {
		r.sizes = append(r.sizes, files.Term{End: uint32(first), Size: uint32(best)})
	}
}

// cutsIn returns the lowest offset of a base that a patch reads, and the offsets that correspond to the ends of its segments and chunks.
func cutsIn(x *pack.Index, base pack.Base) (lowest int, cuts []int) {
	own := make([]int, x.Table.Chunks()+1)
	for i := range own {
		own[i] = x.Table.DecodedOffset(i)
	}
	lowest, name := math.MaxInt, base.Hash.String()
	for _, s := range x.Plan {
		if s.Base != name {
			continue
		}
		from, there := int(s.Offset), int(s.BaseOffset)
		lowest, cuts = min(lowest, there), append(cuts, there, there+s.Len)
		after, _ := slices.BinarySearch(own, from+1)
		last, _ := slices.BinarySearch(own, from+s.Len)
		for _, cut := range own[after-1 : min(last+1, len(own))] {
			cuts = append(cuts, cut-from+there)
		}
	}
	slices.Sort(cuts)
	return lowest, slices.Compact(cuts)
}
