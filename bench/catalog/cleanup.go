package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/erasure"
)

// cleanUp deletes a hundredth of the repositories, and runs two cleanup passes. The first applies retention, and retires
// all dead bundles and chunks. The second deletes those bundles, and compacts the others until c.Compactions are done.
func (c *runCmd) cleanUp(ctx context.Context, note *notes) error {
	for i := range c.Repos / 100 {
		if _, err := remote.Do(ctx, c.catalog, lifecycle.DeleteRepo{User: admin, Repo: catalog.RepoID(100 + i)}); err != nil {
			return err
		}
	}
	first, err := remote.CallLong(ctx, c.catalog, leaderapi.GCMethod, struct{}{})
	note.lap("first_pass")
	if err != nil {
		return err
	}
	var second leaderapi.GCReport
	var compacting time.Duration
	staging, stop := context.WithCancel(ctx)
	defer stop()
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() (err error) {
		defer stop()
		second, err = remote.CallLong(ctx, c.catalog, leaderapi.GCMethod, struct{}{})
		return err
	})
	g.Go(func() (err error) {
		compacting, err = c.stage(staging)
		if staging.Err() != nil {
			return nil
		}
		return err
	})
	err = g.Wait()
	note.lap("second_pass")
	note.add("retired_bundles=%d deleted_bundles=%d compacted=%d compacting_s=%.1f still_due=%d strays=%d unreached=%d", first.RetiredBundles, second.DeletedBundles,
		second.CompactedBundles, compacting.Seconds(), second.CompactionsLeft, first.StrayPieces+second.StrayPieces, len(first.Unreached)+len(second.Unreached))
	return err
}

// stage takes jobs as a stager would, and makes their changes in the catalog without moving any data. It stops after
// c.Compactions compactions, and returns the time from the first to the last.
func (c *runCmd) stage(ctx context.Context) (took time.Duration, _ error) {
	var first time.Time
	for done := 0; done < c.Compactions; {
		jobs, err := remote.Call(ctx, c.catalog, leaderapi.PollMethod, leaderapi.Poll{Stager: c.fleet.stagers[0].id, Memory: 1 << 40})
		if err != nil {
			return took, err
		}
		began := time.Now()
		var compacted atomic.Int64
		var running errgroup.Group
		for _, job := range jobs {
			running.Go(func() error {
				result := leaderapi.Result{Stager: c.fleet.stagers[0].id, ID: job.ID, Good: job.Check}
				if job.Kind == leaderapi.Compact {
					if err := c.compact(ctx, job, &result); err != nil {
						result.Error = err.Error()
					}
					compacted.Add(1)
				} else if job.Kind.Writes() {
					result.Error = fmt.Sprint("this stager cannot ", job.Kind)
				}
				_, err := remote.Call(ctx, c.catalog, leaderapi.DoneMethod, result)
				return err
			})
		}
		if err := running.Wait(); err != nil {
			return took, err
		}
		if done == 0 {
			first = began
		}
		if compacted.Load() > 0 {
			done += int(compacted.Load())
			took = time.Since(first)
		}
	}
	return took, nil
}

func (c *runCmd) compact(ctx context.Context, job leaderapi.Job, result *leaderapi.Result) error {
	old := job.Generation.Ref
	open, err := remote.Do(ctx, c.catalog, storage.OpenUpload{Hash: old.Hash, Owner: c.fleet.stagers[0].id})
	if err != nil {
		return err
	}
	swap := storage.RecordCompaction{Compaction: *job.Compaction, Ref: old, Dropped: job.Compaction.Drop}
	swap.Ref.Gen, swap.Ref.BodyLen = open.Gen, old.BodyLen/2
	rand.Read(swap.Key[:])
	swap.Receipts = c.fleet.place(open.Gen, open.Gen, erasure.ShardLen(swap.Ref))
	if _, err = remote.Do(ctx, c.catalog, swap); err == nil {
		result.Stored, result.Freed = storage.Shards, int64(old.BodyLen-swap.Ref.BodyLen)
	}
	return err
}
