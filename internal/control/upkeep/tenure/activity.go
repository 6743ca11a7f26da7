package tenure

import (
	"sync"
	"time"
)

// Activity remembers when a push or a pull was last seen, so that repair and audits can yield to users.
// It is safe for concurrent use.
type Activity struct {
	mu   sync.Mutex
	last time.Time
}

// Note records that users were being served at the given time.
func (a *Activity) Note(at time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last = at
}

// Last returns the time that was last given to Note.
func (a *Activity) Last() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.last
}
