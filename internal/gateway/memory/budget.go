package memory

import (
	"context"
	"sync"

	"granary/internal/fair"
)

// Budget is the memory that requests reserve from.
//
// An upload can hold its part of the Pool for minutes, while its client is slow or staging is full.
// So reads also have a spare pool, a quarter as large, which nothing else can take.
type Budget struct {
	*fair.Pool
	spare *fair.Pool

	mu      sync.Mutex
	growing map[uint64]growth // by user: see Grow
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

// acquireForRead waits for whichever pool has room first, and returns it. The spare pool grants
// less than the amount if need be, but no less than the least.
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

// mayHoldOnly reports whether a request may hold the amount although it may need more later, and
// notes it if so. Such requests hold at most half of the Pool, and no two are of one user. So
// once all others have ended, any one of them can have a whole share, and they cannot deadlock.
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

// stopGrowing undoes mayHoldOnly.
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
