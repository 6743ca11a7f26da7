package catalog

import (
	"time"

	"granary/internal/clock"
)

// Timeline is what the catalog knows about the times that its entries carried. The cluster's time is wrong only
// while most control nodes' clocks are, but the timestamps that were stored meanwhile stay wrong afterwards.
// With a Timeline, Age can allow for that without rewriting any of them.
type Timeline struct {
	Latest  time.Time // the latest time that any entry has carried since SetBack
	SetBack time.Time // when the time last went back, or else when this record began
	// Guessed says that the last entry's time was a guess. Confirmed is when the last run of guesses ended.
	Guessed   bool      `cbor:",omitzero"`
	Confirmed time.Time `cbor:",omitzero"`
}

func (t *Timeline) note(e Entry) {
	switch {
	case t.Latest.IsZero() || t.Latest.Sub(e.Time) > clock.Tolerance:
		t.Latest, t.SetBack = e.Time, e.Time
	case e.Time.After(t.Latest):
		t.Latest = e.Time
	}
	if t.Guessed && !e.TimeGuessed {
		t.Confirmed = e.Time
	}
	t.Guessed = e.TimeGuessed
}

// Age returns a lower bound on the age of a timestamp that is stored in the catalog.
// Use it wherever something expires or is deleted by age, so that a wrong clock does not end it early.
func (v *View) Age(stamp, now time.Time) time.Duration {
	t, age := v.Meta().Timeline, now.Sub(stamp)
	switch {
	case t.Latest.IsZero(): // see TimesAreTracked
		return age
	case t.Guessed:
		return 0
	case -age > clock.Tolerance && stamp.Sub(t.Latest) > clock.Tolerance: // it lies in the future, so it dates from before the time went back
		age = now.Sub(t.SetBack)
	}
	return max(min(age, now.Sub(t.Confirmed)), 0) // a timestamp from a time of guessing may be too early by any amount
}
