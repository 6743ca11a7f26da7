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

// IsAll reports whether the tensor is to be taken whole. Count and Write are only for other sets.
func (s Set) IsAll() bool { return s.isAll }

func (s Set) Count() int64 { return s.count }

// addBytes adds the elements that have the tensor's bytes start+offset. The offsets are in order.
func (s *Set) addBytes(start int64, offsets []uint16) {
	for len(offsets) > 0 && !s.isAll {
		page := (start + int64(offsets[0])) >> s.shift >> pageBits
		end := (page + 1) << pageBits << s.shift
		n := sort.Search(len(offsets), func(i int) bool { return start+int64(offsets[i]) >= end })
		members := make([]uint16, n)
		for i, offset := range offsets[:n] {
			members[i] = uint16((start + int64(offset)) >> (s.shift & 3))
		}
		s.add(page, slices.Compact(members))
		offsets = offsets[n:]
	}
}

// addRange adds the elements that have any of the tensor's bytes [from, to).
func (s *Set) addRange(from, to int64) {
	if from >= to {
		return
	}
	first, last := from>>s.shift, (to-1)>>s.shift
	for first <= last && !s.isAll {
		page := first >> pageBits
		var members []uint16
		for ; first <= last && first>>pageBits == page; first++ {
			members = append(members, uint16(first))
		}
		s.add(page, members)
	}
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
	} else if a[len(a)-1] < b[0] {
		return slices.Concat(a, b)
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

// Write fills indices with the members in order, and values with those elements of the tensor.
func (s Set) Write(indices, values, tensor []byte) {
	if s.IndexWidth() == 8 {
		writeIndices(view[int64](indices), s.pages)
	} else {
		writeIndices(view[int32](indices), s.pages)
	}
	[...]func([]byte, []byte, [][]uint16){gather[[1]byte], gather[[2]byte], gather[[4]byte], gather[[8]byte]}[s.shift](values, tensor, s.pages)
}

func writeIndices[Index int32 | int64](to []Index, pages [][]uint16) {
	for page, members := range pages {
		for i, member := range members {
			to[i] = Index(page<<pageBits | int(member))
		}
		to = to[len(members):]
	}
}

func gather[Element any](values, tensor []byte, pages [][]uint16) {
	to, from := view[Element](values), view[Element](tensor)
	for page, members := range pages {
		for i, member := range members {
			to[i] = from[page<<pageBits|int(member)]
		}
		to = to[len(members):]
	}
}

func view[T any](b []byte) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b))/unsafe.Sizeof(*new(T)))
}
