package feed

// This file deletes the records of what the hub has given up.

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/xet"
)

const (
	// longestKept also bounds how long a record outlasts a base in another repository, whose purges are not watched.
	longestKept = 24 * time.Hour
	sweepEvery  = 2 * time.Second
	perQuery    = 512
)

// Run sweeps and restores until ctx ends. It asks the leader nothing while there are no records.
func (s *Store) Run(ctx context.Context, cluster *remote.Client) {
	var cleanedUp time.Time
	var changes restorer
	var restoring sync.WaitGroup
	defer restoring.Wait()
	for ctx.Err() == nil {
		began := time.Now()
		s.GiveWay()
		if s.Size() > 0 {
			if err := s.sweep(ctx, cluster, &cleanedUp); err != nil && ctx.Err() == nil {
				slog.Debug("cannot tell which records of the feed are still needed", "error", err)
			}
		}
		rest := max(clock.Rest(began, 100, time.Minute), sweepEvery)
		if changes.isDue(stagersOf(cluster)) {
			changes.due = time.Time{}
			restoring.Go(func() { s.restore(ctx, cluster) }) // A purge must not wait for it.
		}
		clock.Sleep(ctx, rest)
	}
}

// sweep deletes the records that are old, or older than their repository's deletion or a user's purge in it. If there has been
// a cleanup pass since cleanedUp, it also deletes those whose bundles are gone.
func (s *Store) sweep(ctx context.Context, cluster *remote.Client, cleanedUp *time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	purged := map[catalog.RepoID]uint64{}
	if err := s.forget(func(e *entry) bool {
		purged[e.key.Repo] = 0
		return time.Since(e.written) > longestKept
	}); err != nil {
		return err
	}
	for some := range slices.Chunk(slices.Collect(maps.Keys(purged)), perQuery) {
		last, err := remote.Peek(ctx, cluster, repos.GetLastPurges{Repos: some})
		if err != nil {
			return err
		}
		for i, repo := range some {
			purged[repo] = last[i]
		}
	}
	if err := s.forget(func(e *entry) bool { return purged[e.key.Repo] > e.seen }); err != nil {
		return err
	}
	last, err := remote.Peek(ctx, cluster, files.GetLastCleanup{})
	if err == nil && !last.Equal(*cleanedUp) {
		if err = s.forgetGoneBundles(ctx, cluster, last); err == nil {
			*cleanedUp = last
		}
	}
	return err
}

// forgetGoneBundles spares what has been written since the pass. The catalog may not have its bundle yet, and what Remember keeps has none.
func (s *Store) forgetGoneBundles(ctx context.Context, cluster *remote.Client, pass time.Time) error {
	var hashes []xet.Hash
	s.mu.Lock()
	for k := range s.whole {
		hashes = append(hashes, k.Bundle)
	}
	s.mu.Unlock()
	gone := map[xet.Hash]bool{}
	for some := range slices.Chunk(hashes, perQuery) {
		found, err := remote.ReadEach(ctx, cluster, some, func(some []xet.Hash) catalog.Query[[]storage.Bundle] { return storage.GetBundles{Hashes: some} })
		if err != nil {
			return err
		}
		for i, b := range found {
			if b.Ref.Gen == 0 {
				gone[some[i]] = true
			}
		}
	}
	return s.forget(func(e *entry) bool { return gone[e.key.Bundle] && e.written.Before(pass) })
}
