package piece

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/clock"
	"granary/internal/linux"
	"granary/internal/rpc"
)

const (
	// hungAfter is how many seconds one small request to the disk may take. A disk that is only busy answers far sooner.
	hungAfter = 20
	// piecesTried is how many pieces must fail for the check of reading to fail, so that one bad sector does not fail it.
	piecesTried = 3
	// maxReason keeps the answer to a probe within maxSmallReply.
	maxReason = 200
	// nearlyFull is the number of free bytes below which a file system may refuse a small write for lack of them.
	nearlyFull = 1 << 20
)

var (
	errHung        = fmt.Errorf("a request has had no answer for %d seconds", hungAfter)
	errRoomRefused = errors.New("the disk has free bytes but takes no new file: it may be out of inodes, or over a quota")
)

// WatchDisk checks that the disk reads and that it writes, until ctx ends. It does so at about the given interval, soon
// after any request has failed, and every second while a check fails. Probe reports the outcome.
//
// The two checks do not wait for each other, since a disk that takes no writes may still have every piece.
func (s *Store) WatchDisk(ctx context.Context, every time.Duration) {
	var checks sync.WaitGroup
	checks.Go(func() { s.reading.repeat(ctx, every, s.tryReading) })
	checks.Go(func() {
		s.writing.repeat(ctx, every, func(answered func()) error { return s.explainFull(s.tryWriting(answered)) })
	})
	checks.Wait()
}

// Probe is Health with what WatchDisk has found. It fails if the disk gives no pieces, so that the node is down, and
// in time lost. If the disk only takes no new ones, the store has no room and says why.
func (s *Store) Probe(ctx context.Context) (rpc.Health, error) {
	if err := s.diskFailure(); err != nil {
		return rpc.Health{}, err
	}
	// Health waits for as long as the disk does. The probes behind it must be free to give up, or they would pile up.
	if err := s.probing.Acquire(ctx, 1); err != nil {
		return rpc.Health{}, err
	}
	defer s.probing.Release(1)
	h, err := s.Health()
	if err != nil {
		return h, err
	}
	if s.Rebuilt != nil {
		h.Rebuilt = s.Rebuilt()
	}
	return unwritableIf(s.writing.failure(), h), nil
}

// unwritableIf takes away a store's room, and says why, unless that is nil.
func unwritableIf(why error, h rpc.Health) rpc.Health {
	if why != nil {
		h.Capacity, h.Unwritable = h.Used, fmt.Sprintf("%.*s", maxReason, why)
	}
	return h
}

// diskFailure says why the disk as a whole is of no use, if it is. A few pieces that cannot be read do not show that
// while the disk still gives back what is written to it, since they may be all the pieces that it has.
func (s *Store) diskFailure() error {
	if err := s.reading.failure(); errors.Is(err, errHung) || err != nil && s.writing.failure() != nil {
		return fmt.Errorf("the disk has failed: %w", err)
	}
	return nil
}

// noteFailure has the disk checked soon, if a request has failed because of it.
func (s *Store) noteFailure(err error) {
	var onPath *fs.PathError
	var onRename *os.LinkError
	if (errors.As(err, &onPath) || errors.As(err, &onRename)) && (blamesDisk(err) || saysFull(err)) {
		s.reading.wanted.Store(true)
		s.writing.wanted.Store(true)
	}
}

func saysFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// explainFull takes the error of a small write. If that says the disk is full although the disk reports free bytes, it returns
// an error that blames the disk. The store's figures would otherwise go on offering room that no piece can get.
func (s *Store) explainFull(err error) error {
	if !saysFull(err) {
		return err
	}
	disk, unknown := s.fs.GetDiskUsage(s.root)
	if unknown != nil || disk.AvailBytes < nearlyFull {
		return err
	}
	return errRoomRefused
}

// blamesDisk reports whether the error of a call on a file shows a fault of the disk. It does not if the file is gone,
// the disk is full, the process is short of something, or the file system has no direct I/O.
func blamesDisk(err error) bool {
	for _, harmless := range []error{fs.ErrNotExist, syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EINVAL} {
		if errors.Is(err, harmless) {
			return false
		}
	}
	return err != nil
}

// tryReading reads the start of a piece chosen at random, and of a few more if that fails.
func (s *Store) tryReading(answered func()) error {
	buckets, failure := s.fs.List(s.root)
	tried := 0
	for _, i := range rand.Perm(len(buckets)) {
		answered()
		bucket := filepath.Join(s.root, buckets[i])
		names, _ := s.fs.List(bucket) // the leader's listings find a bucket that cannot be listed
		for _, j := range rand.Perm(len(names)) {
			if _, isPiece := parseName(names[j]); !isPiece {
				continue
			}
			answered()
			failure = s.readStart(filepath.Join(bucket, names[j]), answered)
			tried++
			if !blamesDisk(failure) || tried == piecesTried {
				return failure
			}
		}
	}
	return failure
}

func (s *Store) readStart(path string, answered func()) error {
	f, err := s.fs.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	answered()
	_, err = readFromDisk(f)
	return err
}

// tryWriting writes a block, syncs it and reads it back. The file loses its name at once, so nothing is ever left over.
func (s *Store) tryWriting(answered func()) error {
	s.mu.Lock()
	path := filepath.Join(s.tmp(s.boot), "check")
	s.mu.Unlock()
	f, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer f.Close()
	block := bytes.Repeat([]byte{byte(rand.Uint32())}, diskBlock)
	remove := func() error { return s.fs.Remove(path) }
	write := func() error { _, err := f.Write(bytes.Clone(block)); return err } // a vfs.File may change what it is given
	takeSecondInode := func() error {                                           // a piece may need one for its bucket too
		second, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		answered()
		return second.Close()
	}
	for _, step := range []func() error{remove, takeSecondInode, remove, write, f.Sync} {
		answered()
		if err := step(); err != nil {
			return err
		}
	}
	answered()
	got, err := readFromDisk(f)
	if err == nil && !bytes.Equal(got, block) {
		return errors.New("a block that was written came back changed")
	}
	return err
}

// readFromDisk reads a file's first block past the kernel's cache, which goes on answering after a disk has failed.
func readFromDisk(f vfs.File) ([]byte, error) {
	_ = linux.BypassCache(int(f.Fd()), true) // not every file system can
	block := make([]byte, diskBlock)         // the allocator aligns a block of this size as direct I/O needs
	n, err := f.ReadAt(block, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return block[:n], err
}

// diskCheck is the state of a check that is made again and again.
type diskCheck struct {
	wanted   atomic.Bool // the next try is due at once
	answered atomic.Bool // the disk has done something for this try, or some work like it, in the last second
	outcome  atomic.Pointer[error]
}

// failure says why the last try failed, or that the present one hangs.
func (c *diskCheck) failure() error {
	if err := c.outcome.Load(); err != nil && blamesDisk(*err) {
		return *err
	}
	return nil
}

// repeat calls try until ctx ends, and never twice at once. try calls answered whenever the disk has done a part of it.
func (c *diskCheck) repeat(ctx context.Context, every time.Duration, try func(answered func()) error) {
	for due := time.Now().Add(rand.N(every)); clock.Sleep(ctx, time.Second) == nil; {
		if c.wanted.Swap(false) || c.failure() != nil || time.Now().After(due) {
			c.tryOnce(ctx, try)
			due = time.Now().Add(every)
		}
	}
}

// tryOnce counts the seconds of a wait one by one, so that the disk is not blamed for a time in which the process was
// stopped. Nothing can interrupt a request to a disk, so one that hangs is left behind when ctx ends.
func (c *diskCheck) tryOnce(ctx context.Context, try func(answered func()) error) {
	done := make(chan error, 1)
	go func() { done <- try(func() { c.answered.Store(true) }) }()
	for silent := 0; ; {
		select {
		case <-ctx.Done():
			return
		case err := <-done:
			c.outcome.Store(&err)
			return
		case <-time.After(time.Second):
		}
		silent++
		if c.answered.Swap(false) {
			silent = 0
		} else if silent == hungAfter {
			c.outcome.Store(&errHung)
		}
	}
}
