package bundle

import (
	"fmt"
	"slices"
)

// This file takes chunks out of a bundle, for compaction. A chunk that has been dropped keeps its number and its
// decoded length, so the terms of files stay valid. Its frame is empty, and its hash, checksum and lead are zero,
// so nothing of its content remains.

// Dropped lists the chunks that compaction has taken out.
func (t Table) Dropped() (dropped ChunkSet) {
	for i := range t.Chunks() {
		if t.Lacks(i, i+1) {
			dropped.Add(i, i+1)
		}
	}
	return dropped
}

// Lacks reports whether compaction has taken out any of chunks [from, to).
func (t Table) Lacks(from, to int) bool {
	for i := from; i < to; i++ {
		if t.Offset(i) == t.Offset(i+1) {
			return true
		}
	}
	return false
}

// without returns the table of the same bundle with these chunks dropped too.
func (t Table) without(drop ChunkSet) Table {
	out := make(Table, 0, len(t))
	for i := range t.Chunks() {
		e := t.Entry(i)
		if drop.Has(i) {
			e = Entry{Len: e.Len}
		}
		out = out.AppendEntry(e)
	}
	return out
}

// Compact takes chunks out of a stored bundle, in place, and returns the result as generation gen. It checks the
// remaining chunks against the checksums of the old table, and the old table against the old Ref.
func Compact(old Ref, stored []byte, drop ChunkSet, gen uint64) (Ref, []byte, error) {
	was, err := ParseTable(old, slices.Clone(stored[old.BodyLen:]))
	if err != nil {
		return Ref{}, nil, err
	}
	table, out := was.without(drop), stored[:0]
	for from, to := range Chunks(0, was.Chunks()).Minus(drop).Runs() {
		out = append(out, stored[was.Offset(from):was.Offset(to)]...)
	}
	out = append(out, table...)
	// If a bit had flipped in the new table, the new digest would make it look right. So the table is derived a
	// second time and compared.
	ref := table.Ref(gen, old.Hash)
	if was.without(drop).Ref(gen, old.Hash) != ref || was.sum() != old.TableSum || int64(len(out)) != ref.Len() {
		return Ref{}, nil, fmt.Errorf("the chunk table of generation %d changed in memory: %w", old.Gen, ErrCorrupt)
	}
	return ref, out, CheckStored(ref, out)
}
