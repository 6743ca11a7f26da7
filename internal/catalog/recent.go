package catalog

const (
	// recentBytes bounds each half of a RecentRows. The commands of a 1 TB step touch about this much.
	recentBytes = 16 << 20
	// A row is charged recentOverhead beside its key and value, and is not kept if its value is longer than recentValue.
	recentOverhead = 96
	recentValue    = 4 << 10
)

// RecentRows keeps the rows that the latest commands have read or written, and which of those were absent. The commands of
// one push mostly meet the same rows, and looking those up in the database took nearly half of the time of applying them.
//
// It is local to one replica, and changes no result and no Work. It is right only while every change to the state is a
// command of its Machine, and each of those is written: see Machine.Forget. The zero value is empty.
type RecentRows struct {
	young, old map[string][]byte // old is dropped when young is full; a value is nil if there is no such row
	youngBytes int
}

// get reports whether the row is known. r may be nil.
func (r *RecentRows) get(k []byte) (value []byte, known bool) {
	if r == nil {
		return nil, false
	}
	if value, known = r.young[string(k)]; !known {
		value, known = r.old[string(k)]
	}
	return value, known
}

// keep takes the rows as a finished command has left them. r may be nil.
func (r *RecentRows) keep(rows map[string][]byte) {
	if r == nil {
		return
	}
	for k, value := range rows {
		if r.young == nil || r.youngBytes >= recentBytes {
			r.young, r.old, r.youngBytes = make(map[string][]byte, len(r.young)), r.young, 0
		}
		if len(value) > recentValue {
			delete(r.young, k)
			delete(r.old, k)
			continue
		}
		earlier, replaced := r.young[k]
		if !replaced {
			r.youngBytes += recentOverhead + len(k)
		}
		r.young[k], r.youngBytes = value, r.youngBytes+len(value)-len(earlier)
	}
}
