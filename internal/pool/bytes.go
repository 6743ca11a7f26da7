package pool

import (
	"math/bits"
	"sync"
	"weak"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
)

// shelf keeps the idle buffers of one size, until they are reused or the garbage collector frees them. A sync.Pool
// would set one buffer aside for each processor where the others cannot take it. With only a few large buffers,
// that would be all of them.
type shelf struct {
	mu   sync.Mutex
	idle []weak.Pointer[[]byte]
}

// shelves has four sizes for each power of two, so a buffer is at most a quarter longer than was asked for.
var shelves [33][4]shelf

// Bytes returns a buffer of n bytes, which may contain old data, and a function that gives it back. Buffers are
// reused because the kernel's work on fresh memory costs more than coding and sealing its contents. A buffer starts at a
// page's start, as direct I/O needs.
func Bytes(n int64) (buf []byte, release func()) {
	shift := bits.Len64(uint64(max(n, 64<<10)-1)) - 3
	steps := (max(n, 64<<10)-1)>>shift + 1 // the buffer's length in units of 1<<shift bytes, from 5 to 8
	s := &shelves[shift][steps-5]
	buffer := s.take()
	if buffer == nil {
		buffer = new(make([]byte, steps<<shift))
		_ = unix.Madvise(*buffer, linux.HugePages) // this is only a hint to the kernel, so it may fail
	}
	return (*buffer)[:n], func() { s.put(buffer) }
}

func (s *shelf) take() (buffer *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for last := len(s.idle) - 1; last >= 0 && buffer == nil; last-- {
		buffer, s.idle = s.idle[last].Value(), s.idle[:last]
	}
	return buffer
}

func (s *shelf) put(buffer *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, weak.Make(buffer))
}
