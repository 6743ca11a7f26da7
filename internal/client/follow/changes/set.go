package changes

import (
	"math"
	"math/bits"
	"slices"
	"sort"
	"unsafe"
)

const (
	pageBits = 16
	// If more than one in wholeShare of a tensor's elements have changed, copying all of it is quicker than scattering those.
	wholeShare = 8
)

// Set is some of a tensor's elements. It takes two bytes for each, and is never changed once it has been returned.
type Set struct {
	elements, count int64
	shift           int        // an element has 1<<shift bytes
	pages           [][]uint16 // the members among each 1<<pageBits elements, in order
	isAll           bool
}

// None returns the empty set for a tensor of so many bytes, whose elements have this width.
func None(size int64, width int) Set {
	return Set{elements: size / int64(width), shift: bits.TrailingZeros(uint(width))}
}

// All returns the set of all the elements of any tensor.
func All() Set { return Set{isAll: true} }

// IsAll reports whether the tensor is to be taken whole. Count and Slices are only for other sets.
func (s Set) IsAll() bool { return s.isAll }

func (s Set) Count() int64 { return s.count }

// builder makes a Set. It gathers a page's members for as long as they come in order, so that most pages are allocated once.
type builder struct {
	Set
	page    int64
	members []uint16
}

// addBytes adds the elements that have the tensor's bytes start+offset. The offsets are in order.
func (b *builder) addBytes(start int64, offsets []uint16) {
	for len(offsets) > 0 && !b.isAll {
		shift := b.shift & 3
		b.moveTo((start + int64(offsets[0])) >> shift)
		end := (b.page + 1) << pageBits << shift
		n := sort.Search(len(offsets), func(i int) bool { return start+int64(offsets[i]) >= end })
		members := b.members
		for _, offset := range offsets[:n] {
			members = append(members, uint16((start+int64(offset))>>shift))
		}
		b.members, offsets = members, offsets[n:]
	}
}

// addRange adds the elements that have any of the tensor's bytes [from, to).
func (b *builder) addRange(from, to int64) {
	for element := from >> b.shift; from < to && element<<b.shift < to && !b.isAll; element++ {
		b.moveTo(element)
		b.members = append(b.members, uint16(element))
	}
}

// moveTo lets an element be the next of members.
func (b *builder) moveTo(element int64) {
	if n := len(b.members); n > 0 && (element>>pageBits != b.page || uint16(element) < b.members[n-1]) {
		b.finish()
	}
	b.page = element >> pageBits
}

func (b *builder) finish() Set {
	if len(b.members) > 0 && !b.isAll {
		b.add(b.page, slices.Clone(slices.Compact(b.members)))
	}
	b.members = b.members[:0]
	return b.Set
}

// add may keep members, which are in order, and changes neither them nor any page's array.
func (s *Set) add(page int64, members []uint16) {
	if s.pages == nil {
		s.pages = make([][]uint16, s.elements>>pageBits+1)
	}
	had := s.pages[page]
	s.pages[page] = merge(had, members)
	s.count += int64(len(s.pages[page]) - len(had))
	if s.count > s.elements/wholeShare {
		*s = All()
	}
}

func merge(a, b []uint16) []uint16 {
	if len(a) == 0 {
		return b
	} else if len(b) == 0 {
		return a
	}
	both := make([]uint16, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		least := min(a[0], b[0])
		if a[0] == least {
			a = a[1:]
		}
		if b[0] == least {
			b = b[1:]
		}
		both = append(both, least)
	}
	return append(append(both, a...), b...)
}

// Union returns the elements that are in either of two sets for one tensor.
func (s Set) Union(other Set) Set {
	if s.isAll || other.isAll {
		return All()
	} else if s.count == 0 {
		return other
	}
	s.pages = slices.Clone(s.pages)
	for page := 0; page < len(other.pages) && !s.isAll; page++ {
		s.add(int64(page), other.pages[page])
	}
	return s
}

// IndexWidth is how many bytes each of the set's indices has. They are signed.
func (s Set) IndexWidth() int {
	if s.elements > math.MaxInt32 {
		return 8
	}
	return 4
}

// Slice is some of a set's members, which are written in one go.
type Slice struct {
	Before, Count int64 // how many members come before these, and how many these are

	set   Set
	first int // of its pages
	pages [][]uint16
}

// Slices divides the set, so that all cores can work on one large tensor.
func (s Set) Slices() (all []Slice) {
	const pagesEach = 64
	next := Slice{set: s}
	for pages := range slices.Chunk(s.pages, pagesEach) {
		next.pages = pages
		for _, members := range next.pages {
			next.Count += int64(len(members))
		}
		all = append(all, next)
		next = Slice{Before: next.Before + next.Count, set: s, first: next.first + pagesEach}
	}
	return all
}

// Write fills indices with the members in order, and values with those elements of the tensor.
func (s Slice) Write(indices, values, tensor []byte) {
	if s.set.IndexWidth() == 8 {
		writeIndices(view[int64](indices), s)
	} else {
		writeIndices(view[int32](indices), s)
	}
	byWidth := [...]func(values, tensor []byte, s Slice){gather[[1]byte], gather[[2]byte], gather[[4]byte], gather[[8]byte]}
	byWidth[s.set.shift](values, tensor, s)
}

func writeIndices[Index int32 | int64](to []Index, s Slice) {
	for page, members := range s.pages {
		start := Index(s.first+page) << pageBits
		for i, member := range members {
			to[i] = start + Index(member)
		}
		to = to[len(members):]
	}
}

func gather[Element any](values, tensor []byte, s Slice) {
	to := view[Element](values)
	for page, members := range s.pages {
		from := view[Element](tensor)[(s.first+page)<<pageBits:]
		for i, member := range members {
			to[i] = from[member]
		}
		to = to[len(members):]
	}
}

func view[T any](b []byte) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))/unsafe.Sizeof(*new(T)))
}
