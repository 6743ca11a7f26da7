package filehash

import (
	"slices"
	"sort"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
)

// draft is a guess at how the next version of a file starts. It is built from runs of new chunks, and the old version's
// chunks between them. All offsets are the old version's.
type draft struct {
	old     fileread.Layout
	offsets []int64 // where each old chunk starts, and then where the file ends
	firsts  []int   // the number of each old term's first chunk

	start start // of the new version
	// growth is how much longer the new version is. All of that is put down to its header, so the first run starts at
	// the offset -growth.
	growth    int64
	sameStart bool // the new version may start with the old one's first chunk

	at       int64 // the offset that the guess has reached
	started  bool
	anchored bool // one of its runs has had an anchor, so the file really is an edit
	ended    bool // nothing more can be guessed
	after    int  // the number of the last bundle that it has used

	fresh fileread.Layout // the part of the guess that has not been taken yet
}

// run is chunks [start, end) of a new bundle.
type run struct {
	*arrived
	start, end int
}

func (r run) size() int64 {
	return int64(r.table.DecodedOffset(r.end) - r.table.DecodedOffset(r.start))
}

func (r run) upTo(end int) run { return run{r.arrived, r.start, end} }

func (r run) from(start int) run { return run{r.arrived, start, r.end} }

// onBoundary reports whether an old chunk starts at the offset, or the old version ends there.
func (d *draft) onBoundary(offset int64) bool {
	_, found := slices.BinarySearch(d.offsets, offset)
	return found
}

func (d *draft) appendNew(r run) {
	d.started, d.after, d.at = true, r.number, d.at+r.size()
	d.append(r.ref, r.start, r.end)
}

// keepOld appends the old chunks from the end of the guess, which is on a boundary, up to another boundary.
func (d *draft) keepOld(offset int64) {
	from, _ := slices.BinarySearch(d.offsets, d.at)
	to, _ := slices.BinarySearch(d.offsets, offset)
	for i := sort.SearchInts(d.firsts, from+1) - 1; from < to; i++ {
		t := d.old.Terms[i]
		start := int(t.Start) + from - d.firsts[i]
		end := min(int(t.End), start+to-from)
		d.append(d.old.Refs[t.Bundle], start, end)
		from += end - start
	}
	d.at = offset
}

// finish appends the rest of the old version.
func (d *draft) finish() {
	d.keepOld(d.offsets[len(d.offsets)-1])
	d.ended = true
}

// append leaves the terms' sizes out, since their tables give them.
func (d *draft) append(ref bundle.Ref, start, end int) {
	if start == end {
		return
	}
	l := &d.fresh
	if n := len(l.Terms) - 1; n >= 0 && l.Refs[l.Terms[n].Bundle] == ref && l.Terms[n].End == uint32(start) {
		l.Terms[n].End = uint32(end)
		return
	}
	// Edits mostly go back and forth between an old bundle and a new one, so only the last two are looked at.
	recent := max(len(l.Refs)-2, 0)
	index := slices.Index(l.Refs[recent:], ref)
	if index < 0 {
		index, l.Refs = len(l.Refs)-recent, append(l.Refs, ref)
	}
	l.Terms = append(l.Terms, files.Term{Bundle: uint32(recent + index), Start: uint32(start), End: uint32(end)})
}

// take returns what has been added to the guess since the last call.
func (d *draft) take() (part fileread.Layout) {
	part, d.fresh = d.fresh, fileread.Layout{}
	return part
}
