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
