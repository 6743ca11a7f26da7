package bundleread

// This file reads chunks that do not fit into memory together. It loads them a window at a time, so that they still come side by side.

import (
	"slices"

	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
)

// ahead is what a Source will be asked for next, and how many bytes of that it may load at a time.
type ahead struct {
	expected []pack.Base
	room     int
}

// ReadAhead lets the Source load up to n bytes of the frames that it is told to expect, in place of those of the last Load.
// The caller has reserved that much.
func (s *Source) ReadAhead(n int64) { s.ahead.room = int(n) }

// ExpectFrames implements pack.Source.
func (s *Source) ExpectFrames(chunks []pack.Base) {
	if s.ahead.room > 0 {
		s.ahead.expected = slices.Clone(chunks)
	}
}

// skipTo reports whether a chunk is expected, and if so forgets all that were expected before it.
func (a *ahead) skipTo(hash xet.Hash, chunk int) bool {
	i := slices.IndexFunc(a.expected, func(b pack.Base) bool { return b.Hash == hash && b.Chunks.Has(chunk) })
	if i >= 0 {
		a.expected = a.expected[i:]
		a.expected[0].Chunks = a.expected[0].Chunks.Minus(bundle.Chunks(0, chunk))
	}
	return i >= 0
}

// loadAhead loads as many of the first expected chunks as there is room for, and at least one.
func (s *Source) loadAhead() error {
	runs, _, err := s.runs(s.ahead.expected)
	if err != nil {
		return err
	}
	var window []pack.Base
	for room := s.ahead.room; len(runs) > 0 && room > 0; runs = runs[1:] {
		r := runs[0]
		if r.len() > room {
			r.to = r.table.ChunkAt(r.table.Offset(r.from) + room)
		}
		if len(window) == 0 {
			r.to = max(r.to, r.from+1)
		}
		window, room = append(window, pack.Base{Hash: r.ref.Hash, Chunks: bundle.Chunks(r.from, r.to)}), room-runs[0].len()
	}
	return s.Load(window)
}
