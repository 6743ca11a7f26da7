package swarm

import (
	"context"
	"sync"
	"time"

	"granary/internal/client/pull/swarm/plan"
)

// longestTurn is how long a caller waits for its turn. It is then served anyway, so that slow callers cannot block the
// others.
const longestTurn = time.Second

// turns limits how many callers are sent the same part at once. plan.SamePartAtOnce says why.
type turns struct {
	mu     sync.Mutex
	byPart map[int]*queue
}

type queue struct {
	places  chan struct{}
	callers int
}

// take waits for a turn to send a part, and returns the function that ends the turn.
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

	hasPlace := false
	select {
	case q.places <- struct{}{}:
		hasPlace = true
	case <-time.After(longestTurn):
	case <-ctx.Done():
	}
	return func() {
		if hasPlace {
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
