package node

import (
	"context"
	"os"
	"time"

	"granary/internal/clock"
)

const relockEvery = 500 * time.Millisecond

// holdDir is LockDir for a node, whose folder may be moved while it runs. A lock moves
// with its folder, where it would keep that folder's owner from starting. So the node
// lets it go, and locks whatever folder is at its path now.
func holdDir(ctx context.Context, dir string) (release func(), _ error) {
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
