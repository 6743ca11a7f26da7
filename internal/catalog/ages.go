package catalog

import (
	"time"

	"granary/internal/clock"
)

// Timeline is what the catalog knows of the times that its entries carried. The cluster's time goes wrong only if
// most control nodes' clocks do, but the stamps from then stay. This lets Age judge them without rewriting any.
type Timeline struct {
	Latest  time.Time // the highest time since SetBack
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

// Age is how old a stamp in the catalog is at least. Use it wherever age ends something.
func (v *View) Age(stamp, now time.Time) time.Duration {
	t, age := v.Meta().Timeline, now.Sub(stamp)
	switch {
	case t.Latest.IsZero(): // see TimesAreTracked
		return age
	case t.Guessed:
		return 0
	case -age > clock.Tolerance && stamp.Sub(t.Latest) > clock.Tolerance: // so it was made before the time went back
		age = now.Sub(t.SetBack)
	}
	return max(min(age, now.Sub(t.Confirmed)), 0) // a guessed stamp may be too early by any amount
}
