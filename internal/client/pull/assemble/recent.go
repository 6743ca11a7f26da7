package assemble

import (
	"sync"
	"sync/atomic"
)

// recentParts is about how far apart the servers of a swarm are. So many parts take 180 MB as bf16.
const recentParts = 64

// recent keeps the wire forms of the parts that came or were packed last. Most parts are passed on
// soon after they arrive, and then need not be read, checked and packed again.
type recent struct {
	slots [recentParts]slot
	turn  atomic.Uint64
}

type slot struct {
	mu   sync.RWMutex
	part *part
	wire []byte
}

// keep copies a wire form that has been checked.
func (r *recent) keep(p *part, wire []byte) {
	s := &r.slots[r.turn.Add(1)%recentParts]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.part, s.wire = p, append(s.wire[:0], wire...)
	p.slot.Store(s)
}

// appendKept appends the part's wire form, if that is still kept. It is a copy, so that a slow
// caller holds nothing up.
func (p *part) appendKept(wire []byte) (_ []byte, ok bool) {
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
