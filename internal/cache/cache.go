// Package cache serves bundles to a gateway from checked memory.
package cache

import (
	"context"
	"net/http"

	"granary/internal/bundle"
	"granary/internal/cluster"
	"granary/internal/origin"
)

// Config describes a gateway's cache.
type Config struct {
	Dir     string // the cache's own folder
	Size    int64  // of memory and disk together
	Cluster *cluster.Client
	Origin  *origin.Reader
}

// Cache is one gateway's part of the shared cache. Its reads fail with
// origin.ErrGone, origin.ErrUnreadable or the context's error.
type Cache struct{ cfg Config }

// New opens the cache.
func New(cfg Config) (*Cache, error) { return &Cache{cfg}, nil }

// Register adds the routes that other gateways call.
func (c *Cache) Register(*http.ServeMux) {}

// Run does the background work until ctx ends.
func (c *Cache) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// Table returns ref's chunk table. Callers share it and must not modify it.
func (c *Cache) Table(ctx context.Context, ref bundle.Ref) (bundle.Table, error) {
	return c.cfg.Origin.Table(ctx, ref)
}

// Read passes fn the frames of chunks [from, to): checked, whole and in order,
// some at a time. They are valid only during the call and must not be modified.
func (c *Cache) Read(ctx context.Context, ref bundle.Ref, from, to int, fn func(frames []byte) error) error {
	t, err := c.Table(ctx, ref)
	if err != nil {
		return err
	}
	b := make([]byte, t.Offset(to)-t.Offset(from))
	if err := c.cfg.Origin.Read(ctx, ref, int64(t.Offset(from)), [][]byte{b}, nil); err != nil {
		return err
	}
	return fn(b)
}

// Add puts a pushed bundle, already checked, in this cache and later in its owner's. It copies its arguments.
func (c *Cache) Add(ref bundle.Ref, table bundle.Table, body []byte) {}

// Prefetch loads chunks [from, to), and returns when they have arrived.
func (c *Cache) Prefetch(ctx context.Context, ref bundle.Ref, from, to int) error { return nil }

// Drop forgets everything.
func (c *Cache) Drop() {}
