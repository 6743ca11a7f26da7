package assemble

import (
	"cmp"
	"slices"

	"granary/internal/format/recipe"
)

// Range is the bytes [From, To) of a file.
type Range struct{ From, To int64 }

// Data returns the file that part i belongs to, and the ranges of that file which, joined in order, are the part's
// data.
func (s *Set) Data(i int) (_ *File, ranges []Range) {
	p, end := s.parts[i], 0
	for _, place := range slices.SortedStableFunc(slices.Values(p.places), func(a, b recipe.Place) int { return cmp.Compare(a.From, b.From) }) {
		if place.To > end {
			ranges = append(ranges, Range{place.Offset + int64(max(end-place.From, 0)), place.Offset + int64(place.Len())})
			end = place.To
		}
	}
	return p.file.File, ranges
}

// Lacks returns how many bytes of part i cannot be copied from local files.
func (s *Set) Lacks(i int) int {
	p := s.parts[i]
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lacks.Len()
}

// PutData is like Put, but takes the part's plain data and not its wire form. The data must have the right length.
func (s *Set) PutData(i int, data []byte) error {
	p := s.parts[i]
	sizes := p.chunkSizes(data)
	if err := p.check(data, sizes); err != nil {
		return err
	}
	return p.store(data, sizes, 0)
}
