package clock

import (
	"testing"
	"time"
)

const day = 24 * time.Hour

func ahead(d time.Duration) Reading { return Read(time.Now().Add(d), time.Now()) }

func expectAhead(t *testing.T, want time.Duration) {
	t.Helper()
	if got := time.Until(Now()); (got - want).Abs() > Tolerance {
		t.Errorf("the time is %v ahead, want %v", got, want)
	}
}

func TestNowFollowsReadingsAndIgnoresTheMachinesClock(t *testing.T) {
	t.Cleanup(func() { Shift(0); origin.Store(nil) })
	Shift(day)
	expectAhead(t, day) // there is nothing better yet
	Follow(ahead(0))
	Shift(-9 * day)
	expectAhead(t, 0)

	// An answer that was delayed for an hour shows an old time, and proves nothing wrong.
	delayed := Read(time.Now().Add(-time.Hour), time.Now().Add(-time.Hour-time.Second))
	Follow(delayed)
	expectAhead(t, 0)
	Follow(ahead(-day))
	expectAhead(t, -day)
}

func TestTwoWrongClocksOfFiveDoNotMoveTheMedian(t *testing.T) {
	for _, wrong := range [][2]time.Duration{{day, day}, {-day, -day}, {day, -day}, {-50 * 365 * day, 200 * 365 * day}} {
		median, agreeing := Median([]Reading{ahead(wrong[0]), ahead(wrong[1]), ahead(0), ahead(time.Second), ahead(-time.Second)})
		if median.Offset().Abs() > Tolerance || agreeing != 3 {
			t.Errorf("with %v the median is %v off, and %d agree", wrong, median.Offset(), agreeing)
		}
	}
}
