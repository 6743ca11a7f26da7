package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/xet"
	"granary/internal/piece"
)

// stagingRoom is how many small bundles may wait for placement, so that pushes cannot outrun it.
const stagingRoom = 1000

const smallBundleSize = 200_000

// smallPushes sends the leader every command and job of pushes that have one small bundle each. It leaves out the
// gateways' queries, and moves no bytes.
type smallPushes struct {
	*runCmd
	staged chan struct{}
	placed atomic.Int64

	timing sync.Mutex
	times  []time.Duration
}

// pushSmall counts the pushes that are committed and placed in a second. The other writers pause meanwhile.
func (c *runCmd) pushSmall(ctx context.Context, note *notes) error {
	c.stopWriters()
	defer c.startWriters(ctx)
	s := &smallPushes{runCmd: c, staged: make(chan struct{}, stagingRoom/c.Sharing)}
	lasting, stop := context.WithTimeout(ctx, c.Steady)
	defer stop()
	all, running := errgroup.WithContext(lasting)
	for _, stager := range c.fleet.stagers {
		all.Go(func() error { return s.takeJobs(running, all, stager.id) })
	}
	for range c.Pushers {
		all.Go(func() error {
			repo, err := remote.Do(running, c.catalog, lifecycle.CreateRepo{User: admin, Type: repos.Model, Name: fmt.Sprint("admin/small-", rand.Uint64())})
			for err == nil {
				err = s.push(running, repo.ID)
			}
			return err
		})
	}
	err := all.Wait()
	if lasting.Err() == nil {
		return err
	}
	note.add("pushes_per_s=%.0f%s", float64(min(s.placed.Load(), int64(len(s.times))))/c.Steady.Seconds(), percentiles("push", s.times))
	return nil
}

func (s *smallPushes) push(ctx context.Context, repo catalog.RepoID) error {
	select {
	case s.staged <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	began := time.Now()
	hashes, err := s.stageBundles(ctx, repo)
	if err != nil {
		return err
	}
	for _, hash := range hashes {
		record, commit := checkpoint(repo, 1<<32+rand.Uint64N(1<<50), []xet.Hash{hash})
		if _, err := remote.Do(ctx, s.catalog, record); err != nil {
			return err
		}
		if _, err := remote.Do(ctx, s.catalog, commit); err != nil {
			return err
		}
		s.timing.Lock()
		s.times, began = append(s.times, time.Since(began)), time.Now()
		s.timing.Unlock()
	}
	return nil
}

// stageBundles records one small bundle, or with --sharing a pack of several.
func (s *smallPushes) stageBundles(ctx context.Context, repo catalog.RepoID) (hashes []xet.Hash, _ error) {
	newRef := func() bundle.Ref {
		return bundle.Ref{Hash: digest('n', rand.Uint64()), BodyLen: smallBundleSize, TableLen: uint32(bundle.TableLen(1024))}
	}
	stored := newRef()
	open, err := remote.Do(ctx, s.catalog, storage.OpenUpload{Hash: stored.Hash})
	if err != nil {
		return nil, err
	}
	stored.Gen, stored.BodyLen = open.Gen, uint32(s.Sharing*smallBundleSize)
	var copies []storage.Receipt
	for _, stager := range s.fleet.stagers {
		boot := stager.add(piece.Info{Name: piece.CopyName(open.Gen, open.Gen), Size: stored.Len()})
		copies = append(copies, storage.Receipt{Node: stager.id, BootID: boot, Index: storage.CopyIndex})
	}
	if s.Sharing == 1 {
		_, err = remote.Do(ctx, s.catalog, storage.RecordUpload{Ref: stored, User: admin, Receipts: copies})
		return []xet.Hash{stored.Hash}, err
	}
	pack := storage.RecordPack{Ref: stored, User: admin, Receipts: copies, Repo: repo}
	for i := range uint16(s.Sharing) {
		m := storage.Member{Ref: newRef(), Len: smallBundleSize, Place: storage.Place{First: 4*i + 1, Index: 4*i + 4, End: 4*i + 5}}
		pack.Members, hashes = append(pack.Members, m), append(hashes, m.Ref.Hash)
	}
	_, err = remote.Do(ctx, s.catalog, pack)
	return hashes, err
}

// takeJobs polls as a stager, and runs the jobs in the group.
func (s *smallPushes) takeJobs(ctx context.Context, group *errgroup.Group, stager catalog.NodeID) error {
	var attempts leaderapi.Attempts
	var running sync.Map
	for {
		poll := leaderapi.Poll{Stager: stager, Memory: 4 << 30}
		for ticket := range running.Range {
			poll.Running = append(poll.Running, ticket.(leaderapi.Ticket))
		}
		jobs, err := remote.CallHeld(ctx, s.catalog, leaderapi.PollMethod, poll, leaderapi.PollWait)
		if err != nil {
			return err
		}
		for _, job := range jobs {
			running.Store(job.Ticket, true)
			group.Go(func() (err error) {
				defer running.Delete(job.Ticket)
				if job.Kind == leaderapi.Place {
					err = s.place(ctx, &attempts, stager, job)
				}
				if err == nil {
					_, err = remote.Call(ctx, s.catalog, leaderapi.DoneMethod, leaderapi.Result{Stager: stager, ID: job.ID, Good: job.Check, Stored: len(job.Write)})
				}
				return err
			})
		}
	}
}

func (s *smallPushes) place(ctx context.Context, attempts *leaderapi.Attempts, stager catalog.NodeID, job leaderapi.Job) error {
	opened, err := attempts.Open(ctx, s.catalog, stager, job.Gen)
	if err != nil {
		return err
	}
	receipts := s.fleet.place(job.Gen, opened.Attempt, erasure.ShardLen(job.Generation.Ref))
	recorded, err := attempts.Record(ctx, s.catalog, storage.Outcome{Attempt: opened.Attempt, Gen: job.Gen, Receipts: receipts})
	if err != nil || recorded.Health.Copies > 0 {
		return err
	}
	s.placed.Add(int64(s.Sharing))
	select {
	case <-s.staged:
	default: // an earlier event has staged it
	}
	_, err = remote.CallLong(ctx, s.catalog, leaderapi.DiscardMethod, recorded.Condemned)
	return err
}
