package upload

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// line orders the bundles that wait for room in staging, by fair queueing. Only the bundle at the front may ask the
// stagers for room.
//
// The bundle with the lowest tag goes first. A new bundle's tag starts from that of its flow's last waiting bundle, or
// from the last tag served if that is higher. To that is added the bundle's size, times the number of flows that its
// user has waiting. So a small upload overtakes the long queue of a huge one, the huge one still gets its share, and a
// user gains nothing by uploading to more repositories.
type line struct {
	mu      sync.Mutex
	tickets []*ticket // sorted by tag
	served  int64
}

type ticket struct {
	flow  Flow
	tag   int64
	since time.Time
	first chan struct{} // signalled on reaching the front
}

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
	return slices.ContainsFunc(l.tickets, func(t *ticket) bool { return t.flow == flow && time.Since(t.since) > stalledAfter })
}

func (l *line) join(flow Flow, size int64) *ticket {
	l.mu.Lock()
	defer l.mu.Unlock()
	start, flows := l.served, map[Flow]bool{flow: true}
	for _, t := range l.tickets {
		if t.flow == flow {
			start = max(start, t.tag)
		} else if t.flow.User.Share() == flow.User.Share() {
			flows[t.flow] = true
		}
	}
	t := &ticket{flow, start + size*int64(len(flows)), time.Now(), make(chan struct{}, 1)}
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
		l.served = max(l.served, t.tag)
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
