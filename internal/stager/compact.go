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

// compact stores the job's bundle as a new, plain generation without its dead chunks, and has the catalog replace the old
// generation with it. See package compaction.
func (s *Stager) compact(ctx context.Context, job leaderapi.Job, running *runningJob, result *leaderapi.Result) error {
	open, err := remote.Do(ctx, s.Cluster, storage.OpenUpload{Hash: job.Generation.Ref.Hash, Owner: s.Cluster.Self().ID})
	if err != nil {
		return err
	}
	running.attempt.Store(open.Gen)
	writing, cancel := context.WithTimeout(ctx, 2*s.patience(job))
	defer cancel()
	swap := storage.RecordCompaction{Compaction: *job.Compaction}
	wrote, err := s.writeCompacted(writing, job.Generation, open.Gen, &swap, result)
	result.Unkept = wrote.Unkept
	if errors.Is(err, erasure.ErrMemory) {
		memoryFaults.Inc()
	}

	fresh := storage.Generation{Ref: swap.Ref, Key: swap.Key}
	if err == nil {
		err = s.confirm(writing, fresh, &wrote, result)
	}
	swap.Receipts = wrote.Receipts
	shards, unused := shardio.Locations(s.withShards(fresh, wrote.Receipts)), wrote.Strays
	if err == nil {
		_, err = remote.Do(ctx, s.Cluster, swap)
	}
	if err == nil {
		result.Stored, result.Written = len(shards), shards
		if job.Generation.Patch == nil { // a patch is counted when it leaves its pack
			result.Freed = int64(job.Generation.Ref.BodyLen) - int64(fresh.Ref.BodyLen)
		}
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
	if old.Patch != nil { // its frames were rebuilt uncompressed
		if swap.Ref, stored, err = bundle.Squeeze(swap.Ref, stored); err != nil {
			return wrote, err
		}
	}
	_, _ = rand.Read(swap.Key[:]) // it never fails
	fresh := storage.Generation{Ref: swap.Ref, Key: swap.Key}
	if wrote, err = s.fleet.Place(ctx, fresh, gen, stored, nil); err == nil {
		// The next push is likely to read what is left, and there is no staged copy for the keeper to keep.
		s.bundles.Kept.Fill(ctx, fresh.Ref, stored[fresh.Ref.BodyLen:], 0, stored[:fresh.Ref.BodyLen])
	}
	swap.Dropped = bundle.Table(stored[swap.Ref.BodyLen:]).Dropped()
	return wrote, err
}

// withShards returns a new generation with the shards that have these receipts.
func (s *Stager) withShards(g storage.Generation, receipts []storage.Receipt) storage.Generation {
	g.Shards = make(storage.Pieces, storage.Shards)
	for _, r := range receipts {
		host, _ := s.Cluster.Roster().Member(r.Node)
		g.Shards[r.Index] = storage.Piece{Node: r.Node, Attempt: g.Ref.Gen, NodeStarts: host.Starts}
	}
	return g
}

// confirm reads back the shards that were written for a new generation. If some hosts do not give theirs, it places those
// once more, on other hosts, and updates wrote. One stager's word is not enough to blame such a host, so it would otherwise
// fail every compaction that chose it.
func (s *Stager) confirm(ctx context.Context, g storage.Generation, wrote *shardio.Placement, result *leaderapi.Result) error {
	g = s.withShards(g, wrote.Receipts)
	silent, failure := s.readBackWhole(ctx, g, result)
	if len(silent) == 0 {
		return failure
	}
	again, err := s.placeElsewhere(ctx, g, silent)
	result.Unkept = append(result.Unkept, again.Unkept...)
	for _, r := range again.Receipts {
		wrote.Receipts = slices.DeleteFunc(wrote.Receipts, func(old storage.Receipt) bool { return old.Index == r.Index })
		wrote.Strays = append(wrote.Strays, shardio.Location(g, int(r.Index)))
	}
	wrote.Add(again)
	if err != nil {
		return errors.Join(failure, err)
	}
	_, err = s.readBackWhole(ctx, s.withShards(g, wrote.Receipts), result)
	return err
}

// placeElsewhere codes some shards of a new generation from its others, and puts them on hosts that have none of it.
func (s *Stager) placeElsewhere(ctx context.Context, g storage.Generation, shards []storage.Location) (none shardio.Placement, _ error) {
	stored, release := pool.Bytes(g.Ref.Len())
	defer release()
	if _, err := s.fleet.Read(ctx, g, 0, stored, nil); err != nil {
		return none, err
	}
	if err := bundle.CheckStored(g.Ref, stored); err != nil {
		return none, err
	}
	var indexes []int
	for _, at := range shards {
		indexes = append(indexes, int(at.Index))
	}
	return s.fleet.Place(ctx, g, g.Ref.Gen, stored, indexes)
}

// readBackWhole reads all 30 shards of a new generation. It fails unless each can be read, and is what coding the
// bundle gives. It notes the bad ones in result, so that their hosts are blamed. It returns those that
// could not be read, unless some other is bad or wrong.
func (s *Stager) readBackWhole(ctx context.Context, g storage.Generation, result *leaderapi.Result) (silent []storage.Location, _ error) {
	var found leaderapi.Result
	err := s.check(ctx, leaderapi.Job{Generation: g, Check: shardio.Locations(g), Rebuild: true}, &found)
	result.Unkept = append(result.Unkept, found.Bad...)
	if len(found.Bad)+len(found.Wrong) == 0 {
		silent = found.Silent
	}
	if err != nil || len(found.Right) < storage.Shards {
		return silent, fmt.Errorf("generation %d was not read back whole: %d shards are bad, %d wrong and %d silent", g.Ref.Gen, len(found.Bad), len(found.Wrong), len(found.Silent))
	}
	return nil, nil
}
