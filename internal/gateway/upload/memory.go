package upload

import (
	"context"
	"fmt"
	"math/bits"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/format/xet"
	"granary/internal/linux"
)

const (
	smallestBuffer = 64 << 10
	tinyBuffer     = 512 << 10
	largestBuffer  = 66 << 20
)

// memory lends the buffers into which bundles are received, within a budget. They lie outside the Go heap, because
// the collector lets garbage grow in proportion to the heap. They are reused, because the page faults of a new
// buffer cost as much as checking the bundle in it.
//
// A flow that already has a buffer gets another only if the memory that then stays free is at least half of the flow's
// new total. So one upload can take two thirds of the budget at most, and a newcomer still finds room. A buffer of up to
// tinyBuffer may go beyond the budget by headroom in all, so that a small commit waits for no large upload.
type memory struct {
	budget int64

	mu       sync.Mutex
	lent     int64
	mapped   int64
	byFlow   map[Flow]int64
	spare    map[int][][]byte // buffers that are mapped and not lent, by size
	released chan struct{}

	awaitingResend sync.Map // maps each resend to the *[]byte that was set aside for it
}

// resend names a bundle that its client is about to send again.
type resend struct {
	flow Flow
	hash xet.Hash
	len  int64
}

// setAsideFor is how long a buffer waits for a resend. It covers the stock client's pause before each of its first
// two retries.
const setAsideFor = 12 * time.Second

// setAside saves a lent buffer for a bundle that will be sent again. The buffer is released if it is not claimed
// within setAsideFor.
func (m *memory) setAside(r resend, buf []byte) {
	if _, taken := m.awaitingResend.LoadOrStore(r, &buf); taken {
		m.release(r.flow, buf)
		return
	}
	time.AfterFunc(setAsideFor, func() {
		if m.awaitingResend.CompareAndDelete(r, &buf) {
			m.release(r.flow, buf)
		}
	})
}

// claim returns the buffer that was set aside for r, or nil.
func (m *memory) claim(r resend) []byte {
	if buf, ok := m.awaitingResend.LoadAndDelete(r); ok {
		return *buf.(*[]byte)
	}
	return nil
}

func newMemory(budget int64) *memory {
	return &memory{budget: budget, byFlow: map[Flow]int64{}, spare: map[int][][]byte{}, released: make(chan struct{})}
}

func bufferSize(n int64) int {
	if n > 32<<20 {
		return largestBuffer
	}
	return max(1<<bits.Len64(uint64(n-1)), smallestBuffer)
}

func (m *memory) allows(flow Flow, size int64) bool {
	left, lent := m.budget-m.lent-size, m.byFlow[flow]
	return left >= 0 && (lent == 0 || left >= (lent+size)/2) || size <= tinyBuffer && left >= -headroom
}

// exhausted reports whether the flow has no buffer, and could not get one for a full bundle now.
func (m *memory) exhausted(flow Flow) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byFlow[flow] == 0 && !m.allows(flow, largestBuffer)
}

// acquire returns a buffer of at least n bytes.
func (m *memory) acquire(ctx context.Context, flow Flow, n int64) ([]byte, error) {
	size := bufferSize(n)
	m.mu.Lock()
	for !m.allows(flow, int64(size)) {
		released := m.released
		m.mu.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		m.mu.Lock()
	}
	defer m.mu.Unlock()
	buf, err := m.take(size)
	if err == nil {
		m.account(flow, int64(size))
	}
	return buf, err
}

// take returns a spare buffer, or else maps a new one. To stay within the budget, it first unmaps spare buffers of
// other sizes.
func (m *memory) take(size int) ([]byte, error) {
	if buf := m.pop(size); buf != nil {
		return buf, nil
	}
	for other := range m.spare {
		for m.mapped+int64(size) > m.budget && len(m.spare[other]) > 0 {
			if err := unix.Munmap(m.pop(other)); err != nil {
				return nil, err
			}
			m.mapped -= int64(other)
		}
	}
	buf, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("mapping an upload buffer: %w", err)
	}
	_ = unix.Madvise(buf, linux.HugePages) // only a hint
	m.mapped += int64(size)
	return buf, nil
}

func (m *memory) pop(size int) (buf []byte) {
	if n := len(m.spare[size]); n > 0 {
		buf, m.spare[size] = m.spare[size][n-1], m.spare[size][:n-1]
	}
	return buf
}

func (m *memory) release(flow Flow, buf []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spare[len(buf)] = append(m.spare[len(buf)], buf)
	m.account(flow, -int64(len(buf)))
	close(m.released)
	m.released = make(chan struct{})
}

func (m *memory) account(flow Flow, delta int64) {
	m.lent += delta
	m.byFlow[flow] += delta
	if m.byFlow[flow] == 0 {
		delete(m.byFlow, flow)
	}
	memoryLent.Add(float64(delta))
}
