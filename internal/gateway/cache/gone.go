package cache

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
)

// cleanupPoll is how often a gateway asks whether a cleanup pass has ended.
const cleanupPoll = 5 * time.Second

// FollowCleanup deletes the pages of generations that are gone, at the start and after each cleanup pass, until ctx
// ends. Otherwise a purged file's bytes could stay on this disk for as long as nothing displaced them.
func (c *Cache) FollowCleanup(ctx context.Context, cluster *remote.Client) error {
	var done time.Time
	for ; ctx.Err() == nil; clock.Sleep(ctx, cleanupPoll) {
		last, err := remote.Peek(ctx, cluster, files.GetLastCleanup{})
		if err == nil && !last.Equal(done) {
			if err = c.forgetGone(ctx, cluster); err == nil {
				done = last
			}
		}
		if err != nil && ctx.Err() == nil {
			slog.Debug("cannot tell which cached pages are still needed", "error", err)
		}
	}
	return nil
}

func (c *Cache) forgetGone(ctx context.Context, cluster *remote.Client) error {
	const perQuery = 512
	pages := c.keysByGeneration()
	for gens := range slices.Chunk(slices.Sorted(maps.Keys(pages)), perQuery) {
		gone, err := remote.Peek(ctx, cluster, storage.FilterGone{Gens: gens})
		if err != nil {
			return err
		}
		for _, gen := range gone {
			c.forget(pages[gen])
		}
	}
	return nil
}

// keysByGeneration lists the pages in memory and on disk. It groups them after unlocking, so that readers wait only
// for a plain copy.
func (c *Cache) keysByGeneration() map[uint64][]key {
	c.mu.Lock()
	keys := make([]key, 0, len(c.policy.files)+len(c.memory.pages))
	keys = slices.AppendSeq(slices.AppendSeq(keys, maps.Keys(c.policy.files)), maps.Keys(c.memory.pages))
	c.mu.Unlock()
	byGen := map[uint64][]key{}
	for _, k := range keys {
		byGen[k.gen] = append(byGen[k.gen], k)
	}
	return byGen
}

func (c *Cache) forget(keys []key) {
	var doomed []file
	c.mu.Lock()
	for _, k := range keys {
		if p := c.memory.pages[k]; p != nil {
			c.memory.forget(p)
		}
		if f, saved := c.policy.find(k); saved {
			c.policy.remove(k)
			doomed = append(doomed, f)
		}
	}
	c.mu.Unlock()
	c.disk.remove(doomed...)
}
