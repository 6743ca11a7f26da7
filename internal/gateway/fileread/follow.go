package fileread

import (
	"context"

	"granary/internal/bundleread"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
)

// withTable calls read with a generation of a bundle and its table. That is ref, unless it is gone. If a generation goes
// while read uses it, read is called again with the next.
func (r *Reader) withTable(ctx context.Context, ref bundle.Ref, read func(bundle.Ref, bundle.Table) error) error {
	return r.cache.Follow(ctx, ref, func(now bundle.Ref) error {
		table, err := r.cache.Table(ctx, now)
		if err != nil {
			return err
		}
		return read(now, table)
	})
}

// Table returns ref and its table, or the bundle's current generation and that one's table if ref is gone. A later
// generation may lack chunks: see bundleread.HasChunks.
func (r *Reader) Table(ctx context.Context, ref bundle.Ref) (now bundle.Ref, table bundle.Table, _ error) {
	err := r.withTable(ctx, ref, func(ref bundle.Ref, t bundle.Table) error {
		now, table = ref, t
		return nil
	})
	return now, table, err
}

// readTerm calls fn with the frames of a term. If their generation goes meanwhile, it goes on with the next chunk of
// the generation that has replaced it.
func (r *Reader) readTerm(ctx context.Context, ref bundle.Ref, t files.Term, fn func(frames []byte) error) error {
	next := int(t.Start)
	return r.withTable(ctx, ref, func(ref bundle.Ref, table bundle.Table) error {
		if err := bundleread.HasChunks(table, next, int(t.End)); err != nil {
			return err
		}
		return r.cache.Read(ctx, ref, next, int(t.End), func(frames []byte) error {
			next = min(table.ChunkAt(table.Offset(next)+len(frames)), int(t.End))
			return fn(frames)
		})
	})
}
