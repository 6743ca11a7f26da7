// Package likeness finds where some bytes lay in the previous version of some weights, by the bytes alone. It serves pushes, pulls
// and the hub.
//
// An Index samples the old version: it has the first eight bytes, the lead, of each stretch. On the hub those are the chunks,
// whose tables have their leads, so that no byte of that version is needed. Training hardly changes the high bits of a weight.
// The search therefore looks for the high bits of the old leads at every offset of a short stretch of the new bytes. Each hit
// proposes a shift, which holds if the neighbouring leads are near the new bytes at the same distances.
//
// For an arriving bundle, following those leads shows how far a shift holds, and about how large the patch will be (search.go).
// A Matcher plans whole files, and can read both versions. It tries the same offsets first (matcher.go), and searches only if
// those fail, to the byte (walk.go). The hub first tries what safetensors headers say (headers.go).
//
// A result is only a hint: a wrong one makes a patch longer, but never wrong.
package likeness

import (
	"math/bits"
	"sort"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
)

// These are the most memory that an Index takes for each chunk that it has room for, and for each term.
const (
	MemoryPerChunk = 20
	memoryPerTerm  = 5 * MemoryPerChunk
)

// Index has the leads of some files' chunks, in the files' order. Once all are added it is safe for concurrent use.
type Index struct {
	chunks []chunk // the last one only marks the end
	terms  []term
	slots  []slot
}

type chunk struct {
	lead uint64
	// at is its offset among all the bytes added. That wraps around, which does no harm, since only short distances are taken.
	at     uint32
	before int32 // one more than the number of the chunk before it in its slot
}

// slot lists the chunks whose keys have some range of hashes.
type slot struct {
	last  int32  // one more than the number of its last chunk
	marks uint32 // has two bits for each of their keys, so that few searches need look at the chunks
}

// term is consecutive chunks of one bundle or file.
type term struct {
	first  int
	base   string
	offset int // where they start in the base
}

// NewIndex returns an Index with room for about so many chunks.
func NewIndex(chunks int) *Index {
	return &Index{chunks: make([]chunk, 1, 1+chunks), slots: make([]slot, 1+chunks/2)}
}

// Add appends the chunks [start, end) of a bundle, as far as there is room. Where several files resemble some bytes, the one
// that was added first is preferred.
func (x *Index) Add(ref bundle.Ref, table bundle.Table, start, end int) {
	x.addTerm(ref.Hash.String(), table.DecodedOffset(start), end-start, leadsOf(table, start))
}

// leads gives the lead and the length of each chunk of a term.
type leads func(i int) (lead uint64, size int)

func leadsOf(table bundle.Table, start int) leads {
	return func(i int) (uint64, int) {
		return table.Lead(start + i), table.DecodedOffset(start+i+1) - table.DecodedOffset(start+i)
	}
}

func (x *Index) addTerm(base string, offset, chunks int, at leads) {
	chunks = min(chunks, cap(x.chunks)-len(x.chunks)-len(x.terms)*memoryPerTerm/MemoryPerChunk)
	if chunks > 0 {
		x.terms = append(x.terms, term{len(x.chunks) - 1, base, offset})
	}
	for i := range chunks {
		c := &x.chunks[len(x.chunks)-1]
		lead, size := at(i)
		s, marks := x.slotOf(keyOf(lead))
		c.lead, c.before = lead, s.last
		s.last, s.marks = int32(len(x.chunks)), s.marks|marks
		x.chunks = append(x.chunks, chunk{at: c.at + uint32(size)})
	}
}

// termOf returns the number of a chunk's term.
func (x *Index) termOf(chunk int) int {
	return sort.Search(len(x.terms), func(i int) bool { return x.terms[i].first > chunk }) - 1
}

// slotOf returns a key's slot, and its bits among that slot's marks.
func (x *Index) slotOf(key uint64) (_ *slot, marks uint32) {
	high, low := bits.Mul64(key, 0x9e3779b97f4a7c15)
	i, rest := bits.Mul64(high^low, uint64(len(x.slots)))
	return &x.slots[i], 1<<(rest>>59) | 1<<(rest>>54%32)
}

// keyOf returns those bits of eight bytes that training is unlikely to change. It recognises floats, and how they are aligned,
// by the top bits of their exponents, which are the same in nearly all weights.
func keyOf(word uint64) uint64 {
	const (
		each16, each32 = 0x0001_0001_0001_0001, 0x0000_0001_0000_0001
		each8          = 0x0101 * each16
	)
	unusual := (word ^ 0x30*each8) & (0x70 * each8) // is zero in the top byte of a bf16 or fp32 from 2^-31 to 2
	switch {
	case unusual&(0xff00*each16) == 0:
		return word & (0xfff0 * each16)
	case unusual&(0x00ff*each16) == 0:
		return word & (0xf0ff * each16)
	case unusual&(0xff000000*each32) == 0:
		return word & (0xffff0000 * each32)
	case unusual&(0x00ff0000*each32) == 0:
		return word & (0x00ffff00 * each32)
	case unusual&(0x0000ff00*each32) == 0:
		return word & (0x0000ffff * each32)
	case unusual&(0x000000ff*each32) == 0:
		return word & (0xff0000ff * each32)
	case word&(0x4000*each16) == 0: // fp16 below 2
		return word & (0xff80 * each16)
	case word&(0x0040*each16) == 0:
		return word & (0x80ff * each16)
	}
	return word & (0xfe * each8)
}

// appendRun appends to a plan the segments for a run's bytes.
func (x *Index) appendRun(plan patch.Plan, r run) patch.Plan {
	for i, from := x.termOf(r.first), r.from; from < r.to; i++ {
		t, to := x.terms[i], r.to
		if i+1 < len(x.terms) {
			to = min(to, x.offsetOf(x.terms[i+1].first, r.hit))
		}
		if from < to {
			plan = plan.Append(patch.Segment{Offset: int64(from), Len: to - from, Base: t.base, BaseOffset: int64(t.offset + from - x.offsetOf(t.first, r.hit))})
			from = to
		}
	}
	return plan
}

// hit says that an old chunk starts at an offset of the new bytes.
type hit struct{ chunk, offset int }

// offsetOf returns where a chunk near a hit would start in the new bytes.
func (x *Index) offsetOf(chunk int, h hit) int {
	return h.offset + int(int32(x.chunks[chunk].at-x.chunks[h.chunk].at))
}
