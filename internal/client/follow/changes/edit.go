package changes

import "granary/internal/pool"

// Edit is a change to a file that has not been made yet. Its entries have the new bytes in place of the old.
type Edit struct {
	Differing int // bytes
	entries   []entry
}

// Try returns what change would do to n bytes of a file.
func Try(file []byte, at int64, n int, change func(data []byte)) (e Edit) {
	data, release := pool.Bytes(int64(n))
	defer release()
	copy(data, file[at:][:n])
	change(data[:n:n])
	eachDifference(file, at, data, func(at int64, span []byte, offsets []uint16) {
		e.entries, e.Differing = append(e.entries, listing(at, span, offsets)), e.Differing+len(offsets)
	})
	return e
}

// Apply makes an Edit of the log's file, which it uses up. Calls may run at the same time, as those of Change may.
func (l *Log) Apply(e Edit) {
	for _, listed := range e.entries {
		span := l.file[listed.from:]
		for i, offset := range listed.offsets {
			listed.old[i], span[offset] = span[offset], listed.old[i]
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries, l.listed = append(l.entries, e.entries...), l.listed+e.Differing
}
