// Package fair shares something scarce, such as memory or the leader's time, between users.
package fair

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// ErrCrowded refuses an owner that has too many requests waiting already.
var ErrCrowded = errors.New("too many requests of one user are waiting")

// maxWaiting is how many requests one owner may have waiting. It allows for many servers that
// share one token.
const maxWaiting = 8192

// Pool lends amounts of one resource to owners. These rules keep one owner from
// making the others wait:
//
//   - An owner that holds something gets more only if as much as it then holds stays
//     free. So it never has more than half, and a newcomer's largest request fits beside it.
//   - What comes free goes to the owner that holds least, and among equals to the one
//     that has waited longest since it was last served.
//   - While an owner waits, those that hold more than it get nothing past a sixteenth
//     of the pool, so that a stream of small requests cannot starve a large one.
//
// Within those rules any request that fits goes ahead of those that do not.
type Pool struct {
	size int64

	mu      sync.Mutex
	free    int64
	held    map[uint64]int64
	waiting []*queue // of the owners that have any waiters, longest since served first
}

type queue struct {
	owner   uint64
	waiters []*waiter
	urgent  int // the first this many waiters came from Extend
}

type waiter struct {
	amount  int64
	granted chan struct{}
}

// NewPool returns a pool with all of size free.
func NewPool(size int64) *Pool { return &Pool{size: size, free: size, held: map[uint64]int64{}} }

// Share is the most that an owner can hold through several requests.
func (p *Pool) Share() int64 { return p.size / 2 }

// Acquire waits until the owner can have the amount, or ctx ends.
func (p *Pool) Acquire(ctx context.Context, owner uint64, amount int64) error {
	return p.acquire(ctx, owner, amount, false)
}

// TryAcquire is Acquire that never waits. It reports whether the owner got the amount.
func (p *Pool) TryAcquire(owner uint64, amount int64) bool {
	ended, end := context.WithCancel(context.Background())
	end()
	return p.Acquire(ended, owner, amount) == nil
}

// Extend is Acquire for a request that holds something already. Such a request keeps others
// waiting for as long as it waits itself, so it goes first, and its owner's new requests get
// nothing meanwhile.
func (p *Pool) Extend(ctx context.Context, owner uint64, amount int64) error {
	return p.acquire(ctx, owner, amount, true)
}

func (p *Pool) acquire(ctx context.Context, owner uint64, amount int64, urgent bool) error {
	w := &waiter{amount, make(chan struct{})}
	q, err := p.join(owner, w, urgent)
	if err != nil {
		return err
	}
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(q.waiters, w)
	if i < 0 {
		return nil // it was granted meanwhile
	}
	p.remove(q, i)
	p.serve()
	return context.Cause(ctx)
}

func (p *Pool) join(owner uint64, w *waiter, urgent bool) (*queue, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := p.queueOf(owner)
	if i < 0 {
		i, p.waiting = len(p.waiting), append(p.waiting, &queue{owner: owner})
	}
	q := p.waiting[i]
	switch {
	case urgent:
		q.waiters = slices.Insert(q.waiters, q.urgent, w)
		q.urgent++
	case len(q.waiters) >= maxWaiting:
		return nil, ErrCrowded
	default:
		q.waiters = append(q.waiters, w)
	}
	p.serve()
	return q, nil
}

// Release returns all or part of what the owner has acquired.
func (p *Pool) Release(owner uint64, amount int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free += amount
	p.held[owner] -= amount
	if p.held[owner] == 0 {
		delete(p.held, owner)
	}
	p.sendToBack(owner)
	p.serve()
}

// serve grants requests until none of those that wait fits.
func (p *Pool) serve() {
	for len(p.waiting) > 0 {
		least := p.size
		for _, q := range p.waiting {
			least = min(least, p.held[q.owner])
		}
		var next *queue
		var at int
		for _, q := range p.waiting {
			if next == nil || p.held[q.owner] < p.held[next.owner] {
				if i := p.firstThatFits(q, least); i >= 0 {
					next, at = q, i
				}
			}
		}
		if next == nil {
			return
		}
		w := next.waiters[at]
		p.free -= w.amount
		p.held[next.owner] += w.amount
		close(w.granted)
		p.remove(next, at)
		p.sendToBack(next.owner)
	}
}

func (p *Pool) sendToBack(owner uint64) {
	if i := p.queueOf(owner); i >= 0 {
		q := p.waiting[i]
		p.waiting = append(slices.Delete(p.waiting, i, i+1), q)
	}
}

// queueOf returns an index in waiting, or -1.
func (p *Pool) queueOf(owner uint64) int {
	return slices.IndexFunc(p.waiting, func(q *queue) bool { return q.owner == owner })
}

// firstThatFits returns the index of a waiter, or -1. least is the least that a waiting owner holds.
func (p *Pool) firstThatFits(q *queue, least int64) int {
	room, candidates := p.free, q.waiters
	if held := p.held[q.owner]; q.urgent > 0 {
		// Extensions do not yield to other owners, since they give nothing back until they have finished.
		room, candidates = min(p.free, p.Share()-held), q.waiters[:q.urgent]
	} else if held > 0 {
		room = (p.free - held) / 2
		if held > least {
			room = min(room, p.size/16-held)
		}
	}
	return slices.IndexFunc(candidates, func(w *waiter) bool { return w.amount <= room })
}

func (p *Pool) remove(q *queue, i int) {
	q.waiters = slices.Delete(q.waiters, i, i+1)
	if i < q.urgent {
		q.urgent--
	}
	if len(q.waiters) == 0 {
		p.waiting = slices.DeleteFunc(p.waiting, func(other *queue) bool { return other == q })
	}
}
