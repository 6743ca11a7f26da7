package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/erasure"
	"granary/internal/piece"
)

// cleanUp deletes a hundredth of the repositories, and runs two cleanup passes. The first retires their bundles and all
// dead chunks. The second deletes those bundles, and compacts the others until c.Compactions are done.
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

// addStager registers a stager with an empty folder. It returns a function that stops it.
func (c *runCmd) addStager(ctx context.Context) (stop func(), _ error) {
	const name = "stager-0"
	mux := http.NewServeMux()
	must(piece.Open(filepath.Join(c.controls.dir, name), 0)).Register(mux)
	server := httptest.NewServer(c.controls.secret.Identity(name).Guard(mux))
	added, err := remote.Do(ctx, c.catalog, storage.AddNodes{Nodes: []storage.Node{{Name: name, Role: storage.Stager, URL: server.URL}}})
	if err == nil {
		c.stager = added[0].ID
	}
	return server.Close, err
}

// stage takes jobs as a stager would, and makes their changes in the catalog without moving any data. It stops after
// c.Compactions compactions, and returns the time from the first to the last.
func (c *runCmd) stage(ctx context.Context) (took time.Duration, _ error) {
	var first time.Time
	for done := 0; done < c.Compactions; {
		jobs, err := remote.Call(ctx, c.catalog, leaderapi.PollMethod, leaderapi.Poll{Stager: c.stager, Memory: 1 << 40})
		if err != nil {
			return took, err
		}
		began := time.Now()
		var compacted atomic.Int64
		var running errgroup.Group
		for _, job := range jobs {
			running.Go(func() error {
				result := leaderapi.Result{Stager: c.stager, ID: job.ID, Good: job.Check}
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
	open, err := remote.Do(ctx, c.catalog, storage.OpenUpload{Hash: old.Hash, Owner: c.stager})
	if err != nil {
		return err
	}
	swap := storage.RecordCompaction{Compaction: *job.Compaction, Ref: old, Dropped: job.Compaction.Drop}
	swap.Ref.Gen, swap.Ref.BodyLen = open.Gen, old.BodyLen/2
	rand.Read(swap.Key[:])
	swap.Receipts = c.fleet.place(open.Gen, erasure.ShardLen(swap.Ref))
	if _, err = remote.Do(ctx, c.catalog, swap); err == nil {
		result.Stored, result.Freed = storage.Shards, int64(old.BodyLen-swap.Ref.BodyLen)
	}
	return err
}
