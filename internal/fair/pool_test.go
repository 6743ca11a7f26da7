package fair

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

const ann, bob, cat = 1, 2, 3

// ask starts a request, and returns a function that reports whether it has been granted.
func ask(t *testing.T, acquire func(context.Context, uint64, int64) error, owner uint64, amount int64) func() bool {
	granted := make(chan struct{}, 1)
	go func() {
		if acquire(t.Context(), owner, amount) == nil {
			granted <- struct{}{}
		}
	}()
	synctest.Wait()
	return func() bool { synctest.Wait(); return len(granted) == 1 }
}

func TestOneOwnerLeavesRoomForTheLargestRequestOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, granted := NewPool(160), 0
		for range 100 {
			if ask(t, p.Acquire, ann, 10)() {
				granted++
			}
		}
		if granted != 8 || !ask(t, p.Acquire, bob, p.Share())() {
			t.Errorf("ann holds %d requests, or bob waits", granted)
		}
	})
}

func TestOwnersTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, served := NewPool(1), make(chan uint64)
		ask(t, p.Acquire, ann, 1)
		for _, owner := range []uint64{ann, ann, ann, bob, bob} {
			go func() {
				if p.Acquire(t.Context(), owner, 1) == nil {
					served <- owner
				}
			}()
			synctest.Wait()
		}
		order := []uint64{ann}
		for range 5 {
			p.Release(order[len(order)-1], 1)
			order = append(order, <-served)
		}
		if want := []uint64{ann, bob, ann, bob, ann, ann}; !slices.Equal(order, want) {
			t.Errorf("served %v, want %v", order, want)
		}
	})
}

func TestSmallRequestsDoNotStarveALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(160)
		ask(t, p.Acquire, cat, 60)
		ask(t, p.Acquire, ann, 15)
		ask(t, p.Acquire, ann, 15)
		large := ask(t, p.Acquire, bob, 80)
		if another := ask(t, p.Acquire, ann, 5); another() || large() {
			t.Fatal("ann took more while bob waits, or bob got what is not there")
		}
		p.Release(ann, 15)
		if !large() {
			t.Error("bob still waits")
		}
	})
}

func TestARequestThatHoldsSomethingGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(160)
		ask(t, p.Acquire, ann, 70)
		more := ask(t, func(ctx context.Context, owner uint64, amount int64) error {
			return p.Extend(ctx, owner, amount, Holding{Amount: 60})
		}, ann, 20)
		fresh := ask(t, p.Acquire, ann, 10)
		p.Release(ann, 10)
		if !more() || fresh() {
			t.Errorf("the extension is granted: %t; the new request: %t", more(), fresh())
		}
	})
}

func TestWaitingIsBoundedAndGivingUpLeavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(1)
		ask(t, p.Acquire, bob, 1)
		ctx, cancel := context.WithCancel(t.Context())
		for range maxWaiting {
			go func() { _ = p.Acquire(ctx, ann, 1) }()
		}
		synctest.Wait()
		if err := p.Acquire(ctx, ann, 1); !errors.Is(err, ErrCrowded) {
			t.Errorf("got %v", err)
		}
		cancel()
		synctest.Wait()
		p.Release(bob, 1)
		if p.free != 1 || len(p.inUse)+len(p.waiting) != 0 {
			t.Errorf("left %+v", p)
		}
	})
}

func TestLowerRanksGoFirstButStarveNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, served := NewPool(1), make(chan int64)
		ask(t, p.Acquire, ann, 1)
		for _, n := range slices.Concat([]int64{9, 9}, slices.Repeat([]int64{1}, 20)) {
			var rank atomic.Int64
			rank.Store(n)
			go func() {
				if p.AcquireRanked(t.Context(), ann, 1, &rank) == nil {
					served <- n
				}
			}()
			synctest.Wait()
		}
		var turns []int
		for turn := range 22 {
			p.Release(ann, 1)
			if <-served == 9 {
				turns = append(turns, turn)
			}
		}
		if !slices.Equal(turns, []int{7, 15}) {
			t.Errorf("the two oldest had the turns %v", turns)
		}
	})
}
