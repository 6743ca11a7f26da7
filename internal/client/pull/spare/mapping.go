package spare

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"granary/internal/filemap"
	"granary/internal/linux"
)

const hugePage = 2 << 20

var errCutShort = errors.New("a mapped file has been cut short, or has no room for its pages")

// mapping is a range of a file. It begins at the start of a huge page, so that the kernel can map such pages whole.
type mapping struct {
	reserved []byte // the addresses within which bytes lies
	bytes    []byte
}

func mapRange(f *os.File, from, n int64, access int) (m mapping, err error) {
	if m.reserved, err = unix.Mmap(-1, 0, int(n+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return m, err
	}
	m.bytes = m.reserved[-uintptr(unsafe.Pointer(&m.reserved[0]))%hugePage:][:n]
	if _, err = unix.MmapPtr(int(f.Fd()), from, unsafe.Pointer(&m.bytes[0]), uintptr(n), access, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		m.close()
	}
	return m, err
}

func (m *mapping) close() {
	_ = unix.Munmap(m.reserved) // It takes only the very slice that Mmap returned, and fails only if there is none.
	*m = mapping{}
}

// Scan shows use the bytes [from, to) of a file in memory, a slice at a time and where they lie. That takes less than half as long
// as reading them. from must be at the start of a page.
func Scan(f *os.File, from, to int64, use func([]byte)) error {
	for ; from < to; from += sliceLen {
		m, err := mapRange(f, from, min(to-from, sliceLen), unix.PROT_READ)
		if err != nil {
			return err
		}
		_ = unix.Madvise(m.bytes, linux.PopulateRead) // This only spares page faults.
		finished := filemap.Touch(func() { use(m.bytes) })
		m.close()
		if !finished {
			return errCutShort
		}
	}
	return nil
}
