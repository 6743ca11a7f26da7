package filehash

import (
	"math/bits"
	"slices"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
)

// splicer guesses the start of a file's next version from the old version and the bundles that an
// upload sends, supposing that the file was edited in place.
//
// A bundle holds runs of new chunks, in file order, but does not say where they go, or in which
// file. A run starts where an old chunk did, and the edit lies further on, so its first chunk has
// the same leading bytes (the lead) as that old chunk. Such a chunk is called an anchor. A run
// ends on a boundary between old chunks, and the old chunks are kept from there to the next
// anchor.
//
// A bundle from the middle of a long run has no anchor. The chance of ending on a boundary by
// accident is 1 in 65,536, so that test also tells which such bundles belong to this file.
type splicer struct {
	guess fileread.Layout
	lost  bool // the upload is not such an edit: no more can be guessed

	offsets []int64          // of each old chunk, and of the end
	places  []files.Term     // of each old chunk
	leads   map[uint64]int32 // the old chunk with each lead, or 0 for none, several, or a header that other files share

	at       int64    // the guess's length
	unplaced []newRun // the latest bundles that had no anchor
}

// maxUnplaced is small because endRun tries every subset of the unplaced bundles.
const maxUnplaced = 10

// newRun is chunks [start, end) of a new bundle.
type newRun struct {
	ref        bundle.Ref
	table      bundle.Table
	start, end int
}

func (p newRun) Size() int64 {
	return int64(p.table.DecodedOffset(p.end) - p.table.DecodedOffset(p.start))
}

func newSplicer(oldRefs []bundle.Ref) *splicer {
	return &splicer{guess: fileread.Layout{Refs: slices.Clip(oldRefs)}, offsets: []int64{0}, leads: map[uint64]int32{}}
}

// addOld adds a term of the old version. Call it for each term, in order, before addNew.
func (s *splicer) addOld(t files.Term, table bundle.Table) {
	for c := t.Start; c < t.End; c++ {
		index, lead, size := len(s.places), table.Lead(int(c)), fileread.ChunkSize(table, int(c))
		s.places = append(s.places, files.Term{Bundle: t.Bundle, Start: c, End: c + 1, Size: uint32(size)})
		s.offsets = append(s.offsets, s.offsets[index]+int64(size))
		if _, taken := s.leads[lead]; taken {
			index = 0
		}
		s.leads[lead] = int32(index)
	}
}

// addNew takes a bundle of the upload, and reports whether the guess has grown.
func (s *splicer) addNew(ref bundle.Ref, table bundle.Table) bool {
	before, all := s.at, newRun{ref, table, 0, table.Chunks()}
	first := s.nextAnchor(all)
	if first == all.end {
		s.unplaced = append(s.unplaced[max(len(s.unplaced)+1-maxUnplaced, 0):], all)
		return false
	}
	s.endRun(newRun{ref, table, 0, first}, s.anchor(table, first))
	for start := first; start < all.end && !s.lost; {
		// A bundle may end with other files' chunks, but only once this file has no more.
		run, anchor := newRun{ref, table, start, s.nextAnchor(newRun{ref, table, start + 1, all.end})}, s.anchor(table, start)
		s.lost = !s.onBoundary(s.at) || anchor < s.at
		if !s.lost {
			s.keepOld(anchor)
			s.appendNew(run)
		}
		start = run.end
	}
	return s.at > before
}

// anchor is the offset of the old chunk with chunk c's lead, or 0.
func (s *splicer) anchor(table bundle.Table, c int) int64 { return s.offsets[s.leads[table.Lead(c)]] }

// nextAnchor finds the first chunk of p that anchors beyond the guess, or p.end.
func (s *splicer) nextAnchor(p newRun) int {
	for p.start < p.end && s.anchor(p.table, p.start) < max(s.at, 1) {
		p.start++
	}
	return p.start
}

func (s *splicer) onBoundary(offset int64) bool {
	_, found := slices.BinarySearch(s.offsets, offset)
	return found
}

// endRun appends some of the unplaced bundles and then last, if that ends on a
// boundary no later than limit. Otherwise last belongs to another file, which
// is fine unless a run is open.
func (s *splicer) endRun(last newRun, limit int64) {
	unplaced := s.unplaced
	s.unplaced = nil
	if last.start == last.end && s.onBoundary(s.at) {
		return
	}
	for subset := range 1 << len(unplaced) {
		parts, end := make([]newRun, 0, bits.OnesCount(uint(subset))+1), s.at+last.Size()
		for i, p := range unplaced {
			if subset>>i&1 != 0 {
				parts, end = append(parts, p), end+p.Size()
			}
		}
		if end <= limit && s.onBoundary(end) {
			for _, p := range append(parts, last) {
				s.appendNew(p)
			}
			return
		}
	}
	s.lost = !s.onBoundary(s.at)
}

func (s *splicer) appendNew(p newRun) {
	if p.start == p.end {
		return
	}
	if n := len(s.guess.Refs); s.guess.Refs[n-1] != p.ref {
		s.guess.Refs = append(s.guess.Refs, p.ref)
	}
	s.append(files.Term{Bundle: uint32(len(s.guess.Refs) - 1), Start: uint32(p.start), End: uint32(p.end), Size: uint32(p.Size())})
}

// keepOld appends the old chunks from the end of the guess, which is on a boundary, up to offset.
func (s *splicer) keepOld(offset int64) {
	for i, _ := slices.BinarySearch(s.offsets, s.at); s.at < offset; i++ {
		s.append(s.places[i])
	}
}

func (s *splicer) append(t files.Term) {
	s.at += int64(t.Size)
	if n := len(s.guess.Terms) - 1; n >= 0 && s.guess.Terms[n].Bundle == t.Bundle && s.guess.Terms[n].End == t.Start {
		s.guess.Terms[n].End = t.End
		s.guess.Terms[n].Size += t.Size
		return
	}
	s.guess.Terms = append(s.guess.Terms, t)
}
