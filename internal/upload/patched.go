package upload

// This file lets a bundle be stored as a patch in place of being staged. That can be decided only once all of it has come.
// Staging begins much sooner, so it goes ahead unless the bundle's first chunks promise a patch, and is called off if the others do.

import (
	"context"
	"sync"

	"granary/internal/format/bundle"
)

// Patcher has one bundle stored as a patch, if that is worth it. It is given checked frames.
type Patcher interface {
	// Promising judges the bundle by its first chunks, and does not wait long.
	Promising(ctx context.Context, table bundle.Table, frames []byte) bool
	// Plan reports whether the whole bundle is worth giving to Store. Neither waits for a host.
	Plan(ctx context.Context, table bundle.Table, frames []byte) bool
	// Store returns the generation that the catalog has recorded, or zero if the bundle must be staged after all. It is run as
	// an attempt, and has ended before Recording is called.
	Store(ctx context.Context, table bundle.Table, frames []byte, late func()) bundle.Ref
	// Recording is called before a staged generation is recorded, so that it can still be patched before it is placed.
	Recording(ctx context.Context, gen uint64)
	// Recorded is called afterwards.
	Recorded(ref bundle.Ref, table bundle.Table)
}

// patchOrRecord is record for an upload that may have a Patcher.
func (w *Writer) patchOrRecord(ctx context.Context, u Upload, in *incoming) (bundle.Ref, error) {
	if u.Patcher == nil {
		return w.record(ctx, u, in, func(uint64) error { return ctx.Err() })
	}
	stage := func(ctx context.Context, decide func() error) (bundle.Ref, error) {
		ref, err := w.record(ctx, u, in, func(gen uint64) error {
			if decide() == nil {
				u.Patcher.Recording(ctx, gen)
			}
			return ctx.Err()
		})
		if err == nil {
			u.Patcher.Recorded(ref, in.table)
		}
		return ref, err
	}
	isPlanned := sync.OnceValue(func() bool { return in.await(ctx) == nil && u.Patcher.Plan(ctx, in.table, in.body()) })
	if !in.isPromising(ctx, u.Patcher) {
		staging, callOff := context.WithCancel(ctx)
		defer callOff()
		decide := func() error {
			if isPlanned() {
				callOff()
			}
			return staging.Err()
		}
		in.readers.Go(func() { _ = decide() })
		ref, err := stage(staging, decide)
		if !isPlanned() {
			return ref, err
		}
	}
	if !isPlanned() {
		return stage(ctx, ctx.Err)
	}
	u.rival = try(ctx, func(ctx context.Context, late func()) bundle.Ref {
		return u.Patcher.Store(ctx, in.table, in.body(), late)
	})
	var plain bundle.Ref
	patched, err := u.rival.Race(ctx, func(ctx context.Context) (err error) {
		plain, err = stage(ctx, ctx.Err)
		return err
	})
	if patched.Gen == 0 {
		return plain, err
	}
	u.Patched(patched, in.openings)
	return patched, nil
}

func (in *incoming) isPromising(ctx context.Context, p Patcher) bool {
	select {
	case table := <-in.start:
		return p.Promising(ctx, table, in.buf[:table.Offset(table.Chunks())])
	case <-ctx.Done():
		return false
	}
}
