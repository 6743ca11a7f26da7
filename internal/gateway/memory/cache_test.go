package memory

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func newTestCache(capacity int64) *Cache[int, int64] {
	return NewCache(capacity, func(_ int, size int64) int64 { return size })
}

func TestACacheKeepsItsNewestValuesWithinItsBytes(t *testing.T) {
	c := newTestCache(3 << 20)
	for _, key := range []int{0, 1, 2, 2, 2} {
		c.Keep(key, 1<<20)
	}
	c.Keep(3, 4<<20)
	for key, want := range []bool{false, true, true, false} {
		if _, ok := c.LookUp(key); ok != want {
			t.Errorf("value %d is kept: %t", key, ok)
		}
	}
}

func TestALoadIsSharedAndLastsUntilItsLastCallerLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, loads := newTestCache(1<<20), make(chan context.Context, 10)
		get := func(patience time.Duration) (int64, error) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			return c.Get(ctx, 1, func(ctx context.Context) (int64, error) {
				loads <- ctx
				select {
				case <-time.After(time.Minute):
					return 7, nil
				case <-ctx.Done():
					return 0, ctx.Err()
				}
			})
		}
		if _, err := get(time.Second); !errors.Is(err, context.DeadlineExceeded) || (<-loads).Err() == nil {
			t.Fatalf("the only caller left with %v, or the load went on", err)
		}
		go func() { _, _ = get(time.Second) }()
		synctest.Wait()
		for _, patience := range []time.Duration{time.Hour, time.Second} {
			if got, err := get(patience); got != 7 || len(loads) != 1 {
				t.Fatalf("got %d, %v after %d loads", got, err, len(loads))
			}
		}
	})
}
