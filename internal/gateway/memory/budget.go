package memory

import (
	"context"
	"sync"

	"granary/internal/fair"
)

// Budget is the memory that a gateway's requests reserve from.
//
// An upload can keep its reservation in the Pool for minutes, while its client is slow or staging is full. So there
// is also a spare pool, a quarter as large, which only requests that read may use.
type Budget struct {
	*fair.Pool
	spare *fair.Pool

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
	return &Budget{Pool: fair.NewPool(size), spare: fair.NewPool(size / 4), growing: map[uint64]growth{}}
}

// acquireForRead reserves amount from whichever pool has room first, and returns that pool and how much it got. If
// amount is too large for the spare pool, that pool grants less, but never less than least.
func (b *Budget) acquireForRead(ctx context.Context, user uint64, least, amount int64) (*fair.Pool, int64, error) {
	fits := min(amount, 2*b.spare.Share())
	if fits < least {
		return b.Pool, amount, b.Acquire(ctx, user, amount)
	} else if b.TryAcquire(user, amount) {
		return b.Pool, amount, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	fromSpare := make(chan error)
	go func() {
		err := b.spare.Acquire(ctx, user, fits)
		if err == nil {
			cancel()
		}
		fromSpare <- err
	}()
	err := b.Acquire(ctx, user, amount)
	cancel()
	if <-fromSpare != nil {
		return b.Pool, amount, err
	} else if err != nil {
		return b.spare, fits, nil
	}
	b.spare.Release(user, fits)
	return b.Pool, amount, nil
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
