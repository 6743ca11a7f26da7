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
//   - A file's first chunk has the lead that the client announced, which other files may share.
//   - A run ends on a boundary between old chunks. Chunks that are put in the wrong place do so once in 65,536 times.
//
// The last one places the chunks before a file's first anchor in a bundle, and whole bundles from the middle of a long
// run, which have no anchor.
type guesser struct {
	drafts  []*draft
	anchors map[uint64]anchor // by lead
	leads   map[uint64]bool   // those of the new versions' first chunks
	bundles int               // how many have arrived
	waiting []run             // the latest chunks that could not be placed, in order of arrival
}

// anchor is an old chunk. A chunk of 0 is no use as one: that is a file's first, or stands for several with one lead.
type anchor struct{ draft, chunk int32 }

// arrived is a bundle of the upload.
type arrived struct {
	ref    bundle.Ref
	table  bundle.Table
	number int // in order of arrival, from 1
}

// maxWaiting is small because every subset of the waiting bundles may be tried.
const maxWaiting = 12

// newGuesser returns a guesser for old versions of about this size in all.
func newGuesser(size int64) *guesser {
	return &guesser{anchors: make(map[uint64]anchor, size>>16), leads: map[uint64]bool{}}
}

// expect adds a file. Call addOld for each of its old terms, in order, before the next call.
func (g *guesser) expect(old fileread.Layout, e edit) *draft {
	d := &draft{old: old, offsets: []int64{0}, lead: e.Lead, growth: e.Size - old.Size()}
	g.drafts = append(g.drafts, d)
	return d
}

func (g *guesser) addOld(d *draft, t files.Term, table bundle.Table) {
	if len(d.firsts) == 0 {
		oldLead := table.Lead(int(t.Start))
		d.lead = cmp.Or(d.lead, oldLead)
		d.sameStart, g.leads[d.lead] = d.lead == oldLead && d.growth == 0, true
	}
	d.firsts = append(d.firsts, len(d.offsets)-1)
	for c := int(t.Start); c < int(t.End); c++ {
		chunk, lead := len(d.offsets)-1, table.Lead(c)
		d.offsets = append(d.offsets, d.offsets[chunk]+int64(fileread.ChunkSize(table, c)))
		if _, taken := g.anchors[lead]; taken {
			chunk = 0
		}
		g.anchors[lead] = anchor{int32(len(g.drafts) - 1), int32(chunk)}
	}
}

func (g *guesser) finished() bool {
	return !slices.ContainsFunc(g.drafts, func(d *draft) bool { return !d.ended })
}

// add takes a bundle of the upload, and returns the drafts that have grown. Bundles can overtake each other, so it
// tries the chunks that are waiting again, for as long as any find a place.
func (g *guesser) add(ref bundle.Ref, table bundle.Table) (grown []*draft) {
	g.bundles++
	g.waiting = append(g.waiting, run{&arrived{ref, table, g.bundles}, 0, table.Chunks()})
	for g.placeSome() {
	}
	g.waiting = slices.Delete(g.waiting, 0, max(len(g.waiting)-maxWaiting, 0))
	for _, d := range g.drafts {
		if len(d.fresh.Terms) > 0 {
			grown = append(grown, d)
		}
	}
	return grown
}

// placeSome places one file's chunks of one waiting run, and reports whether it could.
func (g *guesser) placeSome() bool {
	for _, r := range g.waiting {
		for start := r.start; start < r.end; start = g.nextStart(r.from(start + 1)) {
			d, middle, anchored := g.owner(r.from(start))
			if d == nil {
				continue
			}
			if !d.started && (len(middle) > 0 || !anchored || r.table.Lead(start) == d.lead) {
				d.at = -d.growth
			}
			for _, m := range middle {
				d.appendNew(m)
			}
			end := g.follow(d, r.from(start), anchored)
			g.waiting = slices.DeleteFunc(g.waiting, func(w run) bool { return slices.Contains(middle, w) })
			i := slices.Index(g.waiting, r)
			rest := slices.DeleteFunc([]run{r.upTo(start), r.from(end)}, func(w run) bool { return w.start == w.end })
			g.waiting = slices.Replace(g.waiting, i, i+1, rest...)
			return true
		}
	}
	return false
}

// anchorAt returns the draft for which a chunk is an anchor that still lies ahead, and the anchor's offset.
func (g *guesser) anchorAt(table bundle.Table, chunk int) (*draft, int64) {
	a := g.anchors[table.Lead(chunk)]
	if a.chunk == 0 {
		return nil, 0
	}
	if d := g.drafts[a.draft]; !d.ended && d.offsets[a.chunk] >= d.at {
		return d, d.offsets[a.chunk]
	}
	return nil, 0
}

// nextStart returns the first chunk of r that is an anchor or may start a file, or else r.end.
func (g *guesser) nextStart(r run) int {
	for ; r.start < r.end; r.start++ {
		if d, _ := g.anchorAt(r.table, r.start); d != nil || g.leads[r.table.Lead(r.start)] {
			break
		}
	}
	return r.start
}

// isMiddle reports whether r is a whole bundle with no room for another chunk.
func (r run) isMiddle() bool {
	return r.start == 0 && r.end == r.table.Chunks() &&
		(r.size()+xet.MaxChunkLen > xet.MaxBundleDecoded || r.end == xet.MaxBundleChunks)
}

// owner finds the draft that goes on with r's first chunk, and the waiting bundles that come in between. anchored says
// that the draft has an anchor in r. Otherwise its file ends at r's next start.
func (g *guesser) owner(r run) (_ *draft, middle []run, anchored bool) {
	if d, _ := g.anchorAt(r.table, r.start); d != nil && !d.started && d.sameStart {
		return d, nil, true
	}
	next := g.nextStart(r)
	if next == r.start && g.leads[r.table.Lead(next)] {
		next = g.nextStart(r.from(next + 1))
	}
	if next < r.end {
		if d, offset := g.anchorAt(r.table, next); d != nil {
			if middle, ok := g.bridge(d, r.upTo(next), offset, true); ok {
				return d, middle, true
			}
		}
	}
	if next == r.start || next == r.end && r.isMiddle() {
		return nil, nil, false
	}
	// There is less to go by for a file that has no anchor here, so exactly one must fit.
	var only *draft
	for _, d := range g.drafts {
		if d.ended || d.started && !d.anchored {
			continue
		}
		if m, ok := g.bridge(d, r.upTo(next), d.offsets[len(d.offsets)-1], d.anchored); ok {
			if only != nil {
				return nil, nil, false
			}
			only, middle = d, m
		}
	}
	return only, middle, false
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
	for subset := range 1 << len(candidates) {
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
			if first.start == first.end || first.table.Lead(first.start) != d.lead {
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
		end = g.nextStart(r.from(r.start + 1))
		d.appendNew(r.upTo(end))
		d.finish()
		return end
	}
	d.anchored = true
	// The run from start is to go at offset, and has reached a boundary at closed. It is appended only once it is over,
	// since a run that ends on no boundary shows that the guess is wrong.
	start, offset, closed := r.start, d.at, -1
	flush := func(end int) {
		if offset > d.at {
			d.keepOld(offset)
		}
		d.appendNew(run{r.arrived, start, end})
	}
	for end = r.start; end <= r.end; end++ {
		at := offset + run{r.arrived, start, end}.size()
		if !d.onBoundary(at) {
			continue
		}
		closed = end
		if end == r.end {
			break
		}
		if other, next := g.anchorAt(r.table, end); other == d && next >= at {
			flush(end)
			start, offset = end, next
		} else if end > r.start && (other != nil || g.leads[r.table.Lead(end)]) {
			break
		}
	}
	switch {
	case end >= r.end && r.isMiddle():
		flush(r.end)
		return r.end
	case closed > start:
		flush(closed)
		d.finish()
		return closed
	}
	d.ended = true
	return start + 1
}
