package assemble

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// recentParts is about how many parts one server of a swarm is ahead of another. That many take 100 MB, or 70 MB for bf16 weights.
const recentParts = 24

// recent is a ring of the wire forms of the parts that were last received or sent. Peers ask for most parts soon after
// they arrive here, and those then need not be read, checked and packed again.
type recent struct {
	slots [recentParts]slot
	turn  atomic.Uint64

	mu     sync.Mutex
	unused *time.Timer
}

// recentWires is the only ring, since a follower has several sets at once if its revisions come quickly.
var recentWires recent

type slot struct {
	mu   sync.RWMutex
	part *part
	wire []byte // It is mapped outside Go's heap, where the garbage collector's headroom would double it.
}

// keep saves a copy of a wire form that has been checked, in place of the oldest.
func (r *recent) keep(p *part, wire []byte) {
	r.freeLater()
	s := &r.slots[r.turn.Add(1)%recentParts]
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(wire) > cap(s.wire) {
		s.free()
		// Room that is never written to takes no memory. If there is none, the part is packed again when a peer asks for it.
		var err error
		if s.wire, err = unix.Mmap(-1, 0, 2*len(wire), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
			return
		}
	}
	s.part, s.wire = p, append(s.wire[:0], wire...)
	p.slot.Store(s)
}

func (s *slot) free() {
	_ = unix.Munmap(s.wire[:cap(s.wire)]) // It fails only if there is nothing to free.
	s.part, s.wire = nil, nil
}

// freeLater has the ring's memory freed once nothing has been added for a while.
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
		s.free()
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
