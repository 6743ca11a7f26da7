package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"granary/internal/clock"
)

const relockEvery = 500 * time.Millisecond

// keepDirLocked is LockDir for a node, whose folder may be moved while it runs. The lock would move with the folder, and
// keep out the node that should use the folder next. So keepDirLocked lets that lock go, and locks whatever folder is at
// the path now.
func keepDirLocked(ctx context.Context, dir string) (release func(), _ error) {
	var lock *os.File
	// Another node may be about to let the lock go.
	err := clock.Retry(ctx, 2, clock.Steady(3*relockEvery), func() (err error) { lock, err = LockDir(dir); return err })
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	released := make(chan struct{})
	go func() {
		defer close(released)
		for clock.Sleep(ctx, relockEvery) == nil {
			locked, _ := lock.Stat()
			if now, err := os.Stat(dir); err == nil && !os.SameFile(locked, now) {
				lock.Close()
				lock, _ = LockDir(dir) // if that fails lock is nil, and the next round tries again
			}
		}
		lock.Close()
	}()
	return func() { cancel(); <-released }, nil
}

// LockDir creates a folder if need be, and keeps other processes out of it until
// the result is closed. The lock is on the folder itself, so it leaves no file.
func LockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("another granary process is using %s", dir)
		}
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	return f, nil
}
