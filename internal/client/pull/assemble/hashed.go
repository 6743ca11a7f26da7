package assemble

import (
	"io/fs"
	"os"
	"sync"

	"granary/internal/client/pull/spare"
	"granary/internal/crc32c"
	"granary/internal/linux"
	"granary/internal/pool"
)

// hashedKept is how many files Hashed remembers at least. It is enough for a few revisions of the largest checkpoints.
const hashedKept = 16 << 10

// Hashed remembers the files whose SHA-256 this process has checked, so that it can later tell at a fraction of the cost
// that one is unchanged. Size and time alone do not show that: a write through a memory map on tmpfs changes neither.
// So the file is read again, and compared by its CRC-32.
//
// The zero value is ready, and nil remembers nothing.
type Hashed struct {
	mu           sync.Mutex
	newer, older map[hashedFile]uint32
}

type hashedFile struct {
	sum            string
	size, modified int64
}

func keyOf(sum string, info fs.FileInfo) hashedFile {
	return hashedFile{sum, info.Size(), info.ModTime().UnixNano()}
}

func (h *Hashed) note(key hashedFile, crc uint32) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.newer == nil || len(h.newer) >= hashedKept {
		h.newer, h.older = map[hashedFile]uint32{}, h.newer
	}
	h.newer[key] = crc
}

// CRC returns the CRC-32C that a file of this size and time had when it was found to have this SHA-256.
func (h *Hashed) CRC(sum string, info fs.FileInfo) (crc uint32, known bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if crc, known = h.newer[keyOf(sum, info)]; !known {
		crc, known = h.older[keyOf(sum, info)]
	}
	return crc, known
}

// Unchanged reports whether a file is still as it was when it was found to have this SHA-256.
func (h *Hashed) Unchanged(f *os.File, sum string) bool {
	info, err := f.Stat()
	if h == nil || err != nil {
		return false
	}
	key := keyOf(sum, info)
	want, known := h.CRC(sum, info)
	if !known {
		return false
	}
	var crc uint32
	add := func(data []byte) { crc = crc32c.Update(crc, data) }
	if key.size >= spare.MinSize && linux.IsInMemory(f) {
		return spare.Scan(f, 0, key.size, add) == nil && crc == want
	}
	const roomLen = 256 << 10
	room, release := pool.Bytes(roomLen)
	defer release()
	for at := int64(0); at < key.size; at += roomLen {
		data := room[:min(key.size-at, roomLen)]
		if _, err := f.ReadAt(data, at); err != nil {
			return false
		}
		add(data)
	}
	return crc == want
}
