// Package changes finds out which elements of a tensor have changed, and writes them as indices and values.
package changes

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"granary/internal/pool"
)

const (
	// spanLen is the most bytes that one entry of a Log is about, so that their offsets fit in 16 bits.
	spanLen = 1 << 16
	// A span is dense if more than one in denseShare of its bytes have changed.
	denseShare = 8
	// A Log lists the changes in dense spans too, while it has fewer than one for every listedShare bytes of its file.
	listedShare = 32
)

// Log is a file's bytes, and all that has been done to them. It takes three bytes for each that changes.
type Log struct {
	file []byte

	mu      sync.Mutex
	entries []entry // in the order of the changes
	listed  int
	hasGaps bool // some entry has no list
}

// entry says that some of the bytes [from, to) have changed.
type entry struct {
	from, to int64
	offsets  []uint16 // which of them, counted from from. It is nil if any may have.
	old      []byte   // what those were
}

// NewLog returns the log of a file that has not been changed yet.
func NewLog(file []byte) *Log { return &Log{file: file} }

// Change lets change read and write n bytes of the file. Calls may run at the same time if their ranges do not overlap.
func (l *Log) Change(at int64, n int, change func(data []byte)) {
	data := l.file[at:][:n:n]
	old, release := pool.Bytes(int64(n))
	defer release()
	copy(old, data)
	change(data)
	eachDifference(l.file, at, old, l.add)
}

// eachDifference calls found for each span of other that differs from what the file has from an offset on.
func eachDifference(file []byte, at int64, other []byte, found func(at int64, span []byte, offsets []uint16)) {
	room := offsetLists.Get()
	defer offsetLists.Put(room)
	for span := range slices.Chunk(other, spanLen) {
		if offsets := room.differences(span, file[at:][:len(span)]); len(offsets) > 0 {
			found(at, span, offsets)
		}
		at += int64(len(span))
	}
}

func (l *Log) add(at int64, old []byte, offsets []uint16) {
	if l.reserve(len(offsets), len(offsets) > len(old)/denseShare) {
		l.append(listing(at, old, offsets))
	} else {
		l.append(entry{from: at + int64(offsets[0]), to: at + int64(offsets[len(offsets)-1]) + 1})
	}
}

// listing returns an entry that has these bytes of a span.
func listing(at int64, span []byte, offsets []uint16) entry {
	e := entry{from: at, to: at + int64(offsets[len(offsets)-1]) + 1, offsets: slices.Clone(offsets), old: make([]byte, len(offsets))}
	for i, offset := range offsets {
		e.old[i] = span[offset]
	}
	return e
}

// reserve reports whether so many changes are to be listed.
func (l *Log) reserve(changes int, isDense bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if isDense && l.listed+changes > len(l.file)/listedShare {
		return false
	}
	l.listed += changes
	return true
}

func (l *Log) append(e entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries, l.hasGaps = append(l.entries, e), l.hasGaps || e.offsets == nil
}

// LoseTrack says that the file may be changed in other ways too.
func (l *Log) LoseTrack() { l.append(entry{to: int64(len(l.file))}) }

// Undo gives the file its first bytes back, and reports whether it could. If it cannot, it changes nothing.
func (l *Log) Undo() bool {
	if l.hasGaps {
		return false
	}
	for _, e := range slices.Backward(l.entries) {
		for i, offset := range e.offsets {
			l.file[e.from+int64(offset)] = e.old[i]
		}
	}
	l.Forget()
	return true
}

// Forget frees the log's memory, and takes the file as it is now for unchanged.
func (l *Log) Forget() { l.entries, l.listed, l.hasGaps = nil, 0, false }

// Summary is a Log's entries, in the order of their places.
type Summary struct {
	entries []entry
	longest int64
}

// Summary returns what has been done so far.
func (l *Log) Summary() (s Summary) {
	s.entries = slices.SortedFunc(slices.Values(l.entries), func(a, b entry) int { return cmp.Compare(a.from, b.from) })
	for _, e := range s.entries {
		s.longest = max(s.longest, e.to-e.from)
	}
	return s
}

// Within returns the changed elements of the tensor that is the file's bytes [from, to). width is that of an element: 1, 2, 4 or 8.
func (s Summary) Within(from, to int64, width int) Set {
	set := builder{Set: None(to-from, width)}
	first := sort.Search(len(s.entries), func(i int) bool { return s.entries[i].from+s.longest > from })
	for _, e := range s.entries[first:] {
		if e.from >= to || set.IsAll() {
			break
		} else if e.offsets == nil {
			set.addRange(max(e.from, from)-from, min(e.to, to)-from)
			continue
		}
		before := func(end int64) int {
			return sort.Search(len(e.offsets), func(i int) bool { return e.from+int64(e.offsets[i]) >= end })
		}
		set.addBytes(e.from-from, e.offsets[before(from):before(to)])
	}
	return set.finish()
}

// Between returns the elements in which two versions of a tensor differ.
func Between(old, now []byte, width int) Set {
	set, room := builder{Set: None(int64(len(now)), width)}, offsetLists.Get()
	defer offsetLists.Put(room)
	for at := 0; at < len(now) && !set.IsAll(); at += spanLen {
		end := min(at+spanLen, len(now))
		set.addBytes(int64(at), room.differences(old[at:end], now[at:end]))
	}
	return set.finish()
}
