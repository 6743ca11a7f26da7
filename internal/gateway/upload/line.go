package upload

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// line orders the bundles that wait for staging room, by fair queueing. Each
// gets a tag: its flow's last tag, or the tag last served if that is later,
// plus its size times the number of flows that its user has waiting. Only the
// lowest tag may ask the stagers, so a small upload passes a huge one's queue,
// and the huge one still gets its share.
type line struct {
	mu      sync.Mutex
	tickets []*ticket // by tag
	served  int64
}

type ticket struct {
	flow  Flow
	tag   int64
	since time.Time
	first chan struct{} // signalled on reaching the front
}

// stalledAfter tells a full staging area from an ordinary short queue.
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
