package fileread

import (
	"context"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/parallel"
)

// Prefetch loads bytes [from, to) into the cache, so that reading them will not wait for hosts.
func (r *Reader) Prefetch(ctx context.Context, l Layout, from, to int64) error {
	cover := l.Cover(from, to)
	for i, t := range cover.Terms {
		if err := r.withTable(ctx, l.Refs[t.Bundle], func(ref bundle.Ref, table bundle.Table) error {
			t, _ := cover.Trim(i, table)
			return r.cache.Prefetch(ctx, ref, int(t.Start), int(t.End))
		}); err != nil {
			return err
		}
	}
	return nil
}

// Warm loads the terms of a file that start within bytes [from, to), each into the cache of the gateway that owns it.
func (r *Reader) Warm(ctx context.Context, f files.Located, from, to int64) error {
	return r.EachPart(ctx, f, from, to, func(part Layout, offset int64) error { return r.warm(ctx, part, from-offset, to-offset) })
}

func (r *Reader) warm(ctx context.Context, l Layout, from, to int64) error {
	var terms []files.Term
	var at int64
	for _, t := range l.Terms {
		if from <= at && at < to {
			terms = append(terms, t)
		}
		at += int64(t.Size)
	}
	return parallel.For(ctx, len(terms), 8, func(ctx context.Context, i int) error {
		t := terms[i]
		return r.withTable(ctx, l.Refs[t.Bundle], func(ref bundle.Ref, table bundle.Table) error {
			return r.cache.Warm(ctx, ref, table.Offset(int(t.Start)), table.Offset(int(t.End)))
		})
	})
}
