package clock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Tolerance is how far a clock may be off before it counts as wrong.
const Tolerance = time.Minute

// Each clock is represented by its origin, which is what it would have shown when this process started. Its time
// now is its origin plus the monotonic time since then. Two clocks can thus be compared without reading the time,
// so a stall of this process cannot make them seem to differ.
var (
	started   = time.Now()
	origin    atomic.Pointer[time.Time] // the origin of the cluster's time, or nil before the first Follow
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

// Reading is what another clock showed at some unknown moment during a call.
type Reading struct {
	earliest time.Time // the clock's origin lies between earliest and earliest plus took
	took     time.Duration
	received time.Time
}

// Read returns the Reading from a call that has just been answered. shown is the time in the answer, and asked is
// what time.Now gave when the call began.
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

// Offset returns how far the clock is ahead of Now, or behind it if negative. Of all the offsets that the reading
// allows it takes the one nearest to zero, so a slow answer never makes a clock look wrong.
func (r Reading) Offset() time.Duration {
	ours := currentOrigin()
	return r.nearest(ours).Sub(ours)
}

// Follow moves the cluster's time by the least amount that makes it agree with the reading.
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

// Median sorts the readings, and returns the middle one and how many are within twice the Tolerance of it.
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
