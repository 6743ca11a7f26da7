package catalog

// RecentRows keeps the rows that the latest commands have read or written, absent ones included. The commands of one push
// mostly go through the same rows, and even from Pebble's memory a read takes many times as long as from a map.
//
// It changes no result as long as it equals the state. Every write to a batch goes through it (see draft), so
// it does unless the state changes in another way, and Machine.Forget is called then.
type RecentRows struct {
	young, old map[string][]byte // young has the newer value
	youngBytes int
	mostBytes  int // of each
}

// recentRowCost is the map's own bytes for a row.
const recentRowCost = 80

// NewRecentRows returns a RecentRows that takes about so much memory at most.
func NewRecentRows(bytes int) *RecentRows {
	return &RecentRows{young: map[string][]byte{}, mostBytes: bytes / 2}
}

func (r *RecentRows) get(k []byte) (value []byte, known bool) {
	if r == nil {
		return nil, false
	}
	if value, known = r.young[string(k)]; known {
		return value, true
	}
	if value, known = r.old[string(k)]; known {
		r.put(string(k), value)
	}
	return value, known
}

func (r *RecentRows) put(k string, value []byte) {
	if r == nil {
		return
	}
	if r.youngBytes > r.mostBytes {
		r.young, r.old, r.youngBytes = make(map[string][]byte, len(r.young)), r.young, 0
	}
	before, replaces := r.young[k]
	if !replaces {
		r.youngBytes += len(k) + recentRowCost
	}
	r.young[k], r.youngBytes = value, r.youngBytes+len(value)-len(before)
}

// Forget must be called before a command runs on another state than the last one left.
func (m Machine) Forget() {
	m.Feed.forget()
	if m.Recent != nil {
		*m.Recent = *NewRecentRows(2 * m.Recent.mostBytes)
	}
}
