package stager

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/bundle"
	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/fleet"
	"granary/internal/keeper"
	"granary/internal/store"
)

// buffers has four sizes to each doubling, so a buffer is at most a quarter too long.
var buffers [33][4]sync.Pool

// borrow returns n bytes of any content. Fresh memory would cost a page fault for every 4 KiB.
func borrow(n int64) (buf []byte, release func()) {
	shift := bits.Len64(uint64(max(n, 64<<10)-1)) - 3
	steps := (max(n, 64<<10)-1)>>shift + 1 // from 5 to 8
	pool := &buffers[shift][steps-5]
	held, ok := pool.Get().(*[]byte)
	if !ok {
		held = new(make([]byte, steps<<shift))
		_ = unix.Madvise(*held, unix.MADV_HUGEPAGE) // only a hint
	}
	return (*held)[:n], func() { pool.Put(held) }
}

// load fills stored with g's checked bytes, from this stager's disk if it has a good copy.
func (s *Stager) load(ctx context.Context, g catalog.Generation, stored []byte, result *keeper.Result) error {
	for at := range g.Pieces() {
		if at.Node != s.Cluster.Self().ID {
			continue
		}
		f, err := s.store.Open(keeper.PieceName(at))
		if err == nil {
			err = readCopy(f, g.Ref, stored)
		}
		if err == nil {
			return nil
		}
		if damaged(err) {
			result.Bad = append(result.Bad, at)
		}
	}
	return s.origin.Stored(ctx, g.Ref, stored)
}

// readCopy reads a staged copy into stored, closes it, and checks it.
func readCopy(r io.ReadCloser, ref bundle.Ref, stored []byte) error {
	defer r.Close()
	if _, err := io.ReadFull(r, stored); err != nil {
		return err
	}
	return verify(ref, stored)
}

func verify(ref bundle.Ref, stored []byte) error {
	table, err := bundle.ParseTable(ref, stored[ref.BodyLen:])
	if err != nil {
		return err
	}
	return table.Check(0, table.Chunks(), stored[:ref.BodyLen])
}

func damaged(err error) bool {
	return fleet.Damaged(err) || errors.Is(err, bundle.ErrCorrupt) || errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrShort)
}

// check reads the job's pieces in full.
func (s *Stager) check(ctx context.Context, job keeper.Job, result *keeper.Result) error {
	g := job.Generation
	var mu sync.Mutex
	var reads sync.WaitGroup
	for _, at := range job.Check {
		read := func() {
			err := s.judge(ctx, job, at)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil:
				result.Good = append(result.Good, at)
			case damaged(err):
				result.Bad = append(result.Bad, at)
			default:
				result.Silent = append(result.Silent, at)
			}
		}
		if at.Index == catalog.CopyIndex {
			read() // the job has memory for one at a time
		} else {
			reads.Go(read)
		}
	}
	reads.Wait()
	if !job.Rebuild || len(result.Good) < catalog.ShardsNeeded+len(g.Copies) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience(job))
	defer cancel()
	stored, release := borrow(g.Ref.Len())
	defer release()
	if _, err := s.fleet.Read(ctx, g, 0, stored, nil); err != nil {
		return err
	}
	err := verify(g.Ref, stored)
	result.Broken = err != nil
	return err
}

// judge reads a piece until it is good, has been bad twice, or has had four
// tries. So a byte flipped on the way condemns nothing.
func (s *Stager) judge(ctx context.Context, job keeper.Job, at catalog.Location) (err error) {
	for try, bad := 0, 0; try < 4 && bad < 2; try++ {
		clock.Sleep(ctx, time.Duration(try)*100*time.Millisecond)
		if err = s.readPiece(ctx, job, at); damaged(err) {
			bad++
		} else if m, _ := s.Cluster.Roster().Member(at.Node); err == nil || !m.Up || try > 0 && errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return err
}

func (s *Stager) readPiece(ctx context.Context, job keeper.Job, at catalog.Location) error {
	g := job.Generation
	if at.Index != catalog.CopyIndex {
		return s.fleet.Check(ctx, g, int(at.Index))
	}
	m, ok := s.Cluster.Roster().Member(at.Node)
	if !ok {
		return fmt.Errorf("node %d is unknown", at.Node)
	}
	ctx, cancel := context.WithTimeout(ctx, patience(job))
	defer cancel()
	body, err := s.stores.Get(ctx, m.Peer(), keeper.PieceName(at), 0, g.Ref.Len())
	if err != nil {
		return err
	}
	stored, release := borrow(g.Ref.Len())
	defer release()
	return readCopy(body, g.Ref, stored)
}
