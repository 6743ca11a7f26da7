package hedge

import (
	"maps"
	"sync"
	"time"
)

// A node is passed over for LeastShun. The time doubles, up to mostShun, if it is at fault again soon after.
const (
	LeastShun = 5 * time.Second
	mostShun  = time.Minute
)

// Shuns remembers the nodes that have failed or been slow lately. Its zero value is empty, and it is safe for concurrent use.
type Shuns[Node comparable] struct {
	mu  sync.Mutex
	all map[Node]Shun
}

// Shun says why and since when a node is passed over.
type Shun struct {
	since time.Time
	Slow  bool // it has not failed, but was late
	lasts time.Duration
}

// BeganAfter reports whether the node was found at fault after that time.
func (s Shun) BeganAfter(t time.Time) bool { return s.since.After(t) }

// Add passes a node over, unless it is being passed over already.
func (s *Shuns[Node]) Add(node Node, slow bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all == nil {
		s.all = map[Node]Shun{}
	}
	maps.DeleteFunc(s.all, func(_ Node, old Shun) bool { return time.Since(old.since) > 2*old.lasts })
	if last := s.all[node]; time.Since(last.since) > last.lasts {
		s.all[node] = Shun{time.Now(), slow, min(max(2*last.lasts, LeastShun), mostShun)}
	}
}

// Of returns the zero value unless the node is being passed over.
func (s *Shuns[Node]) Of(node Node) Shun {
	s.mu.Lock()
	defer s.mu.Unlock()
	if shun := s.all[node]; time.Since(shun.since) < shun.lasts {
		return shun
	}
	return Shun{}
}

// Has reports whether the node is being passed over.
func (s *Shuns[Node]) Has(node Node) bool { return s.Of(node) != Shun{} }
