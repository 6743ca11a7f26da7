package sha256lanes

import "slices"

// GainsFromWaypoints reports whether AddNow is faster than Add on this processor.
func GainsFromWaypoints() bool { return hasSixteen || narrowLanes > 1 }

// AddNow hashes a block on the caller's core, with a lane for each of the waypoints that somebody claims for it. So one stream
// fills the lanes by itself. False waypoints cost time, and do not change the sum.
func (h *Hash) AddNow(block []byte, claimed []Waypoint) {
	h.Wait(0)
	if len(claimed) != CountWaypoints(int64(h.length), int64(h.length)+int64(len(block))) {
		claimed = nil
	}
	completed, whole := h.cut(block)
	hashAll([]lane{{&h.state, completed}})
	h.hashed += uint64(len(completed))
	toNext := int(-h.hashed % Stride)
	h.hashed += uint64(len(whole))

	// Each waypoint splits the last lane.
	states, lanes := make([]state, 1+len(claimed)), make([]lane, 1+len(claimed))
	states[0], lanes[0] = h.state, lane{&states[0], whole}
	for i, w := range claimed {
		states[i+1], lanes[i+1] = w.state(), lane{&states[i+1], lanes[i].data[toNext:]}
		lanes[i].data, toNext = lanes[i].data[:toNext], Stride
	}
	hashAll(lanes)
	if slices.EqualFunc(claimed, states[:len(claimed)], func(w Waypoint, reached state) bool { return w.state() == reached }) {
		h.state = states[len(claimed)]
	} else {
		hashAll([]lane{{&h.state, whole}})
	}
}

// hashAll advances any number of lanes, of any lengths. It spoils the slice.
func hashAll(lanes []lane) {
	var room [MostLanes]lane
	for {
		lanes = slices.DeleteFunc(lanes, func(l lane) bool { return len(l.data) == 0 })
		count := min(len(lanes), MostLanes)
		if count == 0 {
			return
		} else if !hasSixteen || count < fewestLanes {
			count = min(count, narrowLanes)
		}
		n := turnLen
		for _, l := range lanes[:count] {
			n = min(n, len(l.data))
		}
		for i, l := range lanes[:count] {
			room[i], lanes[i].data = lane{l.state, l.data[:n]}, l.data[n:]
		}
		hashDespiteFaults(room[:count])
	}
}
