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
	// Plan reports whether the whole bundle is worth giving to Store.
	Plan(ctx context.Context, table bundle.Table, frames []byte) bool
	// Store returns the generation that the catalog has recorded, or zero if the bundle must be staged after all.
	Store(ctx context.Context, table bundle.Table, frames []byte) bundle.Ref
}

// patchOrRecord is record for an upload that may have a Patcher.
func (w *Writer) patchOrRecord(ctx context.Context, u Upload, in *incoming) (bundle.Ref, error) {
	isPlanned := sync.OnceValue(func() bool {
		return u.Patcher != nil && in.await(ctx) == nil && u.Patcher.Plan(ctx, in.table, in.body())
	})
	if u.Patcher != nil && !in.isPromising(ctx, u.Patcher) {
		staging, callOff := context.WithCancel(ctx)
		defer callOff()
		decide := func() error {
			if isPlanned() {
				callOff()
			}
			return staging.Err()
		}
		in.readers.Go(func() { _ = decide() })
		ref, err := w.record(staging, u, in, decide)
		if !isPlanned() {
			return ref, err
		}
	}
	if isPlanned() {
		if ref := u.Patcher.Store(ctx, in.table, in.body()); ref.Gen != 0 {
			u.Patched(ref, in.openings)
			return ref, nil
		}
	}
	return w.record(ctx, u, in, ctx.Err)
}

func (in *incoming) isPromising(ctx context.Context, p Patcher) bool {
	select {
	case table := <-in.start:
		return p.Promising(ctx, table, in.buf[:table.Offset(table.Chunks())])
	case <-ctx.Done():
		return false
	}
}
