// Package clock tells the cluster's time. It also sleeps and retries, in ways that a context can end.
package clock

import (
	"context"
	"time"
)

// Sleep waits for d. If ctx ends first, it returns early with the cause.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// Rest returns how long to pause after some work that started at began, so that the pause is that multiple of the
// work's time. It returns no more than most. Otherwise a process that was frozen during the work would count the
// freeze as work, and be idle for several times as long.
func Rest(began time.Time, multiple int, most time.Duration) time.Duration {
	return min(time.Duration(multiple)*time.Since(began), most)
}
