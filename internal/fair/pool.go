// Package fair shares something scarce, such as memory or the leader's time, between users.
package fair

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// ErrCrowded refuses an owner that has too many requests waiting already.
var ErrCrowded = errors.New("too many requests of one user are waiting")

// ErrDeadlock refuses an extension that would otherwise wait for ever: see Extend.
var ErrDeadlock = errors.New("too many requests that hold some are waiting for more")

// maxWaiting is how many requests one owner may have waiting. It allows for many servers that
// share one token.
const maxWaiting = 8192

// oldestTurn is how many of an owner's requests may pass older ones by their rank, before one goes by age.
const oldestTurn = 7

// Pool lends amounts of one resource to owners. Three rules keep one owner from making the others wait:
//
//   - An owner that is using some of the pool gets more only if at least as much as it would then use stays free. So
//     further requests never take it beyond half, and a newcomer's request of up to half still fits. An owner's first
//     request may take all that is free.
//   - What comes free goes to the waiting owner that uses least, and among equals to the one that has waited longest
//     since it was last served.
//   - While an owner waits, owners that use more than it cannot go beyond a sixteenth of the pool, so that a stream of
//     small requests cannot starve a large one.
//
// Within those rules, a request that fits goes ahead of earlier ones that do not.
type Pool struct {
	size int64

	mu      sync.Mutex
	free    int64
	inUse   map[uint64]int64 // by owner
	waiting []*queue         // one for each owner that is waiting, starting with the one that was served longest ago
}

type queue struct {
	owner      uint64
	waiters    []*waiter
	extensions int // the first this many waiters came from Extend
	passed     int // how many have gone ahead of older ones since the last turn by age
}

type waiter struct {
	amount int64
	leave  int64         // see AcquireLeaving
	rank   *atomic.Int64 // see AcquireRanked
	held   Holding
	ended  chan error // gets nil if the amount is granted
}

// Holding is what a request keeps while it waits in Extend.
type Holding struct {
	Amount int64
	// Firm keeps the request from being refused with ErrDeadlock. The caller must make sure that firm requests cannot
	// deadlock with each other.
	Firm bool
}

// NewPool returns a pool with all of size free.
func NewPool(size int64) *Pool { return &Pool{size: size, free: size, inUse: map[uint64]int64{}} }

// Share returns the most that one owner can use through several requests.
func (p *Pool) Share() int64 { return p.size / 2 }

// Acquire waits until the owner can have the amount, or ctx ends.
func (p *Pool) Acquire(ctx context.Context, owner uint64, amount int64) error {
	return p.AcquireRanked(ctx, owner, amount, nil)
}

// AcquireLeaving is AcquireRanked that also waits until leave would stay free afterwards.
func (p *Pool) AcquireLeaving(ctx context.Context, owner uint64, amount, leave int64, rank *atomic.Int64) error {
	return p.acquire(ctx, owner, &waiter{amount: amount, leave: leave, rank: rank}, false)
}

// AcquireRanked is Acquire for a request that lets those of its owner pass whose rank is lower at that moment. Ranks are not
// negative. A nil rank is zero, as is that of any other request. So that none starves, one turn in eight goes by age.
func (p *Pool) AcquireRanked(ctx context.Context, owner uint64, amount int64, rank *atomic.Int64) error {
	return p.acquire(ctx, owner, &waiter{amount: amount, rank: rank}, false)
}

// TryAcquire is Acquire that never waits. It reports whether the owner got the amount.
func (p *Pool) TryAcquire(owner uint64, amount int64) bool {
	ended, end := context.WithCancel(context.Background())
	end()
	return p.Acquire(ended, owner, amount) == nil
}

// Extend is Acquire for a request that has already acquired something. Such a request keeps what it has while it waits,
// which delays everybody else. So it goes ahead of its owner's new requests, and in place of Pool's first and third
// rules it need only keep its owner within Share.
//
// If all that keeps an extension waiting is held by requests that wait too, none would ever go on. One of them is then
// refused with ErrDeadlock at once, and must give back what it holds.
func (p *Pool) Extend(ctx context.Context, owner uint64, amount int64, held Holding) error {
	if ctx.Err() != nil {
		held = Holding{} // it will not wait, so nobody must be refused for its sake
	}
	return p.acquire(ctx, owner, &waiter{amount: amount, held: held}, true)
}

func (p *Pool) acquire(ctx context.Context, owner uint64, w *waiter, isExtension bool) error {
	w.ended = make(chan error, 1)
	q, err := p.join(owner, w, isExtension)
	if err != nil {
		return err
	}
	select {
	case err := <-w.ended:
		return err
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(q.waiters, w)
	if i < 0 {
		return <-w.ended // it was granted or refused meanwhile
	}
	p.remove(q, i)
	p.serve()
	return context.Cause(ctx)
}

func (p *Pool) join(owner uint64, w *waiter, isExtension bool) (*queue, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := p.queueOf(owner)
	if i < 0 {
		i = len(p.waiting)
		p.waiting = append(p.waiting, &queue{owner: owner})
	}
	q := p.waiting[i]
	switch {
	case isExtension:
		q.waiters = slices.Insert(q.waiters, q.extensions, w)
		q.extensions++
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
	p.inUse[owner] -= amount
	if p.inUse[owner] == 0 {
		delete(p.inUse, owner)
	}
	p.sendToBack(owner)
	p.serve()
}

// serve grants requests until none of those that wait fits.
func (p *Pool) serve() {
	for len(p.waiting) > 0 {
		least := p.size
		for _, q := range p.waiting {
			least = min(least, p.inUse[q.owner])
		}
		var next *queue
		var at int
		for _, q := range p.waiting {
			if next == nil || p.inUse[q.owner] < p.inUse[next.owner] {
				if i := p.firstThatFits(q, least); i >= 0 {
					next, at = q, i
				}
			}
		}
		if next == nil {
			if !p.breakDeadlock() {
				return
			}
			continue
		}
		w := next.waiters[at]
		if next.passed == oldestTurn {
			next.passed = 0
		} else if at > 0 {
			next.passed++
		}
		p.free -= w.amount
		p.inUse[next.owner] += w.amount
		w.ended <- nil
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

// firstThatFits returns the index of the first waiter in q, by rank, that the rules allow to be served now, or -1. least is the
// smallest amount that any waiting owner is using.
func (p *Pool) firstThatFits(q *queue, least int64) int {
	room, candidates := p.free, q.waiters
	inUse := p.inUse[q.owner]
	if q.extensions > 0 {
		// Extensions do not yield to other owners, since they give nothing back until they have finished.
		room, candidates = min(p.free, p.Share()-inUse), q.waiters[:q.extensions]
	} else if inUse > 0 {
		room = (p.free - inUse) / 2
		if inUse > least {
			room = min(room, p.size/16-inUse)
		}
	}
	first, lowest := -1, int64(math.MaxInt64)
	for i, w := range candidates {
		if w.amount > room || w.amount+w.leave > p.free {
			continue
		} else if w.rank == nil || q.passed == oldestTurn {
			return i
		} else if rank := w.rank.Load(); rank < lowest {
			first, lowest = i, rank
		}
	}
	return first
}

func (p *Pool) remove(q *queue, i int) {
	q.waiters = slices.Delete(q.waiters, i, i+1)
	if i < q.extensions {
		q.extensions--
	}
	if len(q.waiters) == 0 {
		p.waiting = slices.DeleteFunc(p.waiting, func(other *queue) bool { return other == q })
	}
}
