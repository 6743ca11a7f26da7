package retention

// This file counts later saves against earlier ones, in a bounded time for each.

import (
	"math/bits"
	"slices"

	"granary/internal/format/checkpoint"
)

// need is one file of a shape, and the least size at which a later version can take its place.
type need struct {
	*series
	size int64
}

// shape is a set of files, with the saves that have had exactly those. Later saves replace them in order, so it is enough to
// know the last one that has been replaced.
type shape struct {
	needs []need // the newest series first
	shapeState
	places map[uint64]*int // for each contents, the length of later after it was last counted
}

type shapeState struct {
	newest, replaced *save
	// later has an entry for each complete save that had all the files: the newest save of this shape that it can replace.
	later   []*save
	counted int // the depth of the last commit that had all the files, and counted
	// extra is a shard that the branch has gained or lost since. A later save that lacks it may have died before it sent that.
	extra *series
}

// mostShapes bounds the shapes that are listed under one series. The saves of one that is dropped all stay.
const mostShapes = 256

// sizes has the size of each file that a save has sent.
type sizes map[*series]int64

func sizesOf(files []version) sizes {
	out := make(sizes, len(files))
	for _, f := range files {
		if size, again := out[f.series]; !again || f.size < size {
			out[f.series] = f.size
		}
	}
	return out
}

// leastSize is about nine tenths of a size. A later version that is smaller may have been cut short, which in many formats
// nothing else shows. It is rounded, so that files whose sizes vary a little make few shapes.
func leastSize(size int64) int64 {
	size -= size / 10
	spare := max(bits.Len64(uint64(size))-6, 0)
	return (size + 1<<spare - 1) >> spare << spare
}

// isSlight reports whether a file is too small beside another for its size to matter. That of a plot varies widely.
// That of weights or of a trainer's state always matters, as an adapter's does beside its base.
func isSlight(name string, size, largest int64) bool {
	return size < largest/100 && !checkpoint.IsWeights(name) && !checkpoint.ChangesAtEachStep(name)
}

// shapeOf finds or makes the shape of some files.
func (w *lastWalk) shapeOf(files []version) *shape {
	var largest int64
	for _, f := range files {
		largest = max(largest, f.size)
	}
	needs := make([]need, len(files))
	for i, f := range files {
		needs[i].series = f.series
		if f.isLarge() && !isSlight(f.path, f.size, largest) {
			needs[i].size = leastSize(f.size)
		}
	}
	slices.SortStableFunc(needs, func(a, b need) int { return b.id - a.id })
	needs = slices.Compact(needs)
	listed := needs[0].shapes
	if i := slices.IndexFunc(listed, func(s *shape) bool { return s.extra == nil && slices.Equal(s.needs, needs) }); i >= 0 {
		return listed[i]
	}
	s := &shape{needs: needs}
	listed = slices.DeleteFunc(slices.Clone(listed), func(s *shape) bool { return s.replaced == s.newest })
	set(&w.trail, &needs[0].shapes, append(listed[max(len(listed)+1-mostShapes, 0):], s))
	return s
}

// shapesWithin lists the shapes of which every file is among these, and large enough.
func shapesWithin(files []version) (out []*shape) {
	sent, seen := sizesOf(files), map[*series]bool{}
	isMissing := func(n need) bool {
		size, has := sent[n.series]
		return !has || size < n.size
	}
	for _, f := range files {
		if len(f.shapes) == 0 || seen[f.series] {
			continue
		}
		seen[f.series] = true
		for _, s := range f.shapes {
			if !slices.ContainsFunc(s.needs, isMissing) && (s.extra == nil || !isMissing(need{series: s.extra})) {
				out = append(out, s)
			}
		}
	}
	return out
}

// outgrow takes the new files of a save that has all of a shape's, by their peers.
func (w *lastWalk) outgrow(s *shape, gained map[string]*series) {
	if i := slices.IndexFunc(s.needs, func(f need) bool { return gained[f.peers] != nil }); i >= 0 {
		set(&w.trail, &s.extra, gained[s.needs[i].peers])
	}
}

// count notes a complete save with these contents that follows the shape's saves up to earlier. The same contents do not
// count twice among the last N.
func (w *lastWalk) count(s *shape, earlier *save, contents uint64, depth int) {
	set(&w.trail, &s.counted, depth)
	if s.places == nil {
		s.places = map[uint64]*int{}
	}
	place, now := entry(s.places, contents), s.shapeState
	if *place > max(len(now.later)-w.last, 0) {
		return
	}
	now.later = append(now.later, earlier)
	if len(now.later) >= w.last {
		now.replaced = now.later[len(now.later)-max(w.last, 1)]
		s.replaced.addReplaced(-w.heads)
		now.replaced.addReplaced(w.heads)
	}
	set(&w.trail, place, len(now.later))
	set(&w.trail, &s.shapeState, now)
}

func (s *save) addReplaced(branches int) {
	if s != nil {
		s.replacedOn += branches
	}
}
