// Package parallel runs the steps of a loop side by side.
package parallel

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// For runs do for 0 to n-1, at most limit at a time, and stops at the first error.
func For(ctx context.Context, n, limit int, do func(ctx context.Context, i int) error) error {
	g, running := errgroup.WithContext(ctx)
	g.SetLimit(limit)
	for i := 0; i < n && running.Err() == nil; i++ {
		g.Go(func() error { return do(running, i) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
