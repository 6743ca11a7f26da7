// Package clock tells the cluster's time. It also sleeps and retries, in ways that a context can end.
package clock

import (
	"context"
	"time"
)

// Sleep waits for d, or until ctx ends and then says why.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// Rest is how long to pause after work that began then, so that the pause is a multiple of the work. It is bounded,
// because a process that was frozen meanwhile would take the freeze for work, and be idle for several times as long.
func Rest(began time.Time, multiple int, most time.Duration) time.Duration {
	return min(time.Duration(multiple)*time.Since(began), most)
}
