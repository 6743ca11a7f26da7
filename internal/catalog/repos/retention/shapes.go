package retention

// This file counts checkpoints against earlier saves, in a bounded time for each.

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
)

// series is the versions of one file.
type series struct {
	id     int
	name   string   // the path of its first version
	named  int      // how many checkpoints have named it, on any branch
	shapes []*shape // those of which it is the newest series, and that may have saves to replace
}

// bySeries finds the series of each of an upload's files. Files that share a role, as those of several steps do, go by their sizes.
func (w *lastWalk) bySeries(files []version) (all []*series, named map[*series]version) {
	named, taken := make(map[*series]version, len(files)), make(map[*role]int, len(files))
	for _, f := range slices.SortedStableFunc(slices.Values(files), func(a, b version) int { return cmp.Compare(b.size, a.size) }) {
		if taken[f.role] == len(f.series) {
			f.series, w.series = append(f.series, &series{id: w.series, name: f.path}), w.series+1
		}
		s := f.series[taken[f.role]]
		all, named[s] = append(all, s), f
		taken[f.role]++
	}
	return all, named
}

// need is one file of a shape, and the least size at which a later version can take its place.
type need struct {
	*series
	size int64
}

// shape is a set of files, with the saves that have had exactly those. Later saves replace them in order, so it is enough to
// know the last one that has been replaced.
type shape struct {
	needs    []need // the newest series first
	inPieces bool   // its saves have not named all of them
	shapeState
	places map[uint64]*int // for each contents, the length of later after it was last counted
}

type shapeState struct {
	newest, replaced *save
	// later has an entry for each checkpoint that named all the files: the newest save of this shape that it can replace.
	later   []*save
	counted uint64 // the Seq of the last commit to count
}

// mostShapes bounds the shapes that are listed under one series. The saves of one that is dropped all stay.
const mostShapes = 256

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
func (w *lastWalk) shapeOf(files []version, inPieces bool) *shape {
	var largest int64
	for _, f := range files {
		largest = max(largest, f.size)
	}
	needs := make([]need, 0, len(files))
	all, named := w.bySeries(files)
	for _, series := range all {
		n, f := need{series: series}, named[series]
		switch {
		case !f.isLarge():
		case isSlight(f.path, f.size, largest):
			n.size = min(f.size, 1)
		default:
			n.size = leastSize(f.size)
		}
		needs = append(needs, n)
	}
	slices.SortFunc(needs, func(a, b need) int { return b.id - a.id })
	listed := needs[0].shapes
	if i := slices.IndexFunc(listed, func(s *shape) bool { return s.inPieces == inPieces && slices.Equal(s.needs, needs) }); i >= 0 {
		return listed[i]
	}
	s := &shape{needs: needs, inPieces: inPieces}
	listed = slices.DeleteFunc(slices.Clone(listed), func(s *shape) bool { return s.replaced == s.newest })
	set(&w.trail, &needs[0].shapes, append(listed[max(len(listed)+1-mostShapes, 0):], s))
	return s
}

// claim is a checkpoint that is to be counted.
type claim struct {
	files []version
	from  uint64 // the Seq of the first commit that it does not replace
	// declared is false if a client has not said that the files are all. They then replace no save that needed others.
	declared bool
	byTag    bool // its pieces may have counted before
}

// countAgainstEarlier counts a checkpoint against the saves of which it has every file, at a size that is large enough.
func (w *lastWalk) countAgainstEarlier(c claim) {
	all, named := w.bySeries(c.files)
	isMissing := func(n need) bool {
		f, has := named[n.series]
		return !has || f.size < n.size
	}
	for _, series := range all {
		series.named++
		for _, s := range series.shapes {
			if s.inPieces && !c.declared || c.byTag && s.counted >= c.from || slices.ContainsFunc(s.needs, isMissing) {
				continue
			}
			earlier := s.newest
			for earlier != nil && earlier.node.seq >= c.from {
				earlier = earlier.before
			}
			w.count(s, earlier, w.contentsOf(s, named))
		}
	}
}

// contentsOf returns a number that is equal for checkpoints that have the same bytes in a shape's large files. No other file matters,
// so nothing that a checkpoint has besides makes it count again. For a shape that has none, those in its folder stand in.
func (w *lastWalk) contentsOf(s *shape, named map[*series]version) (sum uint64) {
	hasLarge := false
	for _, n := range s.needs {
		if f := named[n.series]; f.isLarge() {
			sum, hasLarge = sum+binary.BigEndian.Uint64(f.sum[:]), true
		}
	}
	if hasLarge {
		return sum
	}
	room := inProportion(len(named))
	for e := range entriesIn(w.forest, w.root, folderOf(named[s.needs[0].series].path)) {
		room--
		if room < 0 {
			break
		} else if e.Kind == trees.Large && !isAside(e.Name) {
			sum += binary.BigEndian.Uint64(e.SHA256[:])
		}
	}
	return sum
}

// count notes a checkpoint with these contents that follows the shape's saves up to earlier. The same contents do not
// count twice among the last N.
func (w *lastWalk) count(s *shape, earlier *save, contents uint64) {
	set(&w.trail, &s.counted, w.seq)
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
