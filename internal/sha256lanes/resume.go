package sha256lanes

import (
	"bytes"

	"granary/internal/must"
)

// ResumeAt continues a stream from the waypoint that somebody claims for an offset. What it computes counts only once the
// stream's true Hash has been found to be at that waypoint: see IsAt.
func ResumeAt(offset int64, w Waypoint) *Hash {
	s := w.state()
	return must.Get(Resume(s.saved(nil, uint64(offset))))
}

// IsAt waits for the added blocks, and reports whether they end at this offset and waypoint.
func (h *Hash) IsAt(offset int64, w Waypoint) bool {
	s := w.state()
	return bytes.Equal(h.Save(), s.saved(nil, uint64(offset)))
}
