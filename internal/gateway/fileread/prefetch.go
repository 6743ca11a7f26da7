package fileread

import "context"

// Prefetch loads bytes [from, to) into the cache, so that reading them will not wait for hosts.
func (r *Reader) Prefetch(ctx context.Context, l Layout, from, to int64) error {
	cover := l.Cover(from, to)
	for i, t := range cover.Terms {
		table, err := r.cache.Table(ctx, l.Refs[t.Bundle])
		if err != nil {
			return err
		}
		t, _ = cover.Trim(i, table)
		if err := r.cache.Prefetch(ctx, l.Refs[t.Bundle], int(t.Start), int(t.End)); err != nil {
			return err
		}
	}
	return nil
}
