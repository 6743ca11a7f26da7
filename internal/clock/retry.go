package clock

import (
	"context"
	"iter"
	"math"
	"time"
)

// Forever is a number of tries that never runs out.
const Forever = math.MaxInt

// Pause gives the time to wait after a number of failed tries. That number is at least 1.
type Pause func(failures int) time.Duration

// Steady pauses for d every time.
func Steady(d time.Duration) Pause { return func(int) time.Duration { return d } }

// Rising pauses for one step longer after each failure.
func Rising(step time.Duration) Pause {
	return func(failures int) time.Duration { return time.Duration(failures) * step }
}

// Doubling pauses twice as long after each failure, from first up to longest.
func Doubling(first, longest time.Duration) Pause {
	return func(failures int) time.Duration { return min(first<<min(failures-1, 20), longest) }
}

// Tries yields 0, 1, 2 and so on, once for each of up to most tries, and pauses between them. The first try is always
// made, but no other once ctx has ended.
func Tries(ctx context.Context, most int, pause Pause) iter.Seq[int] {
	return func(yield func(int) bool) {
		for made := 1; yield(made-1) && made < most && Sleep(ctx, pause(made)) == nil; {
			made++
		}
	}
}

// Retry calls try until it succeeds, up to most times and with a pause between. It returns the last error.
func Retry(ctx context.Context, most int, pause Pause, try func() error) (err error) {
	for range Tries(ctx, most, pause) {
		if err = try(); err == nil {
			break
		}
	}
	return err
}
