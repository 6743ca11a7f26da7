package clock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Tolerance is how far a clock may be off before it counts as wrong.
const Tolerance = time.Minute

// Every clock is kept as its origin: what it would have shown when this process started, going by the monotonic
// clock since. So comparing two takes no reading of the time, which a stall could spoil.
var (
	started   = time.Now()
	origin    atomic.Pointer[time.Time] // of the cluster's time, once it has been set
	following sync.Mutex
	shift     atomic.Int64
)

// Now is the cluster's time. Use it for whatever is stored, signed, or compared with another node's time, and
// time.Now only for intervals within this process.
//
// It runs on the monotonic clock, so a jump of this machine's clock does not move it. Until the first Follow it is
// Wall.
func Now() time.Time {
	if at := origin.Load(); at != nil {
		return at.Add(time.Since(started))
	}
	return Wall()
}

// Wall is this machine's own clock, which may be wrong.
func Wall() time.Time { return time.Now().Round(0).Add(time.Duration(shift.Load())) }

// Shift simulates a machine whose clock is ahead by d. Only package sim and tests call it.
func Shift(d time.Duration) { shift.Store(int64(d)) }

// Reading is what a clock showed at some moment during a call.
type Reading struct {
	earliest time.Time // its origin is from this to took later
	took     time.Duration
	received time.Time
}

// Read returns the Reading from a call that began at asked, by time.Now, and has just been answered.
func Read(shown, asked time.Time) Reading {
	now := time.Now()
	return Reading{shown.Round(0).Add(started.Sub(now)), now.Sub(asked), now}
}

// ReadWall reads this machine's own clock.
func ReadWall() Reading {
	asked := time.Now()
	return Read(Wall(), asked)
}

// Age is the time since the answer came.
func (r Reading) Age() time.Duration { return time.Since(r.received) }

// Offset is how far the clock is ahead of Now at least, or behind it if negative. So a slow answer makes no clock
// look wrong.
func (r Reading) Offset() time.Duration {
	ours := currentOrigin()
	return r.nearest(ours).Sub(ours)
}

// Follow moves Now as little as makes it agree with the reading.
func Follow(r Reading) {
	following.Lock()
	defer following.Unlock()
	origin.Store(new(r.nearest(currentOrigin())))
}

func (r Reading) nearest(to time.Time) time.Time {
	return r.earliest.Add(min(max(to.Sub(r.earliest), 0), r.took))
}

func currentOrigin() time.Time {
	if at := origin.Load(); at != nil {
		return *at
	}
	return ReadWall().earliest
}

// Median returns the middle one of some readings, and how many are close to it.
func Median(readings []Reading) (median Reading, agreeing int) {
	ours := currentOrigin()
	slices.SortFunc(readings, func(a, b Reading) int { return a.nearest(ours).Compare(b.nearest(ours)) })
	median = readings[len(readings)/2]
	for _, r := range readings {
		if r.nearest(ours).Sub(median.nearest(ours)).Abs() <= 2*Tolerance {
			agreeing++
		}
	}
	return median, agreeing
}
