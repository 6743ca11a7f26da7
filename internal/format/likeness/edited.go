package likeness

// When a few rows of a tensor are edited, a client sends only the chunks that have them. Those are too short for a search, which
// needs neighbouring leads. But each starts with the very lead of an old chunk, and ends where an old chunk does.

import "granary/internal/format/bundle"

const (
	// longestEdit is the most chunks, new or old, from the boundary before an edit to the first that is the same again.
	longestEdit = 4
	// editedShare is a guess at the size of their patch, of which the tables show nothing.
	editedShare = 0.25
)

// editedChunks returns the runs of a bundle's chunks that have taken the place of old ones.
func (x *Index) editedChunks(table bundle.Table) (runs []run) {
	for i := 0; i < table.Chunks(); i++ {
		if i > 0 && table.Lead(i-1) == table.Lead(i) || i+1 < table.Chunks() && table.Lead(i+1) == table.Lead(i) {
			continue // one number again and again, which is cut alike everywhere
		}
		key, end := keyOf(table.Lead(i)), 0
		slot, _ := x.slotOf(key)
		var best hit
		for c, twins := int(slot.last)-1, 0; c >= 0 && key != 0 && twins < mostTwins; c, twins = int(x.chunks[c].before)-1, twins+1 {
			if x.chunks[c].lead == table.Lead(i) {
				h := hit{c, table.DecodedOffset(i)}
				if same := x.sameBoundary(table, i, h); same > 0 {
					best, end = h, same // of several, the last to be tried is the earliest
				}
			}
		}
		if end > 0 {
			runs = append(runs, run{hit: best, first: best.chunk, from: best.offset, to: table.DecodedOffset(end), share: editedShare})
			i = end - 1
		}
	}
	return runs
}

// sameBoundary returns the first chunk after the one of a hit that starts where an old chunk would, or zero.
func (x *Index) sameBoundary(table bundle.Table, first int, h hit) int {
	for i := first + 1; i <= min(first+longestEdit, table.Chunks()); i++ {
		for c := h.chunk + 1; c <= min(h.chunk+longestEdit, len(x.chunks)-1); c++ {
			if x.offsetOf(c, h) == table.DecodedOffset(i) {
				return i
			}
		}
	}
	return 0
}
