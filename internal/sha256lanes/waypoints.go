package sha256lanes

// A stream's SHA-256 is serial only for the first who computes it. If that one notes the state every Stride bytes, others can
// hash all the strides side by side, and need only compare where each ends with where the next was said to begin.

import (
	"encoding/binary"
	"sync"
)

// Stride is the distance between waypoints. A block of a patch then has one stride for each lane.
const Stride = 64 << 10

// Waypoint is the eight words of a stream's state, big-endian, before a byte whose offset is a multiple of Stride.
type Waypoint [32]byte

// CountWaypoints is the number of waypoints that lie before one of the bytes [from, to) of a stream.
func CountWaypoints(from, to int64) int { return int((to+Stride-1)/Stride - (from+Stride-1)/Stride) }

// Waypoints are those of one block of a stream.
type Waypoints struct {
	offset int64 // of the block
	all    []Waypoint
	known  sync.WaitGroup
}

// Wait returns once the block is hashed. Any goroutine may call it.
func (w *Waypoints) Wait() { w.known.Wait() }

// Within waits until the block is hashed, and returns the waypoints of the stream's bytes [from, to), which lie in it.
// Any goroutine may call it.
func (w *Waypoints) Within(from, to int64) []Waypoint {
	w.Wait()
	return w.all[CountWaypoints(w.offset, from):CountWaypoints(w.offset, to)]
}

// AddWithWaypoints is Add, and also has the block's waypoints noted.
func (h *Hash) AddWithWaypoints(block []byte) *Waypoints {
	from := int64(h.length)
	w := &Waypoints{offset: from, all: make([]Waypoint, 0, CountWaypoints(from, from+int64(len(block))))}
	w.known.Add(1)
	h.add(block, w)
	return w
}

// note takes the stream's state if that is at the block's next waypoint. It does nothing if w is nil.
func (w *Waypoints) note(h *Hash) {
	if w != nil && len(w.all) < cap(w.all) && int64(h.hashed) == int64(CountWaypoints(0, w.offset)+len(w.all))*Stride {
		w.all = append(w.all, h.state.waypoint())
	}
}

func (s *state) waypoint() (w Waypoint) {
	for i, word := range s {
		binary.BigEndian.PutUint32(w[4*i:], word)
	}
	return w
}

func (w Waypoint) state() (s state) {
	for i := range s {
		s[i] = binary.BigEndian.Uint32(w[4*i:])
	}
	return s
}
