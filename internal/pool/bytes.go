package pool

import (
	"math/bits"
	"sync"

	"granary/internal/linux"

	"golang.org/x/sys/unix"
)

// buffers has a pool for each size. There are four sizes to each doubling, so a buffer is at most a quarter too long.
var buffers [33][4]sync.Pool

// Bytes returns n bytes that may hold old data. They are reused because fresh memory costs a page fault for every 4 KiB.
func Bytes(n int64) (buf []byte, release func()) {
	shift := bits.Len64(uint64(max(n, 64<<10)-1)) - 3
	steps := (max(n, 64<<10)-1)>>shift + 1 // from 5 to 8
	idle := &buffers[shift][steps-5]
	held, ok := idle.Get().(*[]byte)
	if !ok {
		held = new(make([]byte, steps<<shift))
		_ = unix.Madvise(*held, linux.HugePages) // only a hint
	}
	return (*held)[:n], func() { idle.Put(held) }
}
