package xetupload

// This file decides when a push begins each large file.
//
// The hub has more work than the client, and can do none until a whole bundle has come. Files that begin together share the
// cores, so each fills its first bundle late. A push therefore begins with only as many as keep its cores busy, and lets in
// two more for each that has got a bundle's length in. Those serve to hide the waits for the disk and for the hub's answers.

import (
	"context"
	"runtime"
	"sync"
)

// coresPerFile is about how many cores one file can keep busy.
const coresPerFile = 4

func firstFiles() int { return (runtime.GOMAXPROCS(0) + coresPerFile - 1) / coresPerFile }

// slowStart has a token for each file that may begin.
type slowStart chan struct{}

func newSlowStart(filesAtOnce int) slowStart {
	s := make(slowStart, filesAtOnce)
	s.admit(firstFiles())
	return s
}

func (s slowStart) admit(files int) {
	for range files {
		select {
		case s <- struct{}{}:
		default:
		}
	}
}

// await returns once a file may begin, or the upload has failed. The file calls the result at least once: when it has got a
// bundle's length in, or has ended.
func (s slowStart) await(ctx context.Context) (gotGoing func()) {
	select {
	case <-s:
	case <-ctx.Done():
	}
	return sync.OnceFunc(func() { s.admit(2) })
}
