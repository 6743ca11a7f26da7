package pool

import (
	"math/bits"
	"sync"
	"weak"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
)

// shelf holds the idle buffers of one size, until they are taken or collected. A sync.Pool would
// keep one aside for each processor, which is all of them when they are few and large.
type shelf struct {
	mu   sync.Mutex
	idle []weak.Pointer[[]byte]
}

// shelves has four sizes to each doubling, so a buffer is at most a quarter too long.
var shelves [33][4]shelf

// Bytes returns n bytes that may hold old data. They are reused,
// because the kernel's work on fresh memory costs more than coding and sealing its contents.
func Bytes(n int64) (buf []byte, release func()) {
	shift := bits.Len64(uint64(max(n, 64<<10)-1)) - 3
	steps := (max(n, 64<<10)-1)>>shift + 1 // from 5 to 8
	s := &shelves[shift][steps-5]
	held := s.take()
	if held == nil {
		held = new(make([]byte, steps<<shift))
		_ = unix.Madvise(*held, linux.HugePages) // only a hint
	}
	return (*held)[:n], func() { s.put(held) }
}

func (s *shelf) take() (held *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for last := len(s.idle) - 1; last >= 0 && held == nil; last-- {
		held, s.idle = s.idle[last].Value(), s.idle[:last]
	}
	return held
}

func (s *shelf) put(held *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, weak.Make(held))
}
