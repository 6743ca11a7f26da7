package cache

// This file gives the leader what the cache has of a lost bundle. It fetches nothing.

import (
	"context"
	"errors"

	"granary/internal/format/bundle"
	"granary/internal/stager/kept"
)

// cachedGrids returns the bundle's stripes and its frames. It returns neither if the table is not cached, since the check of
// a page would then fetch that from the hosts.
func (c *Cache) cachedGrids(ctx context.Context, ref bundle.Ref) ([]grid, error) {
	if err := (span{ref, tableIndex, tableIndex + 1}).check(); err != nil {
		return nil, err
	}
	table, err := c.cachedPage(ctx, grid{ref: ref}, tableIndex, 0)
	if table == nil {
		return nil, err
	}
	return []grid{{ref: ref}, {ref, table}}, nil
}

// cachedPage returns a copy of page i from one of its bytes on, or nil.
func (c *Cache) cachedPage(ctx context.Context, g grid, i, from int) (data []byte, _ error) {
	r := c.newReader(g, 0, 0)
	r.cachedOnly = true
	err := r.visit(ctx, i, from, r.len(i), func(p part) error {
		data = append(data, p.data...)
		return nil
	})
	if errors.Is(err, errNotCached) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return data, nil
}

func (c *Cache) serveCachedPage(ctx context.Context, at kept.Place) ([]byte, error) {
	if at.Off < 0 || at.Off > int(at.Ref.BodyLen) {
		return nil, errNoPages
	}
	grids, err := c.cachedGrids(ctx, at.Ref)
	for _, g := range grids {
		if at.Off == int(at.Ref.BodyLen) {
			return c.cachedPage(ctx, g, tableIndex, 0)
		}
		i := g.pageAt(at.Off)
		if data, err := c.cachedPage(ctx, g, i, at.Off-g.start(i)); data != nil || err != nil {
			return data, err
		}
	}
	return nil, err
}

func (c *Cache) serveCachedRanges(ctx context.Context, ref bundle.Ref) (ranges []kept.ByteRange, _ error) {
	grids, err := c.cachedGrids(ctx, ref)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, g := range grids {
		for i, last := g.pagesOf(0, int(ref.BodyLen)); i < last; i++ {
			if c.isCached(keyOf(ref, i)) {
				ranges = append(ranges, kept.ByteRange{Off: g.start(i), End: g.start(i) + g.len(i)})
			}
		}
	}
	return ranges, err
}

// isCached is like has, but false for a page that is being fetched.
func (c *Cache) isCached(k key) bool {
	p := c.memory.pages[k]
	return c.has(k) && (p == nil || !p.filling)
}
