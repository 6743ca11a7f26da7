// Package parallel runs the steps of a loop in parallel, and gathers what parallel callers ask for.
package parallel

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// For calls do for each i from 0 to n-1, with at most limit calls running at once. At the first error it cancels
// the other calls, starts no more, and returns that error.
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
