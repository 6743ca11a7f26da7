package rollout

// This file decides how long `granary release --wait` waits, and whether it succeeds.

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"granary/internal/format/progress"
)

const (
	// beginWithin is how long a follower has to begin. One whose gateway has frozen needs half of that to notice.
	beginWithin = 30 * time.Second
	// appearWithin is how long a tag's first follower has to report, since it may have just been started.
	appearWithin = 5 * time.Second
)

// Wait is one wait for a tag's followers to take a commit.
type Wait struct {
	Commit   string
	Prepares bool
	IsNewTag bool // the release has created the tag, so it needs no follower
	Timeout  time.Duration

	lastBusy time.Duration
}

// Fleet returns the progress with the commit. It fails if the followers are no longer asked for it.
func (w *Wait) Fleet(s TagStatus) (Fleet, error) {
	if w.Prepares && s.Prepared.Commit == w.Commit {
		return s.Prepared, nil
	} else if s.Live.Commit != w.Commit {
		return Fleet{}, fmt.Errorf("somebody else has changed %s meanwhile, so its followers no longer take %.12s", s.Tag, w.Commit)
	}
	return s.Live, nil
}

// IsOver takes each status in turn, with the time since the wait began, and reports whether no more followers can be expected to finish.
func (w *Wait) IsOver(s TagStatus, waited time.Duration) bool {
	fleet, err := w.Fleet(s)
	// A follower that has just ended other work has not begun either, so the time to begin counts from when any was last at work.
	isBusy := fleet.States[progress.Pulling] > 0 || s.Partial
	if isBusy {
		w.lastBusy = waited
	}
	mayBegin := fleet.States[Behind] > 0 && waited-w.lastBusy < beginWithin || fleet.Followers == 0 && !w.IsNewTag && waited < appearWithin
	return err != nil || !isBusy && !mayBegin || waited > w.Timeout && !s.Partial || waited > w.Timeout+beginWithin
}

// Verdict returns nil only if no follower can be missing from the status, and each that is not gone has finished.
func (w *Wait) Verdict(s TagStatus) error {
	fleet, err := w.Fleet(s)
	switch lacking := fleet.Followers - fleet.Finished(); {
	case err != nil:
		return err
	case lacking > 0:
		return fmt.Errorf("%s did not finish: %s", english.Plural(lacking, "follower", ""), fleet.laggards())
	case s.Partial:
		return fmt.Errorf("cannot tell how far the followers are, since %s", s.WhyPartial())
	case fleet.Followers == 0 && !w.IsNewTag:
		return fmt.Errorf("no server follows %s, so none has taken %.12s: start `granary pull %s --revision %[1]s --follow`, or leave out --wait",
			s.Tag, w.Commit, s.Repo)
	}
	return nil
}

// WhyPartial says why followers may be missing from a partial status. A gateway of an earlier release gives no reason.
func (s TagStatus) WhyPartial() string { return cmp.Or(s.Doubt, "too few gateways answer") }

func (f Fleet) laggards() string {
	var names []string
	for _, s := range f.Stragglers {
		if s.State != Gone {
			names = append(names, s.Name)
		}
	}
	if len(f.Stragglers) == MostNamed {
		names = append(names, "...")
	}
	return strings.Join(names, ", ")
}
