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
		err = s.confirm(writing, job.Generation, fresh, &wrote, result)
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

// confirm reads back the shards that were written for g, which is to replace old. If some hosts do not give theirs, it places those
// once more, on other hosts, and updates wrote. One stager's word is not enough to blame such a host, so it would otherwise
// fail every compaction that chose it. A shard that still cannot be read passes only if its host refuses that of old too.
func (s *Stager) confirm(ctx context.Context, old, g storage.Generation, wrote *shardio.Placement, result *leaderapi.Result) error {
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
	if len(again.Receipts) > 0 {
		silent, failure = s.readBackWhole(ctx, s.withShards(g, wrote.Receipts), result)
	}
	if failure == nil || s.refuseOldShardsToo(ctx, old, silent) {
		return nil
	}
	return errors.Join(failure, err)
}

// mostUnconfirmed is the most shards of a new generation that may pass without being read back whole. The others are
// twice as many as a read needs.
const mostUnconfirmed = storage.Shards - 2*storage.ShardsNeeded

// refuseOldShardsToo reports whether the hosts of a few silent shards each have a shard of old, and do not give that either.
// The new generation then has as many shards that can be read as the old one, and keeping the old would only keep its dead bytes.
func (s *Stager) refuseOldShardsToo(ctx context.Context, old storage.Generation, silent []storage.Location) bool {
	if len(silent) == 0 || len(silent) > mostUnconfirmed {
		return false
	}
	theirs := slices.DeleteFunc(shardio.Locations(old), func(at storage.Location) bool {
		return !slices.ContainsFunc(silent, func(other storage.Location) bool { return other.Node == at.Node })
	})
	var found leaderapi.Result
	err := s.check(ctx, leaderapi.Job{Generation: old, Check: theirs}, &found)
	return err == nil && ctx.Err() == nil && len(found.Silent) == len(silent)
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
// could not be read, if all the others are right.
func (s *Stager) readBackWhole(ctx context.Context, g storage.Generation, result *leaderapi.Result) (silent []storage.Location, _ error) {
	var found leaderapi.Result
	err := s.check(ctx, leaderapi.Job{Ticket: leaderapi.Ticket{Kind: leaderapi.Compact}, Generation: g, Check: shardio.Locations(g), Rebuild: true}, &found)
	result.Unkept = append(result.Unkept, found.Bad...)
	if len(found.Right)+len(found.Silent) == storage.Shards {
		silent = found.Silent
	}
	if err != nil || len(found.Right) < storage.Shards {
		return silent, fmt.Errorf("generation %d was not read back whole: %d shards are bad, %d wrong and %d silent", g.Ref.Gen, len(found.Bad), len(found.Wrong), len(found.Silent))
	}
	return nil, nil
}
