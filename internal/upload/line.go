package upload

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

// line orders the bundles that wait for room in staging, by fair queueing. Only the bundle at the front may ask the
// stagers for room.
//
// The bundle with the lowest tag goes first. A new bundle's tag starts from that of its lane's last bundle, or from
// headStart below the highest tag served if that is higher. To that is added the bundle's size, times the number of lanes
// that its user has in use. So a small bundle in an idle lane goes straight to the front. A lane that keeps sending them
// uses up its head start, and then gets an equal share like any other. A user gains nothing by uploading to more
// repositories.
type line struct {
	mu      sync.Mutex
	tickets []*ticket // sorted by tag
	served  int64
	// spent has the last tag served of each lane that has not yet regained its whole head start.
	spent map[lane]int64
}

// lane is either the large or the small bundles of a flow, so that a small commit does not wait for a checkpoint that
// is going to the same repository.
type lane struct {
	Flow
	small bool
}

type ticket struct {
	lane  lane
	tag   int64
	since time.Time
	first chan struct{} // signalled on reaching the front
}

// headStart is how many bytes an idle lane may send ahead of those that wait. It is the room that large bundles leave free.
const headStart = headroom

// stalledAfter is how long a bundle must have waited for staging to count as full, and not just briefly busy.
const stalledAfter = 5 * time.Second

func (l *line) empty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.tickets) == 0
}

func (l *line) stalled(flow Flow) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.tickets, func(t *ticket) bool { return t.lane.Flow == flow && time.Since(t.since) > stalledAfter })
}

func (l *line) join(flow Flow, size int64) *ticket {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.tickets) == 0 {
		l.spent = map[lane]int64{} // nobody is owed a turn
	}
	own := lane{flow, size <= small}
	start, lanes := l.served-headStart, map[lane]bool{own: true}
	note := func(used lane, tag int64) {
		if used == own {
			start = max(start, tag)
		} else if used.User.Share() == flow.User.Share() {
			lanes[used] = true
		}
	}
	for used, tag := range l.spent {
		note(used, tag)
	}
	for _, t := range l.tickets {
		note(t.lane, t.tag)
	}
	t := &ticket{own, start + size*int64(len(lanes)), time.Now(), make(chan struct{}, 1)}
	i, _ := slices.BinarySearchFunc(l.tickets, t.tag+1, func(t *ticket, tag int64) int { return cmp.Compare(t.tag, tag) })
	l.tickets = slices.Insert(l.tickets, i, t)
	waiting.Inc()
	return t
}

// turn waits until t is at the front.
func (l *line) turn(ctx context.Context, t *ticket) error {
	for {
		l.mu.Lock()
		front := l.tickets[0] == t
		l.mu.Unlock()
		if front {
			return nil
		}
		select {
		case <-t.first:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (l *line) leave(t *ticket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tickets[0] == t {
		l.served, l.spent[t.lane] = max(l.served, t.tag), t.tag
		maps.DeleteFunc(l.spent, func(_ lane, tag int64) bool { return tag <= l.served-headStart })
	}
	l.tickets = slices.DeleteFunc(l.tickets, func(other *ticket) bool { return other == t })
	waiting.Dec()
	if len(l.tickets) > 0 {
		select {
		case l.tickets[0].first <- struct{}{}:
		default:
		}
	}
}
