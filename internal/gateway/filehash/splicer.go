package filehash

import (
	"math/bits"
	"slices"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
)

// splicer guesses how the next version of a file starts. It works from the old version and the bundles that an
// upload sends, and supposes that the file was edited in place, so that no bytes have moved.
//
// A bundle contains runs of new chunks in file order, but does not say where they go, or in which file. The splicer
// finds out from the chunks' leads, which are their first bytes. A run starts at the same offset as some old chunk,
// and the edit lies further in, so the run's first chunk has the same lead as that old chunk. Such a chunk is
// called an anchor. A run ends on a boundary between old chunks. From there to the next anchor, the file is
// unchanged.
//
// A bundle from the middle of a long run has no anchor. It is taken to belong to this file if, with it, the run
// ends on a boundary. The chance of that happening by accident is 1 in 65,536.
type splicer struct {
	guess fileread.Layout
	lost  bool // the upload is not an edit in place, so nothing more can be guessed

	offsets []int64      // where each old chunk starts in the file, and then where the file ends
	places  []files.Term // where each old chunk is stored, as a term of its own
	// leads gives the index of the old chunk with each lead. It is 0 for a lead that is no use as an anchor: one
	// that no chunk has, that several have, or that the first chunk has, whose header other files may share.
	leads map[uint64]int32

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
		// The bundle may go on with chunks of other files, but only after the last new chunk of this file.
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

// anchor returns the offset of the old chunk that has the same lead as chunk c, or 0 if there is none.
func (s *splicer) anchor(table bundle.Table, c int) int64 { return s.offsets[s.leads[table.Lead(c)]] }

// nextAnchor returns the first chunk of p that is an anchor at or beyond the end of the guess, or p.end if there is
// none.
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

// endRun tries to finish the current run of new chunks with last, which is the chunks before a bundle's first
// anchor. It looks for a subset of the unplaced bundles that, followed by last, ends on a boundary no later than
// limit, and appends them. If there is none, last belongs to another file. That is fine if the guess already ends
// on a boundary, and otherwise the splicer is lost.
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
