package filehash

import (
	"cmp"
	"slices"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
)

// guesser works out from an upload's bundles what its files contain, before the manifest says so. It supposes that
// each file was edited in place, so that no bytes after its header have moved.
//
// The stock client reads several files at once, and collects each one's new chunks in file order. It sends them as a
// bundle whenever they fill one. What is left at a file's end is sent together with the ends of other files. So a full
// bundle is from the middle of one file, and every file in any other bundle has ended.
//
// A bundle does not say which files its chunks are from, or where they go. Three things show it:
//
//   - A run of new chunks starts at the same offset as some old chunk, and the edit lies further in. So its first chunk
//     has the same lead, or first bytes, as that old chunk. Such a chunk is called an anchor.
//   - A file's first chunk starts with the bytes that the client announced.
//   - A run ends on a boundary between old chunks. Chunks that are put in the wrong place do so once in 65,536 times.
//
// The last one places the chunks before a file's first anchor in a bundle, and whole bundles from the middle of a long
// run, which have no anchor.
type guesser struct {
	drafts  []*draft
	anchors []anchor         // the first is unused
	byLead  map[uint64]int32 // the last of the anchors with each lead
	starts  map[start]bool   // those of the new versions
	bundles int              // how many have arrived
	waiting []run            // the latest chunks that could not be placed, in order of arrival
	steps   int64            // how many more the search may take; see bytesPerStep
}

// Bundles can be made so that the search takes hours. So it gets one step for this many bytes that have arrived, of
// which it can save up mostSteps, and forgets the waiting chunks when it has none left.
const (
	bytesPerStep = 16
	mostSteps    = xet.MaxBundleDecoded / bytesPerStep
)

// anchor is an old chunk other than a file's first.
type anchor struct {
	draft, chunk int32
	before       int32 // the anchor before it with the same lead, or 0
}

// maxTwins is how many old chunks with one lead are looked at. Files may repeat each other's tensors.
const maxTwins = 32

// start describes how a file starts.
type start struct {
	Lead    uint64 // as in bundle.Table.Lead
	Opening uint64 // as in upload.Opening, or zero if it is not known
}

// arrived is a bundle of the upload.
type arrived struct {
	ref      bundle.Ref
	table    bundle.Table
	openings []uint64
	number   int // in order of arrival, from 1
}

// startsAt returns the two forms of start that a file would have if it began with a chunk.
func (a *arrived) startsAt(chunk int) []start {
	return []start{{a.table.Lead(chunk), a.openings[chunk]}, {a.table.Lead(chunk), 0}}
}

// maxWaiting is small because every subset of the waiting bundles may be tried.
const maxWaiting = 12

// newGuesser returns a guesser for old versions of about this size in all.
func newGuesser(size int64) *guesser {
	return &guesser{anchors: make([]anchor, 1, 1+size>>16), byLead: make(map[uint64]int32, size>>16), starts: map[start]bool{}}
}

// expect adds a file. Call addOld for each of its old terms, in order, before the next call.
func (g *guesser) expect(old fileread.Layout, e edit) *draft {
	d := &draft{old: old, offsets: []int64{0}, start: e.Start, growth: e.Size - old.Size()}
	g.drafts = append(g.drafts, d)
	return d
}

func (g *guesser) addOld(d *draft, t files.Term, table bundle.Table) {
	if len(d.firsts) == 0 {
		oldLead := table.Lead(int(t.Start))
		d.start = cmp.Or(d.start, start{Lead: oldLead})
		d.sameStart, g.starts[d.start] = d.start.Lead == oldLead && d.growth == 0, true
	}
	d.firsts = append(d.firsts, len(d.offsets)-1)
	for c := int(t.Start); c < int(t.End); c++ {
		chunk, lead := len(d.offsets)-1, table.Lead(c)
		d.offsets = append(d.offsets, d.offsets[chunk]+int64(fileread.ChunkSize(table, c)))
		if chunk > 0 {
			g.anchors = append(g.anchors, anchor{int32(len(g.drafts) - 1), int32(chunk), g.byLead[lead]})
			g.byLead[lead] = int32(len(g.anchors) - 1)
		}
	}
}

func (g *guesser) finished() bool {
	return !slices.ContainsFunc(g.drafts, func(d *draft) bool { return !d.ended })
}

// add takes a bundle of the upload, and returns the drafts that have grown. Bundles can overtake each other, so it
// tries the chunks that are waiting again, for as long as any find a place.
func (g *guesser) add(ref bundle.Ref, table bundle.Table, openings []uint64) (grown []*draft) {
	g.bundles++
	g.waiting = append(g.waiting, run{&arrived{ref, table, openings, g.bundles}, 0, table.Chunks()})
	g.steps = min(g.steps+int64(table.DecodedOffset(table.Chunks()))/bytesPerStep, mostSteps)
	for g.placeSome() {
	}
	if g.steps < 0 {
		g.waiting = nil
	}
	g.waiting = slices.Delete(g.waiting, 0, max(len(g.waiting)-maxWaiting, 0))
	for _, d := range g.drafts {
		if len(d.fresh.Terms) > 0 {
			grown = append(grown, d)
		}
	}
	return grown
}

// waitingSize is the memory of the bundles that still have waiting chunks.
func (g *guesser) waitingSize() (n int64) {
	for i, r := range g.waiting {
		if i == 0 || g.waiting[i-1].arrived != r.arrived {
			n += tablesSize(r.table, r.openings)
		}
	}
	return n
}

// placeSome places one file's chunks of one waiting run, and reports whether it could.
func (g *guesser) placeSome() bool {
	for _, r := range g.waiting {
		for from := r.start; from < r.end && g.steps >= 0; from = g.nextClue(r.from(from + 1)) {
			f, ok := g.owner(r.from(from))
			if !ok {
				continue
			}
			if !f.draft.started {
				f.draft.at = -f.draft.growth
			}
			for _, m := range f.middle {
				f.draft.appendNew(m)
			}
			end := g.follow(f.draft, r.from(from), f.anchored)
			g.waiting = slices.DeleteFunc(g.waiting, func(w run) bool { return slices.Contains(f.middle, w) })
			i := slices.Index(g.waiting, r)
			rest := slices.DeleteFunc([]run{r.upTo(from), r.from(end)}, func(w run) bool { return w.start == w.end })
			g.waiting = slices.Replace(g.waiting, i, i+1, rest...)
			return true
		}
	}
	return false
}

// anchorsAt returns the drafts for which a chunk is an anchor that still lies ahead, each with the nearest such offset.
func (g *guesser) anchorsAt(r run, chunk int) (offsets map[*draft]int64) {
	g.steps--
	for i, n := g.byLead[r.table.Lead(chunk)], 0; i != 0 && n < maxTwins; i, n = g.anchors[i].before, n+1 {
		g.steps--
		if d := g.drafts[g.anchors[i].draft]; !d.ended && d.offsets[g.anchors[i].chunk] >= d.at {
			if offsets == nil {
				offsets = map[*draft]int64{}
			}
			offsets[d] = d.offsets[g.anchors[i].chunk]
		}
	}
	return offsets
}

// isClue reports whether a chunk is an anchor, or may start a file.
func (g *guesser) isClue(r run, chunk int) bool {
	return g.anchorsAt(r, chunk) != nil || slices.ContainsFunc(r.startsAt(chunk), func(s start) bool { return g.starts[s] })
}

// nextClue returns the first chunk of r that is a clue, or else r.end.
func (g *guesser) nextClue(r run) int {
	for r.start < r.end && !g.isClue(r, r.start) {
		r.start++
	}
	return r.start
}

// isMiddle reports whether r is a whole bundle with no room for another chunk.
func (r run) isMiddle() bool {
	return r.start == 0 && r.end == r.table.Chunks() &&
		(r.size()+xet.MaxChunkLen > xet.MaxBundleDecoded || r.end == xet.MaxBundleChunks)
}

// fit is a way in which a draft could go on with some chunks.
type fit struct {
	draft    *draft
	middle   []run // the waiting bundles that come first
	anchored bool  // it has an anchor among those chunks; otherwise its file ends at the next clue
}

// owner finds the draft that goes on with r's first chunk. It tries the surest ways first, and fails if one of them fits
// several drafts.
func (g *guesser) owner(r run) (_ fit, ok bool) {
	var fits []fit
	// reach tries the drafts that have an anchor at a chunk.
	reach := func(chunk int) {
		for d, offset := range g.anchorsAt(r, chunk) {
			if middle, ok := g.bridge(d, r.upTo(chunk), offset, true); ok {
				fits = append(fits, fit{d, middle, true})
			}
		}
	}
	reach(r.start)
	if len(fits) == 0 {
		for d := range g.anchorsAt(r, r.start) {
			if !d.started && d.sameStart {
				fits = append(fits, fit{d, nil, true})
			}
		}
	}
	next := g.nextClue(r.from(r.start + 1))
	if len(fits) == 0 && next < r.end {
		reach(next)
	}
	if len(fits) == 0 && (next < r.end || !r.isMiddle()) {
		for _, d := range g.drafts {
			if d.ended || d.started && !d.anchored {
				continue
			}
			if middle, ok := g.bridge(d, r.upTo(next), d.offsets[len(d.offsets)-1], d.anchored); ok {
				fits = append(fits, fit{d, middle, false})
			}
		}
	}
	if len(fits) != 1 {
		return fit{}, false
	}
	return fits[0], true
}

// bridge looks for waiting bundles that, followed by last, take a draft to a boundary no later than limit. It tries
// none unless long is set.
func (g *guesser) bridge(d *draft, last run, limit int64, long bool) (middle []run, ok bool) {
	var candidates []run
	for _, w := range g.waiting {
		if long && w.isMiddle() && w.number > d.after && w.arrived != last.arrived && len(candidates) < maxWaiting {
			candidates = append(candidates, w)
		}
	}
	for subset := 0; subset < 1<<len(candidates) && g.steps >= 0; subset++ {
		g.steps--
		middle = middle[:0]
		end := d.at + last.size()
		for i, w := range candidates {
			if subset>>i&1 != 0 {
				middle, end = append(middle, w), end+w.size()
			}
		}
		if !d.started {
			first := append(middle, last)[0]
			end -= d.growth
			if first.start == first.end || !slices.Contains(first.startsAt(first.start), d.start) {
				continue
			}
		}
		if end <= limit && d.onBoundary(end) {
			return middle, true
		}
	}
	return nil, false
}

// follow appends a draft's chunks from the start of r, and returns where they end. It ends the draft unless they are
// from the middle of its file.
func (g *guesser) follow(d *draft, r run, anchored bool) (end int) {
	if !anchored {
		end = g.nextClue(r.from(r.start + 1))
		d.appendNew(r.upTo(end))
		d.finish()
		return end
	}
	d.anchored = true
	// The run that begins at from is to go at offset, and has reached a boundary at closed. It is appended only once it is over,
	// since a run that ends on no boundary shows that the guess is wrong.
	from, offset, closed := r.start, d.at, -1
	flush := func(end int) {
		if offset > d.at {
			d.keepOld(offset)
		}
		d.appendNew(run{r.arrived, from, end})
	}
	for end = r.start; end <= r.end; end++ {
		at := offset + run{r.arrived, from, end}.size()
		if !d.onBoundary(at) {
			continue
		}
		closed = end
		if end == r.end {
			break
		}
		if next, ok := g.anchorsAt(r, end)[d]; ok && next >= at {
			flush(end)
			from, offset = end, next
		} else if end > r.start && g.isClue(r, end) {
			break
		}
	}
	switch {
	case end >= r.end && r.isMiddle():
		flush(r.end)
		return r.end
	case closed > from:
		flush(closed)
		d.finish()
		return closed
	}
	d.ended = true
	return from + 1
}
