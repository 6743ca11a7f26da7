package keeper

// This file lets keepers take turns, although they know nothing of each other but one file.
//
// The keeper that has the turn locks the file. Such a lock belongs to the process and goes with it, so nothing is left to clear up
// after a crash, and no process id is ever trusted.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/clock"
)

const lookEvery = 100 * time.Millisecond

// takeTurn waits for the turn, and is false if ctx ends first.
func takeTurn(ctx context.Context, turns *os.File) bool {
	defer time.AfterFunc(stopPatience, func() {
		fmt.Fprintln(os.Stderr, "The command of --exec waits for a process that an earlier one started, and that cannot be stopped. It may be another user's.")
	}).Stop()
	for !tryLock(turns) {
		if clock.Sleep(ctx, lookEvery) != nil {
			return false
		}
	}
	return true
}

// tryLock is false if another process has locked the file. One that cannot be locked at all keeps nobody waiting.
func tryLock(f *os.File) bool {
	err := unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	return !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EACCES)
}
