package cache

import (
	"fmt"

	"golang.org/x/sys/unix"

	"granary/internal/bulk"
)

// slot is PageLen bytes of memory that the collector neither scans nor doubles.
type slot struct {
	data []byte
	bulk.Extent
	exposed bool // a socket may refer to its memory
}

// slots are parts of a file that exists only in memory, so that sendfile can send them.
//
// A socket keeps pointing at that memory until the client has the bytes. So an
// exposed slot is never overwritten: a hole is punched there, which leaves the
// old memory to the sockets. Slots lie a huge page apart, because the kernel may
// zero a huge page in place when a hole covers only part of it.
type slots struct {
	fd   int
	size int64
	warm []slot // backed by memory
	cold []slot // only addresses
}

const (
	slotStride      = 2 << 20
	slotsPerMapping = 256
)

func newSlots() (slots, error) {
	fd, err := unix.MemfdCreate("granary-cache", unix.MFD_CLOEXEC)
	return slots{fd: fd}, err
}

func (s *slots) get() (_ slot, fresh bool) {
	from := &s.warm
	if fresh = len(s.warm) == 0; fresh {
		if from = &s.cold; len(s.cold) == 0 {
			if err := s.grow(); err != nil {
				panic(fmt.Sprintf("out of memory for the cache: %v", err)) // as make would
			}
		}
	}
	last := (*from)[len(*from)-1]
	*from = (*from)[:len(*from)-1]
	return last, fresh
}

func (s *slots) grow() error {
	const length = slotsPerMapping * slotStride
	if err := unix.Ftruncate(s.fd, s.size+length); err != nil {
		return err
	}
	region, err := unix.Mmap(s.fd, s.size, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	_ = unix.Madvise(region, unix.MADV_NOHUGEPAGE) // fails only where there are none
	for off := length - slotStride; off >= 0; off -= slotStride {
		s.cold = append(s.cold, slot{data: region[off : off+PageLen : off+PageLen], Extent: bulk.Extent{FD: s.fd, Off: s.size + int64(off)}})
	}
	s.size += length
	return nil
}

func (s *slots) put(one slot, keep bool) {
	if keep && !one.exposed {
		s.warm = append(s.warm, one)
	} else if unix.Fallocate(s.fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, one.Off, slotStride) == nil {
		one.exposed = false
		s.cold = append(s.cold, one)
	}
}
