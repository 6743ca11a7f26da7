package bundleread

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneRepositorysRebuildsLeaveMemoryForAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Reader{}
		r.LimitMemory(leastMemory)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range 100 { // Their hosts never answer, so none gives its memory back.
			go r.cold.reserve(ctx, 1, leastMemory/4)
		}
		synctest.Wait()
		if err := r.cold.reserve(ctx, 2, leastMemory/4); err != nil {
			t.Error(err)
		}
	})
}
