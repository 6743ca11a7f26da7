package dispatch

import (
	"maps"
	"sync"
	"time"
)

const (
	// stillAfter is how long an attempt may move no bytes and still count as moving. It covers a host's longest pause, and a few lost polls.
	stillAfter = 5 * time.Minute
	// hearStagersFor is how long a new leader needs to learn which of the stagers' attempts are moving.
	hearStagersFor = time.Minute
)

// movements has when each attempt last moved bytes. It has its own lock, since transfers report to it.
type movements struct {
	mu   sync.Mutex
	last map[uint64]time.Time
}

// NoteMoving says that an attempt has just sent or received bytes. Polls say that of the stagers' attempts.
func (d *Dispatcher) NoteMoving(attempt uint64) {
	d.movements.mu.Lock()
	defer d.movements.mu.Unlock()
	d.movements.last[attempt] = time.Now()
}

// MovingAttempts returns the attempts that have lately moved bytes, and when. heard is false while this leader is too new to know all the stagers'.
func (d *Dispatcher) MovingAttempts() (moving map[uint64]time.Time, heard bool) {
	d.movements.mu.Lock()
	defer d.movements.mu.Unlock()
	maps.DeleteFunc(d.movements.last, func(_ uint64, at time.Time) bool { return time.Since(at) > stillAfter })
	return maps.Clone(d.movements.last), time.Since(d.tenure.Began) >= hearStagersFor
}
