// Package memory makes a gateway's requests reserve their memory from one budget before they allocate it. Overload
// then leads to waiting, or to a refusal that is safe to retry, instead of a crash.
//
// Each request has an Account in its context. Code that is about to allocate in proportion to a request's input, or
// to the data that it names, calls Use first. Where the amount is known only afterwards, it calls Expect with the
// most that it can be. Everything is given back when the request ends. Without an account, as in background work,
// the functions do nothing.
//
// Requests that wait for more memory while they have some could end up waiting for each other. There are three ways
// to avoid that:
//
//   - A request that only reads runs under Repeatable. It never waits for more, but gives everything back and
//     starts again with a larger reservation.
//   - Any other request that may need more starts with Begin. Its later reservations go ahead of new requests, and
//     wait only briefly. If such requests do come to wait only for each other, one is refused at once.
//   - A request whose body arrives bit by bit, and whose greatest need is known, uses Grow.
package memory

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/fair"
)

const (
	// unreserved is how much a request may use without a reservation. Its headers alone may take that
	// much.
	unreserved = 64 << 10
	// RoomToGrow is what must be free beside the first reservation of a request that may need more.
	RoomToGrow = 32 << 20
	growWithin = 15 * time.Second
	// commitRoom is what bulk uploads leave free. It covers a commit that stores a full batch of files of up to 1 MiB.
	commitRoom = 72 << 20
)

var (
	// ErrBusy refuses a request that has waited too long. It is safe to retry.
	ErrBusy = errors.New("the gateway is short of memory for this user's requests")
	// ErrTooLarge refuses a request that no amount of waiting would find room for.
	ErrTooLarge = errors.New("the request needs more memory than this gateway gives one user")
)

var (
	reservedBytes = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_gateway_request_memory_bytes",
		Help: "Memory that clients' requests have reserved."})
	waitingRequests = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_gateway_requests_waiting_for_memory",
		Help: "Clients' requests that are waiting to reserve memory."})
)

// Account is one request's part of the budget.
type Account struct {
	budget   *Budget
	patience time.Duration
	Terms

	mu             sync.Mutex
	user           uint64
	used, reserved int64
	ofRepo         *atomic.Int64 // see ForRepo
	pool           *fair.Pool    // the pool that the reservation came from
	growing        bool          // it may need more than it has reserved; see Budget.mayReserveOnly
	bulk           bool          // see MarkBulk
	closed         bool
	repeatable     bool
	outgrown       int64 // what a repeatable request needed and could not have at once
}

// Terms say how a request reserves memory. They must not change after its first reservation.
type Terms struct {
	// Reads lets the request use the budget's spare pool.
	Reads bool
	// Small lets a change use the budget's pool for small changes, while it needs little. Set it only if the request's body
	// is small, since one with a large body could sit there while it waits to grow.
	Small bool
	// Deadline, if set, ends all of its waits.
	Deadline time.Time
}

type accountKey struct{}

// Open gives a request an account, whose first reservation may wait as long as patience.
func Open(ctx context.Context, budget *Budget, patience time.Duration) (context.Context, *Account) {
	a := &Account{budget: budget, patience: patience}
	return context.WithValue(ctx, accountKey{}, a), a
}

// with runs f on the context's account, if there is one and it is open.
func with(ctx context.Context, f func(*Account) error) error {
	a, ok := ctx.Value(accountKey{}).(*Account)
	if !ok {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return nil
	}
	return f(a)
}

// Identify says whose request it is. Until then the request draws on the share of the callers who
// have no token.
func Identify[ID ~uint64](ctx context.Context, user ID) {
	_ = with(ctx, func(a *Account) error {
		if a.reserved == 0 && !a.growing {
			a.user = uint64(user)
		}
		return nil
	})
}

// ForRepo shares the user's memory between repositories: of the requests that call it, those go first whose repository has reserved
// least. So a small run's step does not queue behind a large one's. Call it before the first reservation.
func ForRepo[ID ~uint64](ctx context.Context, repo ID) {
	_ = with(ctx, func(a *Account) error {
		if a.reserved == 0 {
			a.ofRepo = &a.budget.byRepo[uint64(repo)%uint64(len(a.budget.byRepo))]
		}
		return nil
	})
}

// MarkBulk says that the request may keep its reservation for as long as staging is full. Such requests leave room for a
// commit, whose files staging would still take.
func MarkBulk(ctx context.Context) {
	_ = with(ctx, func(a *Account) error { a.bulk = true; return nil })
}

// CouldRunTwo reports whether two requests like this one could each have n bytes at once.
func CouldRunTwo(ctx context.Context, n int64) bool {
	a, ok := ctx.Value(accountKey{}).(*Account)
	return !ok || n+a.leaves(a.budget.Pool)/2 <= a.budget.Share()
}

// leaves is how much of a pool the request's first reservation must leave free.
func (a *Account) leaves(pool *fair.Pool) int64 {
	if !a.bulk || pool != a.budget.Pool {
		return 0
	}
	return min(commitRoom, pool.Share())
}

// Use records that the request is about to allocate n more bytes, and waits until they are reserved.
func Use(ctx context.Context, n int64) error { return use(ctx, n, 0) }

// Begin is like Use, for a request that may need more later. Unless the request has begun already, it also
// waits until RoomToGrow more bytes are free. Such requests therefore leave each other room to grow.
func Begin(ctx context.Context, n int64) error { return use(ctx, n, RoomToGrow) }

func use(ctx context.Context, n, room int64) error {
	return with(ctx, func(a *Account) error {
		if total, most := a.used+n, a.budget.Share(); total > most {
			return fmt.Errorf("%w: %d MiB, against %d MiB. Ask for less at a time, or have its --memory raised", ErrTooLarge, total>>20+1, most>>20)
		}
		err := a.reserve(ctx, a.used+n, room)
		if err == nil {
			a.used += n
		}
		return err
	})
}

// Expect reserves n more bytes, or as many as one user can have, so that a later Use need not
// wait.
func Expect(ctx context.Context, n int64) error {
	return with(ctx, func(a *Account) error { return a.reserve(ctx, min(a.used+n, a.budget.Share()), 0) })
}

// Grow is for a request whose need rises in steps. Beyond what the request already uses, n is the bytes that it needs
// now, and most is the bytes that it may need in the end. Grow reserves just n if the budget allows that (see
// Budget.mayReserveOnly), and otherwise all of most at once. It may wait as long as a first reservation does. Call Trim
// when the request will grow no further.
func Grow(ctx context.Context, n, most int64) error {
	return with(ctx, func(a *Account) error {
		most = min(a.used+most, a.budget.Share())
		total := min(a.used+n, most)
		if total <= unreserved {
			a.shrink(total)
			return nil
		}
		// A request that reserved memory in another way is not in Budget.growing, so nothing keeps it from a deadlock
		// if it grows by steps. If it needs more than it has, it must reserve everything at once.
		known := a.growing || a.reserved == 0 || a.reserved >= total
		if known && total < most && a.budget.mayReserveOnly(a, total) {
			a.growing = true
			a.shrink(total)
			return a.reserve(ctx, total, 0)
		}
		defer a.budget.stopGrowing(a)
		return a.reserve(ctx, most, 0)
	})
}

// CouldHave reports whether a request like this one could ever reserve n bytes.
func CouldHave(ctx context.Context, n int64) bool {
	a, ok := ctx.Value(accountKey{}).(*Account)
	return !ok || n <= a.budget.Share()
}

// Done undoes a Use. The request keeps the reservation, for its next step.
func Done(ctx context.Context, n int64) {
	_ = with(ctx, func(a *Account) error { a.used = max(a.used-n, 0); return nil })
}

// Trim gives back the memory that the request has reserved and does not use.
func Trim(ctx context.Context) {
	_ = with(ctx, func(a *Account) error { a.shrink(a.used); a.budget.stopGrowing(a); return nil })
}

// Restart gives everything back, for a request that has finished with all the memory that it has used so far. Its
// next reservation may wait as long as a first one.
func Restart(ctx context.Context) {
	_ = with(ctx, func(a *Account) error { a.used = 0; a.shrink(0); return nil })
}

// Repeatable runs work, which must change nothing, and must write no answer if it fails. If work
// fails because it needed more than it had reserved, it is run again with twice that need
// reserved.
func Repeatable(ctx context.Context, work func() error) error {
	_ = with(ctx, func(a *Account) error { a.repeatable = true; return nil })
	for {
		err, needed := work(), int64(0)
		_ = with(ctx, func(a *Account) error { needed, a.outgrown = a.outgrown, 0; return nil })
		if err == nil || needed == 0 {
			return err
		}
		Restart(ctx)
		if err := Expect(ctx, 2*needed); err != nil {
			return err
		}
	}
}

// reserve raises the reservation to total. A first reservation, or one that follows Grow, also waits until room more
// bytes are free.
func (a *Account) reserve(ctx context.Context, total, room int64) error {
	if total <= max(a.reserved, unreserved) {
		return nil
	}
	patience := growWithin
	// A request in the small pool has not had its wait for the large one yet, and holds up no upload while it waits.
	if a.reserved == 0 || a.growing || a.pool == a.budget.small {
		patience = a.patience
	} else if a.repeatable {
		patience = 0
	}
	if !a.Deadline.IsZero() {
		patience = min(patience, time.Until(a.Deadline))
	}
	ctx, cancel := context.WithTimeoutCause(ctx, patience, ErrBusy)
	defer cancel()
	waitingRequests.Inc()
	defer waitingRequests.Dec()
	got, err := a.acquire(ctx, total, room)
	if errors.Is(err, fair.ErrCrowded) || errors.Is(err, fair.ErrDeadlock) {
		return fmt.Errorf("%w: %w", ErrBusy, err)
	} else if err != nil {
		if a.reserved > 0 {
			a.outgrown = total
		}
		return err
	}
	if got.pool != a.pool {
		a.shrink(0)
		a.pool = got.pool
	}
	a.count(got.amount)
	a.shrink(total)
	return nil
}

// acquire takes from a pool what the account lacks of total, and perhaps of room, which the caller gives back. If that is
// not the account's pool, it takes all of total.
func (a *Account) acquire(ctx context.Context, total, room int64) (claim, error) {
	b := a.budget
	if a.reserved > 0 && !a.growing {
		room = 0
	}
	amount := min(total+room, b.Share())
	usual := a.claim(b.Pool, amount)
	switch {
	case a.Reads && a.reserved > 0:
		usual = a.claim(a.pool, amount)
	case a.Reads && total <= 2*b.spare.Share():
		return either(ctx, usual, a.claim(b.spare, min(amount, 2*b.spare.Share())))
	case !a.Reads && a.Small && total <= b.mostSmall:
		return either(ctx, usual, a.claim(b.small, total))
	}
	return usual, usual.acquire(ctx)
}

// claim asks a pool for what the account needs to have total there.
func (a *Account) claim(pool *fair.Pool, total int64) claim {
	switch {
	case a.reserved == 0:
		return claim{pool: pool, user: a.user, amount: total, leave: a.leaves(pool), rank: a.ofRepo}
	case pool != a.pool:
		return claim{pool: pool, user: a.user, amount: total, held: &fair.Holding{}}
	}
	// A small change that is stuck in its own pool can move to the large one, so it need not be refused there.
	held := fair.Holding{Amount: a.reserved, Firm: a.growing || pool == a.budget.small}
	return claim{pool: pool, user: a.user, amount: total - a.reserved, held: &held}
}

func (a *Account) shrink(total int64) {
	if total <= unreserved {
		total = 0
	}
	if spare := a.reserved - total; spare > 0 {
		a.pool.Release(a.user, spare)
		a.count(-spare)
	}
}

// count notes that the reservation has grown by n.
func (a *Account) count(n int64) {
	a.reserved += n
	reservedBytes.Add(float64(n))
	if a.ofRepo != nil {
		a.ofRepo.Add(n)
	}
}

// Answering shrinks the reservation to at most n bytes. Call it when all that is left to do is to send an answer of
// that size.
func (a *Account) Answering(n int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.used = min(a.used, n)
	a.shrink(n)
}

// HasReservation reports whether the request has any memory reserved.
func (a *Account) HasReservation() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.reserved > 0
}

// Close gives everything back.
func (a *Account) Close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.shrink(0)
	a.budget.stopGrowing(a)
	a.closed = true
}
