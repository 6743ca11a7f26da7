package bundleread

import (
	"fmt"
	"iter"

	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
)

// target is the memory that a read fills. It covers whole frames, or else the whole table. Its bytes are checked
// where they lie, so no copy follows the check in which a bit could flip.
type target struct {
	ref   bundle.Ref
	table bundle.Table // nil when the table is what is being read

	// parts are a head, then the caller's buffers, and then a tail. The caller's range may start and end inside
	// frames, and the head and tail take the rest of those two frames. Either may be empty.
	parts   [][]byte
	starts  []int64  // each part's offset in the stored bundle, and then the end of the last
	edges   []uint32 // the edge at each of those offsets; see bundle.Edges
	checked int64    // the bytes before this offset are final
	next    int      // the first of the caller's parts for which done has not been called
	done    func(bundle.Edges)

	askedHosts bool
}

func tableTarget(ref bundle.Ref, dst []byte) *target {
	return newTarget(&target{ref: ref}, int64(ref.BodyLen), nil, dst, nil)
}

func bodyTarget(ref bundle.Ref, table bundle.Table, off, end int, dst [][]byte, done func(bundle.Edges)) *target {
	first, last := table.Offset(table.ChunkAt(off)), table.Offset(table.ChunkAt(end-1)+1)
	parts := append(append([][]byte{make([]byte, off-first)}, dst...), make([]byte, last-end))
	return newTarget(&target{ref: ref, table: table, done: done}, int64(first), parts...)
}

func newTarget(t *target, off int64, parts ...[]byte) *target {
	t.parts, t.starts, t.edges, t.checked, t.next = parts, []int64{off}, make([]uint32, len(parts)+1), off, 1
	for _, part := range parts {
		off += int64(len(part))
		t.starts = append(t.starts, off)
	}
	return t
}

func (t *target) end() int64 { return t.starts[len(t.parts)] }

// middle is the caller's range, less the parts of stripes in which a long one starts and ends, as a base's does.
func (t *target) middle() (from, to int64) {
	from, to = t.starts[1], t.starts[len(t.parts)-1]
	if to-from <= 2*erasure.StripeLen {
		return from, to
	} else if to < int64(t.ref.BodyLen) {
		to -= to % erasure.StripeLen
	}
	return (from + erasure.StripeLen - 1) / erasure.StripeLen * erasure.StripeLen, to
}

// between yields the memory for bytes [from, to) as slices, each with the number of its part.
func (t *target) between(from, to int64) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for i, part := range t.parts {
			start := t.starts[i]
			if a, b := max(from, start), min(to, t.starts[i+1]); a < b && !yield(i, part[a-start:b-start]) {
				return
			}
		}
	}
}

// frameEnd is the end of the first frame that is not checked yet.
func (t *target) frameEnd() int64 {
	if t.table == nil {
		return t.end()
	}
	return int64(t.table.Offset(t.table.ChunkAt(int(t.checked)) + 1))
}

// checkUpTo checks the frames that end at or before byte filled, and calls done for the buffers that are then
// final. It stops at the first wrong frame, which the caller may fill again.
func (t *target) checkUpTo(filled int64) error {
	for t.checked < t.end() && t.frameEnd() <= filled {
		if err := t.checkFrame(); err != nil {
			return err
		}
		t.checked = t.frameEnd()
		for t.next < len(t.parts)-1 && t.starts[t.next+1] <= t.checked {
			t.next++ // This comes first, so that not even a panic has done called twice for one buffer.
			if t.done != nil {
				t.done(bundle.Edges{Start: t.edges[t.next-1], End: t.edges[t.next]})
			}
		}
	}
	return nil
}

func (t *target) checkFrame() (err error) {
	if t.table == nil {
		_, err = bundle.ParseTable(t.ref, t.parts[1])
		return err
	}
	off, edge := int(t.checked), uint32(0)
	for i, part := range t.between(t.checked, t.frameEnd()) {
		if edge, err = t.table.Scan(off, part, edge); err != nil {
			return err
		}
		off, t.edges[i+1] = off+len(part), edge
	}
	return nil
}

// put copies the bytes of b that the target still lacks, and checks them. b must be whole frames, and lies at off
// in the stored bundle.
func (t *target) put(off int64, b []byte) error {
	end := off + int64(len(b))
	if t.checked >= min(end, t.end()) {
		return nil
	} else if t.checked < off {
		return fmt.Errorf("bytes %d to %d are missing: %w", t.checked, off, bundle.ErrCorrupt)
	}
	b = b[t.checked-off:]
	for _, part := range t.between(t.checked, end) {
		b = b[copy(part, b):]
	}
	return t.checkUpTo(end)
}
