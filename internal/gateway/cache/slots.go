package cache

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"granary/internal/gateway/bulksend"
	"granary/internal/linux"
)

// slot is PageLen bytes of memory outside the Go heap, so the collector neither scans them nor lets garbage build
// up in proportion to them.
type slot struct {
	data []byte
	bulksend.Extent
	backed  bool // the kernel has allocated its memory
	exposed bool // it has been given to sendfile, so a socket may still refer to its memory
}

// slots hands out the slots. They are parts of one file that exists only in memory, so that sendfile can send them.
//
// After sendfile, a socket keeps pointing at that memory until the client has the bytes. So an exposed slot is
// never overwritten. Instead a hole is punched in the file, which leaves the old memory to the sockets and gives
// the slot new memory. Slots lie a huge page apart, because the kernel may zero a huge page in place when a hole
// covers only part of it.
type slots struct {
	fd          int
	size        int64
	warm        []slot // slots that are ready for use
	unwanted    []slot // slots that were exposed or are surplus, and whose memory is yet to be given back
	cold        []slot // slots that have no memory
	hasUnwanted chan struct{}
}

const (
	slotStride      = 2 << 20
	slotsPerMapping = 256
	// fileLen is the length of the memory file. It exceeds any machine's memory, and the unused part costs nothing.
	// It is set once at the start, because growing a file can fail, and the cache could not go on after that.
	fileLen = 1 << 47
)

func newSlots() (slots, error) {
	fd, err := linux.MemoryFile("granary-cache")
	if err != nil {
		return slots{}, err
	}
	if err = unix.Ftruncate(fd, fileLen); err != nil {
		err = errors.Join(fmt.Errorf("the cache needs `ulimit -f unlimited`: %w", err), unix.Close(fd))
	}
	return slots{fd: fd, hasUnwanted: make(chan struct{}, 1)}, err
}

// get returns a slot. The caller must call prepare before it writes there.
func (s *slots) get() slot {
	switch {
	case len(s.warm) > 0:
		return pop(&s.warm)
	case len(s.unwanted) > 0:
		return pop(&s.unwanted)
	case len(s.cold) == 0:
		mustHaveMemory(s.grow())
	}
	return pop(&s.cold)
}

func pop(from *[]slot) slot {
	last := (*from)[len(*from)-1]
	*from = (*from)[:len(*from)-1]
	return last
}

// mustHaveMemory panics if the kernel has refused memory, just as a failed make would.
func mustHaveMemory(err error) {
	if err != nil {
		panic(fmt.Sprintf("the kernel refused memory for the cache: %v", err))
	}
}

func (s *slots) grow() error {
	const length = slotsPerMapping * slotStride
	region, err := unix.Mmap(s.fd, s.size, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	_ = unix.Madvise(region, linux.NoHugePages) // this fails only if the kernel has no huge pages
	for off := length - slotStride; off >= 0; off -= slotStride {
		s.cold = append(s.cold, slot{data: region[off : off+PageLen : off+PageLen], Extent: bulksend.Extent{FD: s.fd, Off: s.size + int64(off)}})
	}
	s.size += length
	return nil
}

func (s *slots) put(one slot, keep bool) {
	if keep && !one.exposed {
		s.warm = append(s.warm, one)
		return
	}
	s.unwanted = append(s.unwanted, one)
	select {
	case s.hasUnwanted <- struct{}{}:
	default:
	}
}

func (s *slot) empty() {
	for {
		if err := linux.PunchHole(s.FD, s.Off, slotStride); !errors.Is(err, unix.EINTR) {
			mustHaveMemory(err)
			break
		}
	}
	s.backed, s.exposed = false, false
}

// prepare makes the slot safe to write.
func (s *slot) prepare() {
	if s.exposed {
		s.empty()
	}
	if !s.backed {
		_ = unix.Madvise(s.data, linux.PopulateWrite) // this saves 160 page faults; if it fails, they simply happen
		s.backed = true
	}
}
