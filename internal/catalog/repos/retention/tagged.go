package retention

import (
	"slices"

	"granary/internal/catalog"
)

// taggedSeries is the tagged uploads after some point of a branch. Two tags are two checkpoints only beside an earlier upload that is
// not much larger than what changed between them. So a picture that changes between tags takes the place of no weights.
type taggedSeries struct {
	last    int
	seen    map[catalog.SHA256]bool // their contents, each of which counts once
	changes []int64                 // the largest last-1 of the changes between them, the smallest first
	before  int64                   // the change that led to the oldest of them
}

// add takes the next older one.
func (s *taggedSeries) add(u upload, contents catalog.SHA256) {
	if s.seen[contents] {
		return
	}
	if len(s.seen) > 0 {
		at, _ := slices.BinarySearch(s.changes, s.before)
		s.changes = slices.Insert(s.changes, at, s.before)
		s.changes = s.changes[max(0, len(s.changes)-(s.last-1)):]
	}
	s.seen[contents], s.before = true, u.replaced
}

// replace reports whether N of them take the place of so many bytes of an earlier upload.
func (s *taggedSeries) replace(bytes int64) bool {
	return len(s.seen) >= s.last && (len(s.changes) == 0 || isMostOf(s.changes[0], bytes))
}
