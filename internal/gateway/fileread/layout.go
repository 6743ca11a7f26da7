package fileread

import (
	"sort"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
)

// Layout describes a run of bytes as terms. Each term's Bundle is an index into Refs.
type Layout struct {
	Refs  []bundle.Ref
	Terms []files.Term
}

func (l Layout) Size() (n int64) {
	for _, t := range l.Terms {
		n += int64(t.Size)
	}
	return n
}

// Cover is the terms of a layout that overlap a range of its bytes. The first and last terms may reach beyond the
// range. Trim shortens them.
type Cover struct {
	Layout
	before, after int // how many bytes of the terms lie before and after the range
}

// Cover returns the terms that overlap bytes [from, to). The range may reach beyond either end of the layout.
func (l Layout) Cover(from, to int64) Cover {
	terms, at := l.Terms, int64(0)
	for len(terms) > 0 && at+int64(terms[0].Size) <= from {
		at, terms = at+int64(terms[0].Size), terms[1:]
	}
	before, n := max(from-at, 0), 0
	for ; n < len(terms) && at < to; n++ {
		at += int64(terms[n].Size)
	}
	return Cover{Layout{l.Refs, terms[:n]}, int(before), int(max(at-to, 0))}
}

// overhangs reports whether term i has bytes outside the range.
func (c Cover) overhangs(i int) bool {
	return i == 0 && c.before > 0 || i == len(c.Terms)-1 && c.after > 0
}

// Trim returns term i without the chunks that lie wholly outside the range, and how many of its
// bytes still come before the range. table must be that of the term's bundle.
func (c Cover) Trim(i int, table bundle.Table) (t files.Term, skip int) {
	t = c.Terms[i]
	if i == len(c.Terms)-1 {
		t.End = ChunkAt(table, table.DecodedOffset(int(t.End))-c.after-1) + 1
	}
	if i == 0 {
		first := table.DecodedOffset(int(t.Start)) + c.before
		t.Start = ChunkAt(table, first)
		skip = first - table.DecodedOffset(int(t.Start))
	}
	t.Size = uint32(table.DecodedOffset(int(t.End)) - table.DecodedOffset(int(t.Start)))
	return t, skip
}

// ChunkAt finds the chunk that contains a decoded offset.
func ChunkAt(table bundle.Table, offset int) uint32 {
	return uint32(sort.Search(table.Chunks(), func(i int) bool { return table.DecodedOffset(i+1) > offset }))
}

// ChunkSize returns the decoded size of chunk i.
func ChunkSize(t bundle.Table, i int) int { return t.DecodedOffset(i+1) - t.DecodedOffset(i) }
