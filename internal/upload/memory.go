package upload

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/catalog"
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
// A user's first buffer of over tinyBuffer may take all that is free. The others follow three rules:
//
//   - They leave room for a newcomer: an eighth of the budget, and at least one full bundle.
//   - A flow that has a buffer gets another only if the memory that then stays free is at least half of its user's new
//     total. So a user's uploads take two thirds of the budget at most, apart from one buffer for each further repository.
//   - A flow that has a buffer gets no other while a flow of its user that has less is waiting.
//
// A buffer of up to tinyBuffer may break these rules, and go beyond the budget by headroom in all, so that a small commit
// waits for no large upload. One user can have half of headroom in that way.
type memory struct {
	budget int64

	mu        sync.Mutex
	lent      int64
	tiny      int64 // the part of lent that is in buffers of up to tinyBuffer
	mapped    int64
	byFlow    map[Flow]int64
	byUser    map[catalog.UserID]*borrower // by UserID.Share
	spare     map[int][][]byte             // buffers that are mapped and not lent, by size
	inIdleUse []idleUse                    // more of them, oldest first
	changed   chan struct{}                // closed when a buffer that was refused may be allowed

	awaitingResend sync.Map // maps each resend to the *[]byte that was set aside for it
}

// idleUse is a buffer that counts as free, but whose bytes may be read until forget is called.
type idleUse struct {
	buf    []byte
	since  time.Time
	forget func()
}

// idleUseFor covers the time from a bundle to its manifest's check. For so long a new buffer is mapped in place of one that is in
// idle use, up to half of the budget.
const idleUseFor = time.Minute

// borrower is a user who has buffers, or waits for some.
type borrower struct {
	lent, tiny int64        // the bytes of all the user's buffers, and of those of up to tinyBuffer
	waiting    map[Flow]int // how many buffers each flow waits for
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
	return &memory{budget: budget, byFlow: map[Flow]int64{}, byUser: map[catalog.UserID]*borrower{}, spare: map[int][][]byte{},
		changed: make(chan struct{})}
}

func bufferSize(n int64) int {
	if n > 32<<20 {
		return largestBuffer
	}
	return max(1<<bits.Len64(uint64(n-1)), smallestBuffer)
}

func (m *memory) allows(flow Flow, size int64) bool {
	left, user := m.budget-m.lent-size, cmp.Or(m.byUser[flow.User.Share()], &borrower{})
	switch {
	case size <= tinyBuffer && left >= -headroom && user.tiny+size <= headroom/2:
		return true
	case user.lent == user.tiny && size > tinyBuffer:
		return left+min(m.tiny, headroom) >= 0
	case left < max(m.budget/8, largestBuffer):
		return false
	case m.byFlow[flow] == 0:
		return true
	}
	for other := range user.waiting {
		if m.byFlow[other] < m.byFlow[flow] {
			return false
		}
	}
	return left >= (user.lent+size)/2
}

// exhausted reports whether the flow has no buffer, and the budget has no room for a full bundle. A flow that only its
// own user's other flows keep out is not exhausted, because it must ask for a buffer to get its turn.
func (m *memory) exhausted(flow Flow) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byFlow[flow] == 0 && m.budget-m.lent < largestBuffer
}

func (m *memory) inUse() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lent
}

// acquire returns a buffer of at least n bytes.
func (m *memory) acquire(ctx context.Context, flow Flow, n int64) ([]byte, error) {
	size := bufferSize(n)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.await(ctx, flow, int64(size)); err != nil {
		return nil, err
	}
	buf, err := m.take(size)
	if err == nil {
		m.account(flow, int64(size))
	}
	return buf, err
}

// await returns once the flow may have a buffer of this size. It unlocks mu while it waits.
func (m *memory) await(ctx context.Context, flow Flow, size int64) error {
	if m.allows(flow, size) {
		return nil
	}
	m.update(flow, func(user *borrower) { user.waiting[flow]++ })
	defer m.wake() // its user's other flows may have been yielding to this one
	defer m.update(flow, func(user *borrower) { user.waiting[flow]-- })
	for !m.allows(flow, size) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		changed := m.changed
		m.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		m.mu.Lock()
	}
	return nil
}

// take returns a spare buffer, or else maps a new one. To stay within the budget, it first unmaps spare buffers of
// other sizes.
func (m *memory) take(size int) ([]byte, error) {
	for len(m.spare[size]) == 0 && len(m.inIdleUse) > 0 && (m.mapped+int64(size) > m.budget/2 || time.Since(m.inIdleUse[0].since) > idleUseFor) {
		oldest := m.inIdleUse[0]
		oldest.forget()
		m.inIdleUse, m.spare[len(oldest.buf)] = slices.Delete(m.inIdleUse, 0, 1), append(m.spare[len(oldest.buf)], oldest.buf)
	}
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

func (m *memory) release(flow Flow, buf []byte) { m.releaseInUse(flow, buf, nil) }

// releaseInUse gives a buffer back. If forget is not nil, it is called before the buffer's bytes change.
func (m *memory) releaseInUse(flow Flow, buf []byte, forget func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if forget != nil {
		m.inIdleUse = append(m.inIdleUse, idleUse{buf, time.Now(), forget})
	} else {
		m.spare[len(buf)] = append(m.spare[len(buf)], buf)
	}
	m.account(flow, -int64(len(buf)))
	m.wake()
}

func (m *memory) wake() {
	close(m.changed)
	m.changed = make(chan struct{})
}

// account records that one buffer is lent, or given back if delta is negative.
func (m *memory) account(flow Flow, delta int64) {
	m.lent += delta
	m.byFlow[flow] += delta
	if m.byFlow[flow] == 0 {
		delete(m.byFlow, flow)
	}
	m.update(flow, func(user *borrower) {
		user.lent += delta
		if max(delta, -delta) <= tinyBuffer {
			user.tiny, m.tiny = user.tiny+delta, m.tiny+delta
		}
	})
	memoryLent.Add(float64(delta))
}

// update changes the record of the flow's user, and drops what has become empty.
func (m *memory) update(flow Flow, change func(*borrower)) {
	id := flow.User.Share()
	user := m.byUser[id]
	if user == nil {
		user = &borrower{waiting: map[Flow]int{}}
		m.byUser[id] = user
	}
	change(user)
	if user.waiting[flow] == 0 {
		delete(user.waiting, flow)
	}
	if user.lent == 0 && len(user.waiting) == 0 {
		delete(m.byUser, id)
	}
}
