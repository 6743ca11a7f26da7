// Package disk simulates a disk that reads at a limited rate. It does nothing until package sim sets a bandwidth,
// which only a node run with --sim allows.
package disk

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"granary/internal/clock"
)

var limiter atomic.Pointer[rate.Limiter] // nil while there is no cap

// SetBandwidth sets the bytes a second that all of this process's reads share. 0 is no cap.
func SetBandwidth(bytesPerSecond int64) {
	if bytesPerSecond == 0 {
		limiter.Store(nil)
		return
	}
	// The burst is 20 ms of reading, which makes up for timers that fire late.
	limiter.Store(rate.NewLimiter(rate.Limit(bytesPerSecond), int(max(bytesPerSecond/50, 1))))
}

// Read is called with the number of bytes that were just read from the disk. It returns once the simulated disk would
// have delivered them, or when ctx ends.
func Read(ctx context.Context, bytes int) {
	for l := limiter.Load(); l != nil && bytes > 0 && ctx.Err() == nil; l = limiter.Load() {
		step := min(bytes, l.Burst())
		clock.Sleep(ctx, l.ReserveN(time.Now(), step).Delay())
		bytes -= step
	}
}
