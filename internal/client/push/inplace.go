package push

// This file maps a file and its bases. Copying both takes a quarter of a step's processor time.

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"granary/internal/client/xetupload"
	"granary/internal/filemap"
	"granary/internal/linux"
)

// leastMapped is the size from which a mapping saves more than it takes to make and end.
const leastMapped = 4 << 20

var errNotMapped = errors.New("the base cannot be mapped")

// mappedFile is an xetupload.InPlace.
type mappedFile struct {
	file    *file
	opened  *os.File
	mapping *filemap.File
	count   func(n int)

	mu      sync.Mutex
	counted int64
	bases   map[string]*filemap.File // has nil for one that cannot be mapped
}

// inPlace returns nil if the file had better be copied. One that may have a writer is, since that is how reader finds a change.
func (f *file) inPlace(count func(n int)) xetupload.InPlace {
	if f.size() < leastMapped {
		return nil
	}
	opened, err := f.open()
	if err != nil {
		return nil
	}
	if linux.IsLocal(opened) && !linux.MayHaveWriter(opened) {
		if mapping, err := filemap.Map(opened, f.size()); err == nil {
			return &mappedFile{file: f, opened: opened, mapping: mapping, count: count, bases: map[string]*filemap.File{}}
		}
	}
	opened.Close()
	return nil
}

func (m *mappedFile) View(from, to int64) ([]byte, error) {
	m.mu.Lock()
	more := max(to-m.counted, 0)
	m.counted += more
	m.mu.Unlock()
	m.count(int(more))
	return m.mapping.View(from, to)
}

func (m *mappedFile) ViewBase(path string, from, to int64) ([]byte, error) {
	m.mu.Lock()
	base, tried := m.bases[path]
	if !tried {
		base = mapBase(path)
		m.bases[path] = base
	}
	m.mu.Unlock()
	if base == nil {
		return nil, errNotMapped
	}
	return base.View(from, to)
}

// mapBase returns nil if it cannot.
func mapBase(path string) *filemap.File {
	opened, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer opened.Close()
	info, err := opened.Stat()
	if err != nil || !linux.IsLocal(opened) {
		return nil
	}
	mapping, _ := filemap.Map(opened, info.Size())
	return mapping
}

func (m *mappedFile) Close() error {
	defer m.opened.Close()
	m.mapping.Close()
	for _, base := range m.bases {
		if base != nil {
			base.Close()
		}
	}
	var now unix.Stat_t
	if err := unix.Fstat(int(m.opened.Fd()), &now); err != nil {
		return err
	} else if !m.file.isAsListed(&now) {
		return m.file.errChanged()
	}
	return nil
}
