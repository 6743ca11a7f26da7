package stager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"granary/internal/bundleread"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/piece"
	"granary/internal/pool"
	"granary/internal/shardio"
)

// check reads the pieces that a job names, and reports which are good. If the job says Rebuild, it also compares
// each shard with what coding the bundle gives, which finds shards that are authentic but wrong. A patched
// generation has no pieces, and is rebuilt and hashed instead.
func (s *Stager) check(ctx context.Context, job leaderapi.Job, result *leaderapi.Result) error {
	if job.Generation.Patch != nil {
		ctx, cancel := context.WithTimeout(bundleread.ForCheck(ctx), 2*s.patience(job))
		defer cancel()
		err := s.bundles.Verify(ctx, job.Generation.Ref)
		result.Broken = errors.Is(err, shardio.ErrWrongBytes)
		return err
	}
	var mu sync.Mutex
	var reads sync.WaitGroup
	shards := map[storage.Location]erasure.Fingerprints{} // the fingerprints of the shards that are authentic
	var stored []byte                                     // the bundle, as its data shards give it
	if job.Rebuild && leaderapi.HasData(job.Check) {
		var release func()
		stored, release = pool.Bytes(job.Generation.Ref.Len())
		defer release()
	}
	for _, at := range job.Check {
		read := func() {
			got, err := s.judge(ctx, job, at, stored)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case shardio.Damaged(err) || errors.Is(err, errStaysUnreadable):
				result.Bad = append(result.Bad, at)
			case job.Spot: // a good last block does not show that the whole shard is good
			case err != nil:
				result.Silent = append(result.Silent, at)
			default:
				result.Good = append(result.Good, at)
				if at.Index != storage.CopyIndex {
					shards[at] = got
				}
			}
		}
		if at.Index == storage.CopyIndex {
			read() // the job has memory for only one staged copy at a time
		} else {
			reads.Go(read)
		}
	}
	reads.Wait()
	if !job.Rebuild || len(shards) == 0 {
		return nil
	}
	err := s.compare(ctx, job, stored, shards, result)
	result.Good = slices.DeleteFunc(result.Good, func(at storage.Location) bool { return slices.Contains(result.Wrong, at) })
	return err
}

// expect returns the fingerprints that each shard would have if the bundle were coded now. It uses the bytes in
// stored if all the data shards were read into it and it matches the table. Otherwise it reads the bundle from
// whichever shards give the right bytes.
func (s *Stager) expect(ctx context.Context, job leaderapi.Job, stored []byte, read []storage.Location) (want [erasure.Shards]erasure.Fingerprints, err error) {
	g := job.Generation
	coder := erasure.NewCoder(g.Ref, g.Key)
	if stored == nil {
		var release func()
		stored, release = pool.Bytes(g.Ref.Len())
		defer release()
	} else if leaderapi.HasData(read) {
		if want, err = coder.Expect(stored); err == nil {
			return want, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, s.patience(job))
	defer cancel()
	if job.Kind == leaderapi.Compact { // the catalog does not have this generation yet
		_, err = s.fleet.Read(ctx, g, 0, stored, nil)
	} else {
		err = s.bundles.Stored(bundleread.ForCheck(ctx), g.Ref, stored)
	}
	if err != nil {
		return want, err
	}
	return coder.Expect(stored)
}

// compare sorts the shards into right and wrong ones, by comparing them with the bundle after that has been checked
// against its table.
func (s *Stager) compare(ctx context.Context, job leaderapi.Job, stored []byte, shards map[storage.Location]erasure.Fingerprints, result *leaderapi.Result) error {
	want, err := s.expect(ctx, job, stored, result.Good)
	result.Broken = errors.Is(err, shardio.ErrWrongBytes)
	if result.Broken {
		result.Wrong = append(result.Wrong, shardio.Locations(job.Generation)...)
	}
	if err != nil {
		return err
	}
	for at, got := range shards {
		if slices.Equal(got, want[at.Index]) {
			result.Right = append(result.Right, at)
		} else {
			result.Wrong = append(result.Wrong, at)
		}
	}
	return nil
}

// errStaysUnreadable means that a node's disk has failed to read a piece at every try, although the node is up.
var errStaysUnreadable = errors.New("the piece stays unreadable")

// diskPause is the extra time that a disk gets to recover before it is asked again for a piece that it failed to read.
const diskPause = 500 * time.Millisecond

// judge reads a piece until it is good, has been bad twice, or has had four tries, and returns the outcome of the last
// read. It stops sooner if the node is down, trickles or keeps timing out. A bad piece is read again because a byte may have
// flipped on the way.
func (s *Stager) judge(ctx context.Context, job leaderapi.Job, at storage.Location, stored []byte) (got erasure.Fingerprints, err error) {
	const tries = 4
	bad, unreadable := 0, 0
	for try := range clock.Tries(ctx, tries, clock.Rising(100*time.Millisecond)) {
		if got, err = s.readPiece(ctx, job, at, stored); shardio.Damaged(err) {
			bad++
			if bad == 2 {
				return got, err
			}
		} else if m, _ := s.Cluster.Roster().Member(at.Node); err == nil || !m.Up || errors.Is(err, piece.ErrTooSlow) ||
			try > 0 && errors.Is(err, context.DeadlineExceeded) {
			return got, err
		} else if errors.Is(err, piece.ErrUnreadable) {
			unreadable++
			if unreadable == tries {
				return got, errStaysUnreadable
			}
			clock.Sleep(ctx, diskPause)
		}
	}
	return got, cmp.Or(ctx.Err(), err) // a check that was cut short must not report the piece as bad
}

func (s *Stager) readPiece(ctx context.Context, job leaderapi.Job, at storage.Location, stored []byte) (erasure.Fingerprints, error) {
	switch {
	case at.Index == storage.CopyIndex:
		return nil, s.checkCopy(ctx, job, at)
	case job.Spot:
		return nil, s.fleet.SpotCheck(ctx, job.Generation.WithOnly(at), int(at.Index))
	case job.Generation.Holds(at):
		return s.fleet.Check(ctx, job.Generation.WithOnly(at), int(at.Index))
	}
	return s.fleet.Gather(ctx, job.Generation, int(at.Index), stored)
}

func (s *Stager) checkCopy(ctx context.Context, job leaderapi.Job, at storage.Location) error {
	g := job.Generation
	m, ok := s.Cluster.Roster().Member(at.Node)
	if !ok {
		return fmt.Errorf("node %d is unknown", at.Node)
	}
	ctx, cancel := context.WithTimeout(ctx, s.patience(job))
	defer cancel()
	body, err := s.stores.Get(ctx, m.Peer(), piece.NameAt(at), 0, g.Ref.Len())
	if err != nil {
		return err
	}
	defer body.Close()
	stored, release := pool.Bytes(g.Ref.Len())
	defer release()
	return bundle.ReadStored(g.Ref, body, stored)
}
