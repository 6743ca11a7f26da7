package keeper

// This file lets keepers take turns, although they know nothing of each other but one file.
//
// The keeper that has the turn locks one byte of it. The next locks another byte while it waits, which the first can see. Such
// locks belong to the process and go with it, so nothing is left to clear up after a crash, and no process id is ever trusted.

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/clock"
)

const (
	heldByte, awaitedByte = 0, 1
	lookEvery             = 100 * time.Millisecond
)

// turn is the file's descriptor.
type turn uintptr

// take waits for the turn, and is false if ctx ends first.
func (t turn) take(ctx context.Context) bool {
	defer t.set(awaitedByte, unix.F_UNLCK)
	for !t.set(awaitedByte, unix.F_WRLCK) || !t.set(heldByte, unix.F_WRLCK) {
		if clock.Sleep(ctx, lookEvery) != nil {
			return false
		}
	}
	return true
}

// set is false if another process has locked the byte. A file that cannot be locked at all keeps nobody waiting.
func (t turn) set(at int64, kind int16) bool {
	err := unix.FcntlFlock(uintptr(t), unix.F_SETLK, &unix.Flock_t{Type: kind, Start: at, Len: 1})
	return !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EACCES)
}

// awaitNext returns true once another keeper waits for the turn or ctx ends, and false if done is closed first.
func (t turn) awaitNext(ctx context.Context, done <-chan struct{}) bool {
	for {
		select {
		case <-done:
			return false
		case <-ctx.Done():
			return true
		case <-time.After(lookEvery):
		}
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: awaitedByte, Len: 1}
		if unix.FcntlFlock(uintptr(t), unix.F_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK {
			return true
		}
	}
}
