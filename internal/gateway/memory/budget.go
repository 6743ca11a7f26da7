package memory

import (
	"context"
	"sync"
	"sync/atomic"

	"granary/internal/fair"
)

// Budget is the memory that a gateway's requests reserve from.
//
// An upload can keep its reservation in the Pool for minutes, while its client is slow or staging is full. So there
// is also a spare pool, a quarter as large, which only requests that read may use. A third pool, a twelfth as large, is
// only for small changes.
type Budget struct {
	*fair.Pool
	spare, small *fair.Pool
	mostSmall    int64 // the most that one request may have of small, so that some is left for another

	// byRepo is what the requests of each repository have reserved: see ForRepo. Two that share an entry count as one.
	byRepo [1024]atomic.Int64

	mu      sync.Mutex
	growing map[uint64]growth // each user's one request that has reserved less than it may need; see mayReserveOnly
	grown   int64             // the sum of their amounts
}

type growth struct {
	account *Account
	amount  int64
}

// NewBudget returns a budget with a Pool of the given size.
func NewBudget(size int64) *Budget {
	return &Budget{Pool: fair.NewPool(size), spare: fair.NewPool(size / 4), small: fair.NewPool(size / 12), mostSmall: size / 16,
		growing: map[uint64]growth{}}
}

// claim is an amount that a user asks of a pool.
type claim struct {
	pool   *fair.Pool
	user   uint64
	amount int64
	held   *fair.Holding // set if the request has a reservation already, in any pool
	leave  int64         // what a first reservation must leave free
	rank   *atomic.Int64 // and its rank among its user's
}

func (c claim) acquire(ctx context.Context) error {
	if c.held != nil {
		return c.pool.Extend(ctx, c.user, c.amount, *c.held)
	}
	return c.pool.AcquireLeaving(ctx, c.user, c.amount, c.leave, c.rank)
}

// either acquires whichever claim has room first, and returns it. If both have room now, that is the first.
func either(ctx context.Context, first, second claim) (claim, error) {
	now, end := context.WithCancel(ctx)
	end()
	for _, c := range []claim{first, second} {
		if c.acquire(now) == nil {
			return c, nil
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	fromSecond := make(chan error)
	go func() {
		err := second.acquire(ctx)
		if err == nil {
			cancel()
		}
		fromSecond <- err
	}()
	err := first.acquire(ctx)
	cancel()
	if <-fromSecond != nil {
		return first, err
	} else if err != nil {
		return second, nil
	}
	second.pool.Release(second.user, second.amount)
	return first, nil
}

// mayReserveOnly reports whether a request may reserve only this amount, although it may need more later. If so, it
// records the request as growing.
//
// Growing requests must not deadlock by each waiting for memory that another has reserved. So together they may
// reserve at most half of the Pool, and each user may have only one. Once all other requests have ended, any one of
// them can then get as much as a user is ever given.
func (b *Budget) mayReserveOnly(a *Account, amount int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	g := b.growing[a.user]
	if g.account != nil && g.account != a || b.grown-g.amount+amount > b.Share() {
		return false
	}
	b.growing[a.user], b.grown = growth{a, amount}, b.grown-g.amount+amount
	return true
}

// stopGrowing undoes mayReserveOnly.
func (b *Budget) stopGrowing(a *Account) {
	if !a.growing {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.grown -= b.growing[a.user].amount
	delete(b.growing, a.user)
	a.growing = false
}
