package bundleread

// This file lets reads share their questions to the leader. A file's recipe alone reads the table of every bundle.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
)

// sharedLookupFor bounds a call, which goes on if its first caller leaves.
const sharedLookupFor = 10 * time.Second

// generation says where a generation lay at some time after this call began. It waits for a leader until ctx ends.
func (r *Reader) generation(ctx context.Context, gen uint64) (g storage.Generation, err error) {
	for {
		var found storage.Generation
		done := make(chan error, 1)
		go func() {
			var err error
			found, err = r.lookups.Do(context.WithoutCancel(ctx), gen, r.generations)
			done <- err
		}()
		select {
		case err := <-done:
			if !errors.Is(err, remote.ErrUnavailable) {
				return found, err
			}
		case <-ctx.Done():
			return g, fmt.Errorf("%w: %w", remote.ErrUnavailable, ctx.Err())
		}
	}
}

func (r *Reader) generations(ctx context.Context, gens []uint64) ([]storage.Generation, error) {
	ctx, cancel := context.WithTimeout(ctx, sharedLookupFor)
	defer cancel()
	return remote.ReadEach(ctx, r.cluster, gens, func(some []uint64) catalog.Query[[]storage.Generation] {
		return storage.GetGenerations{Gens: some}
	})
}
