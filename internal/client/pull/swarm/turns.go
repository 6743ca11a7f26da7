package swarm

import (
	"context"
	"sync"
	"time"

	"granary/internal/client/pull/swarm/plan"
)

// longestTurn keeps slow callers from holding up the others.
const longestTurn = time.Second

// turns sends a part to only a few callers at once. See plan.SamePartAtOnce.
type turns struct {
	mu     sync.Mutex
	byPart map[int]*queue
}

type queue struct {
	places  chan struct{}
	callers int
}

// take waits for a turn to send a part, and returns the way to end it.
func (t *turns) take(ctx context.Context, part int) (end func()) {
	t.mu.Lock()
	if t.byPart == nil {
		t.byPart = map[int]*queue{}
	}
	if t.byPart[part] == nil {
		t.byPart[part] = &queue{places: make(chan struct{}, plan.SamePartAtOnce)}
	}
	q := t.byPart[part]
	q.callers++
	t.mu.Unlock()

	placed := false
	select {
	case q.places <- struct{}{}:
		placed = true
	case <-time.After(longestTurn):
	case <-ctx.Done():
	}
	return func() {
		if placed {
			<-q.places
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		q.callers--
		if q.callers == 0 {
			delete(t.byPart, part)
		}
	}
}
