package sha256lanes

import (
	"crypto/sha256"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"granary/internal/pool"
)

// Section is some bytes of a stream, and the waypoints that somebody claims for them.
type Section struct {
	Stream    uint64 // tells streams apart
	Offset    int64
	Len       int
	Waypoints []Waypoint // all of the section's, or none
}

// Shortcut hashes sections before the states at their starts are known, and then stands in for their bytes.
//
// It trusts no waypoint. For each stride it has only what it computed itself: that these bytes lead from that state to another.
// A stream takes the stride if it has reached the first state by itself. Bytes outside whole strides are kept as they are.
//
// Its offsets are those of the sections laid end to end.
type Shortcut struct {
	mu     sync.Mutex
	pieces []piece
}

// piece is a stride or several, or else bytes that are kept.
type piece struct {
	at, end  int
	isStride bool
	from, to state
	bytes    []byte // A stride has these only while it has been written in part.
	missing  int
}

var strideBuffers pool.Of[[Stride]byte]

// NewShortcut returns a Shortcut, and how many bytes it must be given to Keep.
func NewShortcut(sections []Section) (_ *Shortcut, kept int) {
	s, at := &Shortcut{}, 0
	keepUpTo := func(end int) {
		if done := s.Len(); end > done {
			s.pieces, kept = append(s.pieces, piece{at: done, end: end}), kept+end-done
		}
	}
	for len(sections) > 0 {
		n, end := 1, at+sections[0].Len
		for ; n < len(sections) && sections[n].follows(sections[n-1]); n++ {
			end += sections[n].Len
		}
		for _, section := range sections[:n] {
			start := at + int(-section.Offset&(Stride-1))
			for _, w := range section.Waypoints {
				if start+Stride <= end {
					keepUpTo(start)
					s.pieces = append(s.pieces, piece{at: start, end: start + Stride, isStride: true, from: w.state(), missing: Stride})
				}
				start += Stride
			}
			at += section.Len
		}
		sections = sections[n:]
	}
	keepUpTo(at)
	return s, kept
}

func (s Section) follows(last Section) bool {
	return s.Stream == last.Stream && s.Offset == last.Offset+int64(last.Len)
}

// Len is the length of all sections.
func (s *Shortcut) Len() int {
	if len(s.pieces) == 0 {
		return 0
	}
	return s.pieces[len(s.pieces)-1].end
}

// Overhead is about the memory that the Shortcut takes beside the bytes that it keeps.
func (s *Shortcut) Overhead() int { return cap(s.pieces) * int(unsafe.Sizeof(piece{})) }

// Keep gives the Shortcut its memory, before any Write.
func (s *Shortcut) Keep(memory []byte) {
	for i := range s.pieces {
		if p := &s.pieces[i]; !p.isStride {
			p.bytes, memory = memory[:p.end-p.at], memory[p.end-p.at:]
		}
	}
}

func (s *Shortcut) overlapping(from, to int) []piece {
	pieces := s.pieces[sort.Search(len(s.pieces), func(i int) bool { return s.pieces[i].end > from }):]
	return pieces[:sort.Search(len(pieces), func(i int) bool { return pieces[i].at >= to })]
}

// Write takes the bytes at an offset, and hashes on the caller's core. Each byte is written once, in any order and from any goroutine.
func (s *Shortcut) Write(at int, data []byte) {
	var room [MostLanes + 1]lane
	lanes, pieces := room[:0], s.overlapping(at, at+len(data))
	for i := range pieces {
		p := &pieces[i]
		from := max(p.at, at)
		part := data[from-at : min(p.end-at, len(data))]
		if !p.isStride {
			copy(p.bytes[from-p.at:], part)
			continue
		} else if len(part) < Stride {
			whole := s.join(p, from-p.at, part)
			if whole == nil {
				continue
			}
			defer strideBuffers.Put(whole)
			part = whole[:]
		}
		p.to = p.from
		lanes = append(lanes, lane{&p.to, part})
	}
	hashAll(lanes)
}

// join adds a part to a stride, and returns the whole stride if that was its last.
func (s *Shortcut) join(p *piece, offset int, part []byte) (whole *[Stride]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.bytes == nil {
		p.bytes = strideBuffers.Get()[:]
	}
	p.missing -= copy(p.bytes[offset:], part)
	if p.missing == 0 {
		whole, p.bytes = (*[Stride]byte)(p.bytes), nil
	}
	return whole
}

// Covers reports whether the bytes [from, to) neither start nor end inside a stride.
func (s *Shortcut) Covers(from, to int) bool {
	return !slices.ContainsFunc(s.overlapping(from, to), func(p piece) bool { return p.isStride && (p.at < from || p.end > to) })
}

// AddTo adds the bytes [from, to), which it Covers, to a stream. All must have been written. It reports false if the stream is
// not where a waypoint said, which is then of no further use.
func (s *Shortcut) AddTo(h *Hash, from, to int, progress func(n int)) bool {
	defer h.Wait(0)
	for _, p := range s.overlapping(from, to) {
		if !p.isStride {
			for part := range slices.Chunk(p.bytes[max(from-p.at, 0):min(to, p.end)-p.at], 4*Stride) {
				if len(part) < 2*Stride { // an edge, which is not worth a worker's turn
					h.AddNow(part, nil)
				} else {
					h.Add(part)
					h.Wait(1)
				}
				progress(len(part))
			}
			continue
		}
		h.Wait(0)
		if h.length%sha256.BlockSize != 0 || h.state != p.from {
			return false
		}
		n := p.end - p.at
		h.state, h.length, h.hashed = p.to, h.length+uint64(n), h.hashed+uint64(n)
		progress(n)
	}
	return true
}
