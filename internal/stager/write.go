package stager

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/dev/sim/flip"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/xet"
	"granary/internal/linux"
	"granary/internal/piece"
	"granary/internal/pool"
	"granary/internal/shardio"
)

var memoryFaults = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_stager_memory_faults_total",
	Help: "Jobs given up because checked bytes had changed in this stager's memory."})

// patience is how long a job may spend on reading and writing. The pieces that it has stored by then are still
// recorded.
func (s *Stager) patience(job leaderapi.Job) time.Duration {
	return s.fleet.Stretch(leaderapi.Patience(job.Generation.Ref.Len()))
}

// isBulk reports whether a job is large, and neither makes a weak bundle safe nor has a step waiting for it.
func isBulk(job leaderapi.Job) bool {
	return (job.Kind == leaderapi.Place || job.Kind == leaderapi.Audit || job.Kind == leaderapi.Compact) && job.Memory > xet.MaxBundleLen/4
}

// canWaitForSteps reports whether a job places a pack, or another bundle of that size, which is safe in staging and takes room that nobody needs.
// Its shards are three times its length, and would share the link with the rest of its step.
func (s *Stager) canWaitForSteps(job leaderapi.Job) bool {
	g := job.Generation
	if job.Kind != leaderapi.Place || job.PatchFirst != nil || g.Ref.Len() > leaderapi.LongestSmallBundle {
		return false
	}
	copiesUp := 0
	for _, c := range g.Copies {
		if m, _ := s.Cluster.Roster().Member(c.Node); m.Up && m.Counts(c) {
			copiesUp++
		}
	}
	health, err := s.store.Health()
	return copiesUp >= storage.Copies && err == nil && health.Used < health.Capacity/2
}

// run does one job, and fills in what it finds even if it fails.
func (s *Stager) run(ctx context.Context, job leaderapi.Job, running *runningJob, result *leaderapi.Result) error {
	if s.canWaitForSteps(job) {
		s.receiver.AwaitLull(ctx)
	} else if isBulk(job) {
		s.way.AwaitStart(ctx) // A pause any later would make its hosts look slow.
	}
	memory := min(job.Memory, s.roomSize)
	if err := s.room.Acquire(ctx, memory); err != nil {
		return err
	}
	defer s.room.Release(memory)
	if job.Compaction != nil {
		return s.compact(ctx, job, running, result)
	}
	if job.Plans != nil {
		return s.coder.Run(ctx, *job.Plans)
	}
	if job.PatchFirst != nil {
		s.coder.RunFirst(ctx, *job.PatchFirst) // if that replaces the generation, nothing is written
	}
	if !job.Kind.Writes() {
		return s.check(ctx, job, result)
	}

	opened, err := s.attempts.Open(ctx, s.Cluster, s.Cluster.Self().ID, job.Gen)
	if err != nil || opened.Attempt == 0 {
		return err
	}
	if opened.AwaitsNote && job.Kind == leaderapi.Place {
		_, err := s.attempts.Record(ctx, s.Cluster, storage.Outcome{Attempt: opened.Attempt, Gen: job.Gen})
		return err
	}
	attempt, g := opened.Attempt, opened.Generation
	running.attempt.Store(attempt)
	writing, cancel := context.WithTimeout(ctx, s.patience(job))
	wrote, failure := s.write(writing, job, g, attempt, result)
	cancel()
	// The job and the attempt each came with their own copy of the generation's record, so a bit that has flipped
	// in either shows as a difference. Shards that were sealed with a wrong key could never be read, so they must
	// not be recorded.
	if g.Key != job.Generation.Key || g.Ref != job.Generation.Ref {
		wrote, failure = shardio.Placement{}, erasure.ErrMemory
	}
	if errors.Is(failure, erasure.ErrMemory) {
		memoryFaults.Inc()
	}
	result.Unkept = wrote.Unkept

	recorded, err := s.attempts.Record(ctx, s.Cluster, storage.Outcome{Attempt: attempt, Gen: job.Gen, Receipts: wrote.Receipts})
	if err != nil {
		return err
	}
	stored := map[uint8]bool{}
	for _, r := range wrote.Receipts {
		if at := (storage.Location{Node: r.Node, Gen: job.Gen, Attempt: attempt, Index: r.Index}); !slices.Contains(recorded.Condemned, at) {
			stored[at.Index] = true
			if m, _ := s.Cluster.Roster().Member(at.Node); m.Role == storage.Host {
				result.Written = append(result.Written, at)
			}
		}
	}
	result.Stored = len(stored)
	s.delete(ctx, recorded.Condemned)
	s.deleteIfCondemned(ctx, wrote.Strays)
	if result.Stored < len(wrote.Receipts) || failure != nil {
		_ = s.Cluster.Refresh(ctx) // the likely cause is an old roster; if this fails, the next heartbeat renews it
	}
	return failure
}

// write stores the job's pieces under the attempt's number. The kind of job decides what they are: held shards that
// are copied to this stager, shards that move between nodes, a staged copy, or shards that are coded from the
// bundle.
func (s *Stager) write(ctx context.Context, job leaderapi.Job, g storage.Generation, attempt uint64, result *leaderapi.Result) (shardio.Placement, error) {
	if job.Kind == leaderapi.Copy && len(job.Move) > 0 {
		return s.copyHeld(ctx, g, attempt, job.Move, result)
	}
	if job.Kind != leaderapi.Copy && len(job.Write) == 0 {
		return s.move(ctx, g, attempt, job.Move, result)
	}
	// Another job may have done some of the work since this one was planned.
	var indexes []int
	for _, i := range slices.Concat(job.Write, job.Move) {
		if attemptOf(g, i) == attemptOf(job.Generation, i) {
			indexes = append(indexes, int(i))
		}
	}
	if job.Kind == leaderapi.Copy && len(g.Copies) == 0 || job.Kind != leaderapi.Copy && len(indexes) == 0 {
		return shardio.Placement{}, nil
	}
	if job.Kind == leaderapi.Copy {
		return s.copyStaged(ctx, g, attempt, result)
	}
	return s.code(ctx, job, g, attempt, indexes, result)
}

// code writes shards that it codes from the bundle. It reads this stager's own copy as it goes, if there is a good one.
// Otherwise it first reads the whole bundle from other nodes.
func (s *Stager) code(ctx context.Context, job leaderapi.Job, g storage.Generation, attempt uint64, indexes []int, result *leaderapi.Result) (wrote shardio.Placement, err error) {
	usable := s.useOwnCopy(g, result, func(own *os.File) (unusable error) {
		// If the shards had to wait for this disk, their hosts would be taken for slow. The encoder meets any error again.
		_ = linux.FinishReading(int(own.Fd()), g.Ref.Len())
		wrote, err = s.writeShards(ctx, job, g, attempt, own, indexes)
		if errors.Is(err, erasure.ErrSource) {
			return err
		}
		return nil
	})
	if usable || len(wrote.Receipts)+len(wrote.Strays) > 0 { // once a shard is whole, the rest are left to the next job
		return wrote, err
	}
	stored, release := pool.Bytes(g.Ref.Len())
	defer release()
	if err := s.bundles.Stored(ctx, g.Ref, stored); err != nil {
		return shardio.Placement{}, err
	}
	return s.writeShards(ctx, job, g, attempt, erasure.Checked(stored), indexes)
}

// copyStaged makes one more staged copy, on this stager.
func (s *Stager) copyStaged(ctx context.Context, g storage.Generation, attempt uint64, result *leaderapi.Result) (shardio.Placement, error) {
	stored, release := pool.Bytes(g.Ref.Len())
	defer release()
	if err := s.load(ctx, g, stored, result); err != nil {
		return shardio.Placement{}, err
	}
	flip.Draw(flip.Checked).At(flip.Checked, stored)
	receipt, err := s.store.Put(piece.Put{Name: piece.CopyName(g.Ref.Gen, attempt), Len: g.Ref.Len(), Repair: true}, bytes.NewReader(stored))
	if err != nil {
		return shardio.Placement{}, err
	}
	if bundle.CheckStored(g.Ref, stored) != nil { // the bytes changed in memory while they were being written
		return shardio.Placement{}, erasure.ErrMemory
	}
	return shardio.Placement{Receipts: []storage.Receipt{{Node: s.Cluster.Self().ID, BootID: receipt.Boot, Index: storage.CopyIndex}}}, nil
}

// writeShards codes shards and puts them on hosts. If the job asks for held shards, it tries stagers first.
func (s *Stager) writeShards(ctx context.Context, job leaderapi.Job, g storage.Generation, attempt uint64, stored io.ReaderAt, indexes []int) (held shardio.Placement, err error) {
	if job.Hold {
		if held, err = s.fleet.Hold(ctx, g, attempt, stored, indexes); err == nil || errors.Is(err, erasure.ErrMemory) || errors.Is(err, erasure.ErrSource) {
			return held, err
		}
	}
	placed, err := s.fleet.PlaceFrom(ctx, g, attempt, stored, indexes)
	placed.Add(held)
	return placed, err
}

func attemptOf(g storage.Generation, index uint8) uint64 {
	if len(g.Shards) == 0 {
		return 0
	}
	return g.Shards[index].Attempt
}

// move copies shards to new hosts, from draining hosts or from the stagers that hold them. It moves one at a time,
// so that no two go to the same host.
func (s *Stager) move(ctx context.Context, g storage.Generation, attempt uint64, indexes []uint8, result *leaderapi.Result) (all shardio.Placement, failure error) {
	for _, i := range indexes {
		from := g.WithHeld(func(h storage.HeldShard) bool {
			m, _ := s.Cluster.Roster().Member(h.Piece.Node)
			return h.Index == i && m.Up && m.Counts(h.Piece)
		})
		wrote, err := s.fleet.Copy(ctx, from, attempt, int(i))
		failure = errors.Join(failure, err)
		if shardio.Damaged(err) {
			result.Bad = append(result.Bad, shardio.Location(from, int(i)))
		}
		all.Add(wrote)
		for _, r := range wrote.Receipts {
			to, _ := s.Cluster.Roster().Member(r.Node)
			g.Shards[i] = storage.Piece{Node: r.Node, Attempt: attempt, NodeStarts: to.Starts}
		}
	}
	return all, failure
}

func (s *Stager) delete(ctx context.Context, condemned []storage.Location) {
	s.work.Go(func() { leaderapi.Discard(ctx, s.Cluster, condemned) })
}

// deleteIfCondemned removes those of the pieces that the catalog says may go.
func (s *Stager) deleteIfCondemned(ctx context.Context, pieces []storage.Location) {
	if len(pieces) > 0 {
		condemned, _ := remote.Read(ctx, s.Cluster, storage.FilterCondemned{Pieces: pieces})
		s.delete(ctx, condemned)
	}
}
