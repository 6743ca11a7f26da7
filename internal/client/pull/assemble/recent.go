package assemble

import (
	"sync"
	"sync/atomic"
	"time"
)

// recentParts is about how many parts one server of a swarm is ahead of another. For bf16 weights, that many take 180
// MB.
const recentParts = 64

// recent is a ring of the wire forms of the parts that were last received or sent. Peers ask for most parts soon after
// they arrive here, and those then need not be read, checked and packed again.
type recent struct {
	slots [recentParts]slot
	turn  atomic.Uint64

	mu     sync.Mutex
	unused *time.Timer
}

type slot struct {
	mu   sync.RWMutex
	part *part
	wire []byte
}

// keep saves a copy of a wire form that has been checked, in place of the oldest.
func (r *recent) keep(p *part, wire []byte) {
	r.freeLater()
	s := &r.slots[r.turn.Add(1)%recentParts]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.part = p
	s.wire = append(s.wire[:0], wire...)
	p.slot.Store(s)
}

// freeLater has the ring's memory freed once nothing has been added for a while, since a follower keeps its sets.
func (r *recent) freeLater() {
	const unusedFor = 10 * time.Second
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unused == nil {
		r.unused = time.AfterFunc(unusedFor, r.free)
	}
	r.unused.Reset(unusedFor)
}

func (r *recent) free() {
	for i := range r.slots {
		s := &r.slots[i]
		s.mu.Lock()
		s.part, s.wire = nil, nil
		s.mu.Unlock()
	}
}

// appendRecent appends the part's wire form, if the ring still has it. It copies the bytes so that a slow peer does not
// keep the slot locked.
func (p *part) appendRecent(wire []byte) (_ []byte, ok bool) {
	s := p.slot.Load()
	if s == nil {
		return wire, false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.part != p {
		return wire, false
	}
	return append(wire, s.wire...), true
}
