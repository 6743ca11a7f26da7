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
	SetBack time.Time // when the time last went back, or else the time of the first entry that was noted
	// Guessed says that the last entry's time was a guess (see Entry.TimeGuessed). Confirmed is when the
	// last run of guesses ended.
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
	case t.Latest.IsZero(): // no timeline is kept before TimesAreTracked
		return age
	case t.Guessed:
		return 0
	// A stamp that lies in the future was made before the time went back, so it is at least as old as that.
	case -age > clock.Tolerance && stamp.Sub(t.Latest) > clock.Tolerance:
		age = now.Sub(t.SetBack)
	}
	return max(min(age, now.Sub(t.Confirmed)), 0) // a timestamp from a time of guessing may be too early by any amount
}
