package memory

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/must"
)

const mib = 1 << 20

func open(t *testing.T, budget *Budget, user uint64) (context.Context, *Account) {
	ctx, a := Open(t.Context(), budget, time.Minute)
	Identify(ctx, user)
	return ctx, a
}

func TestOverloadIsRefusedForItsUserAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(200 * mib)
		for i, c := range []struct {
			user  uint64
			bytes int64
			want  error
		}{{1, 101 * mib, ErrTooLarge}, {1, 100 * mib, nil}, {1, mib, ErrBusy}, {1, unreserved, nil}, {2, 100 * mib, nil}} {
			ctx, _ := open(t, budget, c.user)
			if err := Use(ctx, c.bytes); !errors.Is(err, c.want) {
				t.Errorf("request %d got %v, want %v", i, err, c.want)
			}
		}
	})
}

func TestRequestsThatAllGrowAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(200 * mib)
		var wg sync.WaitGroup
		for range 500 {
			wg.Go(func() {
				ctx, a := open(t, budget, 1)
				defer a.Close()
				for _, n := range []int64{mib, RoomToGrow} {
					if err := Begin(ctx, n); err != nil {
						t.Error(err)
					}
					time.Sleep(time.Millisecond)
				}
			})
		}
		wg.Wait()
	})
}

func TestAnAnswerHoldsOnlyItsSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(200 * mib)
		for range 10 {
			ctx, a := open(t, budget, 1)
			err := Expect(ctx, 50*mib)
			a.Answering(mib)
			if err != nil || !a.HasReservation() {
				t.Fatalf("got %v, or the answer holds nothing", err)
			}
		}
	})
}

func TestReadsThatAllOutgrowTheirReservationsAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(200 * mib)
		var wg sync.WaitGroup
		for range 100 {
			wg.Go(func() {
				ctx, a := open(t, budget, 1)
				defer a.Close()
				if err := Repeatable(ctx, func() (err error) {
					for i := 0; i < 9 && err == nil; i++ {
						err = Use(ctx, 10*mib)
						time.Sleep(time.Millisecond)
					}
					return err
				}); err != nil {
					t.Error(err)
				}
			})
		}
		wg.Wait()
	})
}

func TestReadsGoOnWhileUploadsHoldEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(240 * mib)
		for user := range uint64(2) {
			ctx, _ := open(t, budget, user)
			must.Do(Use(ctx, 120*mib))
		}
		var wg sync.WaitGroup
		for i := range uint64(90) {
			wg.Go(func() {
				ctx, a := open(t, budget, i%3)
				defer a.Close()
				a.Reads = true
				if err := Begin(ctx, 50*mib); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Millisecond)
			})
		}
		wg.Wait()
	})
}

func TestBodiesThatAllGrowToAWholeShareAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(240 * mib)
		var wg sync.WaitGroup
		for i := range uint64(40) {
			wg.Go(func() {
				ctx, a := open(t, budget, i%20)
				defer a.Close()
				for _, n := range []int64{1, 10, 65, 5, 65, 120, 5} {
					if err := Grow(ctx, n*mib, 120*mib); err != nil {
						t.Error(err)
					}
					time.Sleep(time.Duration(100+i) * time.Millisecond)
				}
			})
		}
		wg.Wait()
		if budget.grown != 0 || !budget.TryAcquire(1, 240*mib) {
			t.Error("memory is still held")
		}
	})
}

func TestChangesThatWaitOnlyForEachOtherDoNotWaitOutTheirTime(t *testing.T) {
	for name, users := range map[string][]uint64{"one user's share": {1, 1}, "the whole pool": {1, 2, 3, 4, 5}} {
		synctest.Test(t, func(t *testing.T) {
			budget, began := NewBudget(240*mib), time.Now()
			var refused atomic.Int32
			var wg sync.WaitGroup
			allHoldSome := make(chan struct{})
			for _, user := range users {
				ctx, a := open(t, budget, user)
				must.Do(Use(ctx, 45*mib))
				wg.Go(func() {
					defer a.Close()
					<-allHoldSome
					if err := Use(ctx, 50*mib); errors.Is(err, ErrBusy) {
						refused.Add(1)
					} else if err != nil {
						t.Error(err)
					}
				})
			}
			close(allHoldSome)
			wg.Wait()
			if took := time.Since(began); took > 0 || refused.Load() != 1 {
				t.Errorf("%s: %d were refused, after %v", name, refused.Load(), took)
			}
		})
	}
}

func TestAChangeWaitsForOneThatIsStillAtWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(240 * mib)
		working, other := open(t, budget, 1)
		ctx, _ := open(t, budget, 1)
		must.Do(Use(working, 45*mib))
		must.Do(Use(ctx, 45*mib))
		time.AfterFunc(time.Second, other.Close)
		must.Do(Use(ctx, 50*mib))
	})
}

func TestAGrowingBodyOutlastsADeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(240 * mib)
		body, _ := open(t, budget, 1)
		ctx, other := open(t, budget, 1)
		must.Do(Grow(body, 30*mib, 120*mib))
		must.Do(Use(ctx, 60*mib))
		go func() {
			defer other.Close()
			if err := Use(ctx, 50*mib); !errors.Is(err, ErrBusy) {
				t.Errorf("the other change got %v", err)
			}
		}()
		must.Do(Grow(body, 100*mib, 120*mib))
	})
}

func TestSmallChangesGoOnWhileUploadsHoldEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(240 * mib)
		var uploads []*Account
		for user := range uint64(2) {
			ctx, a := open(t, budget, user)
			must.Do(Use(ctx, 120*mib))
			uploads = append(uploads, a)
		}
		var wg sync.WaitGroup
		for i := range uint64(90) {
			wg.Go(func() {
				ctx, a := open(t, budget, i%3)
				defer a.Close()
				a.Small = true
				if err := errors.Join(Grow(ctx, mib, 5*mib), Grow(ctx, 4*mib, 5*mib), Begin(ctx, 4*mib)); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Millisecond)
			})
		}
		wg.Wait()

		ctx, a := open(t, budget, 5)
		a.Small = true
		must.Do(Use(ctx, mib))
		time.AfterFunc(time.Second, uploads[0].Close)
		must.Do(Use(ctx, 100*mib))
		if !budget.small.TryAcquire(6, 20*mib) {
			t.Error("a change that has outgrown the small pool still holds some of it")
		}
	})
}

// An LFS batch does this: it decodes a small body, and then makes room for the catalog's answer.
func TestAChangeThatOutgrowsTheSmallPoolWaitsAsLongAsANewOne(t *testing.T) {
	for _, need := range []int64{12 * mib, 32 * mib} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(240 * mib)
			uploading, upload := open(t, budget, 1)
			must.Do(Use(uploading, 115*mib))
			time.AfterFunc(2*growWithin, upload.Close)
			ctx, a := open(t, budget, 1)
			a.Small = true
			if err := errors.Join(Begin(ctx, mib), Expect(ctx, need)); err != nil {
				t.Errorf("a change that needs %d MiB got: %v", need/mib, err)
			}
		})
	}
}

func TestASmallRunPassesTheQueueOfItsUsersLargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const large, small = uint64(1), uint64(2)
		budget, served, answer := NewBudget(200*mib), make(chan uint64, 301), make(chan struct{})
		send := func(repo uint64) {
			go func() {
				ctx, a := open(t, budget, 1)
				defer a.Close()
				ForRepo(ctx, repo)
				must.Do(Begin(ctx, mib))
				served <- repo
				<-answer
			}()
			synctest.Wait()
		}
		for range 300 {
			send(large)
		}
		send(small)
		for len(served) > 0 {
			if <-served == small {
				t.Fatal("there was no queue")
			}
		}
		answer <- struct{}{}
		if <-served != small {
			t.Error("the large run went first")
		}
		close(answer)
		synctest.Wait()
		if left := budget.byRepo[large].Load(); left != 0 {
			t.Errorf("%d bytes still count for the large run", left)
		}
	})
}
