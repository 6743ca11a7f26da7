package stager

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/pool"
	"granary/internal/shardio"
)

// compact stores the job's bundle as a new generation without its dead chunks, and has the catalog replace the old
// generation with it. See package compaction.
func (s *Stager) compact(ctx context.Context, job leaderapi.Job, result *leaderapi.Result) error {
	open, err := remote.Do(ctx, s.Cluster, storage.OpenUpload{Hash: job.Generation.Ref.Hash, Owner: s.Cluster.Self().ID})
	if err != nil {
		return err
	}
	writing, cancel := context.WithTimeout(ctx, 2*s.patience(job))
	defer cancel()
	swap := storage.RecordCompaction{Compaction: *job.Compaction}
	wrote, err := s.writeCompacted(writing, job.Generation, open.Gen, &swap, result)
	result.Unkept = wrote.Unkept
	if errors.Is(err, erasure.ErrMemory) {
		memoryFaults.Inc()
	}

	fresh := storage.Generation{Ref: swap.Ref, Key: swap.Key, Shards: make(storage.Pieces, storage.Shards)}
	for _, r := range wrote.Receipts {
		fresh.Shards[r.Index] = storage.Piece{Node: r.Node, Attempt: open.Gen}
	}
	shards, unused := shardio.Locations(fresh), wrote.Strays
	if err == nil {
		err = s.readBackWhole(writing, fresh, result)
	}
	if err == nil {
		_, err = remote.Do(ctx, s.Cluster, swap)
	}
	if err == nil {
		result.Stored, result.Written = len(shards), shards
		result.Freed = int64(job.Generation.Ref.BodyLen) - int64(fresh.Ref.BodyLen)
		s.bundles.Kept.Replace(ctx, job.Generation.Ref, fresh.Ref)
	} else {
		// The catalog may have accepted the new generation although its answer was lost, so it must be asked which
		// shards may be deleted. If these calls fail, the leader closes the attempt, and its inventories find the
		// shards.
		_, _ = remote.Do(ctx, s.Cluster, storage.CloseAttempts{IDs: []uint64{open.Gen}})
		_ = s.Cluster.Refresh(ctx)
		unused = slices.Concat(unused, shards)
	}
	s.deleteIfCondemned(ctx, unused)
	return err
}

// writeCompacted compacts the old generation, and places the result on hosts as generation gen. It fills in the
// rest of swap.
func (s *Stager) writeCompacted(ctx context.Context, old storage.Generation, gen uint64, swap *storage.RecordCompaction, result *leaderapi.Result) (wrote shardio.Placement, err error) {
	stored, release := pool.Bytes(old.Ref.Len())
	defer release()
	if err := s.load(ctx, old, stored, result); err != nil {
		return wrote, err
	}
	if swap.Ref, stored, err = bundle.Compact(old.Ref, stored, swap.Compaction.Drop, gen); err != nil {
		return wrote, err
	}
	_, _ = rand.Read(swap.Key[:]) // it never fails
	fresh := storage.Generation{Ref: swap.Ref, Key: swap.Key}
	if wrote, err = s.fleet.Place(ctx, fresh, gen, stored, nil); err == nil {
		// The next push is likely to read what is left, and there is no staged copy for the keeper to keep.
		s.bundles.Kept.Fill(ctx, fresh.Ref, stored[fresh.Ref.BodyLen:], 0, stored[:fresh.Ref.BodyLen])
	}
	swap.Dropped, swap.Receipts = bundle.Table(stored[swap.Ref.BodyLen:]).Dropped(), wrote.Receipts
	return wrote, err
}

// readBackWhole reads all 30 shards of a new generation. It fails unless each can be read, and is what coding the
// bundle gives. It notes the bad ones in result, so that their hosts are blamed.
func (s *Stager) readBackWhole(ctx context.Context, g storage.Generation, result *leaderapi.Result) error {
	var found leaderapi.Result
	err := s.check(ctx, leaderapi.Job{Generation: g, Check: shardio.Locations(g), Rebuild: true}, &found)
	result.Unkept = append(result.Unkept, found.Bad...)
	if err != nil || len(found.Right) < storage.Shards {
		return fmt.Errorf("generation %d was not read back whole: %d shards are bad, %d wrong and %d silent", g.Ref.Gen, len(found.Bad), len(found.Wrong), len(found.Silent))
	}
	return nil
}
