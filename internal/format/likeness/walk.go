package likeness

// This file plans a file whose layout has changed. It goes on with each pairing for as long as that holds, and searches where it ends.
// What is left over on both sides, which is the small tensors, is then searched again with a finer index.

import (
	"cmp"
	"slices"

	"granary/internal/format/patch"
)

const (
	// A walk may search leastWork offsets, a quarter of its file's, and workPerFound for each byte that has got a base.
	// A small file has mostWorkPerByte in place of leastWork.
	leastWork, mostWorkPerByte = 16 << 20, 8
	// mostSegments bounds a file's plan.
	mostSegments = 1 << 16
	// A gap is searched with no skips for so many times the distance between leads. A tensor that is shorter may not be found.
	gapless = 8
)

// walk is the work on one file.
type walk struct {
	reader
	file File
	s    *search
}

func (w *walk) sizeOf(id string) int64 {
	if id == w.file.ID {
		return w.file.Size
	}
	return w.sizes[id]
}

// search returns nil unless some of the places, where the usual pairing has failed, have a better one. So a file of an optimizer's
// moments costs only a few windows.
func (w *walk) search(usual pairing, places []int64) patch.Plan {
	x := w.indexOfAll()
	if x.Index == nil {
		return nil
	}
	if w.Hub != nil {
		w.searching <- struct{}{} // The others end soon after their contexts.
		defer func() { <-w.searching }()
	}
	release, ok := w.reserve(walkMemory)
	if !ok {
		return nil
	}
	defer release()
	w.s = searches.Get()
	defer w.s.end()
	w.s.size, w.s.workLeft = int(w.file.Size), int(min(leastWork, mostWorkPerByte*w.file.Size)+w.file.Size/4)
	w.s.bytesFrom = func(at int) []byte { return w.page(w.file.ID, w.file.Size, int64(at)) }
	hasMoved := false
	for i := 0; i < len(places) && !hasMoved; i += (len(places) + leastProbes - 1) / leastProbes {
		p, _, found := w.find(x, places[i], min(places[i]+2*x.grain, w.file.Size))
		hasMoved = found && p != usual
	}
	if !hasMoved {
		return nil
	}
	if w.Hub != nil {
		if plan := w.byHeaders(); plan != nil {
			return plan
		}
	}
	var plan patch.Plan
	for ; x.Index != nil; x = w.indexOfRest(plan, x.grain) {
		for _, gap := range plan.Within(0, w.file.Size) {
			if gap.Base == "" {
				plan = w.fill(plan, x, usual, gap.Offset, gap.End())
			}
		}
		slices.SortFunc(plan, func(a, b patch.Segment) int { return cmp.Compare(a.Offset, b.Offset) })
		if left := w.file.Size - int64(patch.Request(plan).Len()); left < w.file.Size>>12 || !w.mayGoOn(plan) {
			break
		}
	}
	if int64(patch.Request(plan).Len()) < w.file.Size/8 {
		return nil
	}
	return w.spread(plan)
}

func (w *walk) mayGoOn(plan patch.Plan) bool {
	return w.s.workLeft > 0 && len(plan) < mostSegments && !w.isSpent()
}

// fill appends what it finds in the bytes [from, to).
func (w *walk) fill(plan patch.Plan, x sampled, last pairing, from, to int64) patch.Plan {
	for at := from; at+probeLen <= to && w.mayGoOn(plan); {
		p, seed, found := last, at, w.holds(last, at)
		if !found {
			p, seed, found = w.find(x, at, min(at+x.grain, to))
		}
		if found {
			start := seed - w.reach(x, p, seed, -1, seed-max(from, -p.shift))
			end := seed + w.reach(x, p, seed, +1, min(to, w.sizeOf(p.base)-p.shift)-seed)
			if end-start >= probeLen/2 && end > at {
				w.s.workLeft += workPerFound * int(end-start)
				plan, last, from, at = append(plan, p.segment(start, end)), p, end, end
				continue
			}
		}
		at += max(x.grain, (at-from)/gapless)
	}
	return plan
}

// find searches the bytes [from, to) for a pairing, and returns an offset at which that holds.
func (w *walk) find(x sampled, from, to int64) (_ pairing, at int64, found bool) {
	for w.s.Index = x.Index; from < to && w.s.workLeft > 0 && !w.isSpent(); from += windowLen {
		if h, found := w.s.bestHit(int(from), int(min(from+windowLen, to))); found {
			t := x.terms[x.termOf(h.chunk)]
			return pairing{t.base, int64(t.offset - x.offsetOf(t.first, h))}, int64(h.offset), true
		}
	}
	return pairing{}, 0, false
}

// holds reports whether the probe at an offset resembles its base.
func (w *walk) holds(p pairing, at int64) bool {
	if at+p.shift < 0 || at+p.shift+probeLen > w.sizeOf(p.base) {
		return false
	}
	var data, base [probeLen]byte
	w.both(p, at, data[:], base[:])
	return distancesOf(data[:], base[:]).gain() >= 0 && !w.isSpent()
}

func (w *walk) both(p pairing, at int64, data, base []byte) {
	w.s.workLeft -= 4 * len(data)
	w.readAt(w.file.ID, w.file.Size, data, at)
	w.readAt(p.base, w.sizeOf(p.base), base, at+p.shift)
}

// reach returns for how many bytes on one side of an offset a pairing holds, up to room. Its probes lie ever further apart until
// one fails, and then close in.
func (w *walk) reach(x sampled, p pairing, seed, direction, room int64) int64 {
	startOf := func(from, to int64) int64 { return min(seed+direction*from, seed+direction*to) }
	good, bad := int64(0), room
	for stride := min(x.grain, x.longestStride); bad-good > 2*probeLen; {
		if next := min(good+stride, (good+bad)/2); w.holds(p, startOf(next, next+probeLen)) {
			good, stride = next, min(2*stride, x.longestStride)
		} else {
			bad = next
		}
	}
	// The end is where the sum of the gains is highest.
	var data, base [3 * probeLen]byte
	n := min(bad+probeLen, room) - good
	w.both(p, startOf(good, good+n), data[:n], base[:n])
	end := good
	for at, sum, best := int64(0), 0, 0; at+16 <= n; at += 16 {
		i := min(direction*at, direction*(at+16)) + (1-direction)/2*n
		sum += distancesOf(data[i:i+16], base[i:]).gain()
		if sum >= best {
			end, best = good+at+16, sum
		}
	}
	return end
}

// spread lets each segment take the gaps beside it, as far as its base reaches.
func (w *walk) spread(found patch.Plan) (plan patch.Plan) {
	var at int64
	for i, s := range found {
		p, to := pairingOf(s), w.file.Size
		if i+1 < len(found) {
			to = found[i+1].Offset
		}
		s = p.segment(max(at, -p.shift), min(to, w.sizeOf(p.base)-p.shift))
		plan, at = plan.Append(s), s.End()
	}
	return patch.Plan(plan.Within(0, w.file.Size))
}
