package rollout

// This file decides how long `granary release --wait` waits, and whether it succeeds.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"granary/internal/format/progress"
)

const (
	// beginWithin is how long a follower has to begin. One whose gateway has frozen needs half of that to notice.
	beginWithin = 30 * time.Second
	// appearWithin is how long a tag's first follower has to report, since it may have just been started. So has one that is overdue.
	appearWithin = 5 * time.Second
)

// Quorum is how many followers are enough, as a count or in percent. The zero value asks for all.
type Quorum struct {
	count   int
	percent float64
}

// UnmarshalText takes "3" or "90%".
func (q *Quorum) UnmarshalText(text []byte) (err error) {
	if number, isShare := strings.CutSuffix(string(text), "%"); isShare {
		q.percent, err = strconv.ParseFloat(number, 64)
	} else {
		q.count, err = strconv.Atoi(number)
	}
	if err != nil || q.count < 1 && !(q.percent > 0 && q.percent <= 100) {
		return errors.New("write a count from 1, or a share of up to 100%")
	}
	return nil
}

// of returns how many of so many followers are enough.
func (q Quorum) of(followers int) int {
	const rounding = 1e-9
	return max(q.count, int(math.Ceil(q.percent*float64(followers)/100-rounding)), 1)
}

// Wait is one wait for a tag's followers to take a commit.
type Wait struct {
	Commit   string
	Prepares bool
	IsNewTag bool // the release has created the tag, so it needs no follower unless MinReady asks for some
	Timeout  time.Duration
	MinReady Quorum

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

func (w *Wait) needsFollower() bool { return !w.IsNewTag || w.MinReady != Quorum{} }

// hasQuorum reports whether MinReady is set and met, even if the followers that may be missing all lack the commit.
func (w *Wait) hasQuorum(s TagStatus, fleet Fleet) bool {
	isKnown := w.MinReady.count > 0 || w.MinReady.percent > 0 && (!s.Partial || s.Missing > 0)
	return isKnown && fleet.Finished() >= w.MinReady.of(fleet.Followers+s.Missing)
}

// IsOver takes each status in turn, with the time since the wait began, and reports whether enough followers have finished, or no more
// can be expected to.
func (w *Wait) IsOver(s TagStatus, waited time.Duration) bool {
	fleet, err := w.Fleet(s)
	// A follower that has just ended other work has not begun either, so the time to begin counts from when any was last at work.
	isBusy := fleet.States[progress.Pulling] > 0 || s.Partial
	if isBusy {
		w.lastBusy = waited
	}
	mayBegin := fleet.States[Behind] > fleet.Overdue && waited-w.lastBusy < beginWithin ||
		(fleet.Overdue > 0 || fleet.Followers == 0 && w.needsFollower()) && waited < appearWithin
	// Servers that a count still lacks may be starting, or may take the place of those that were lost.
	mayBegin = mayBegin || fleet.Finished()+fleet.States[progress.Failed] < w.MinReady.count && waited-w.lastBusy < beginWithin
	return err != nil || w.hasQuorum(s, fleet) || !isBusy && !mayBegin || waited > w.Timeout && !s.Partial || waited > w.Timeout+beginWithin
}

// Verdict returns nil only if MinReady followers have finished, or without that, if each that is not gone has and none can be missing.
func (w *Wait) Verdict(s TagStatus) error {
	fleet, err := w.Fleet(s)
	switch lacking := fleet.Followers - fleet.Finished(); {
	case err != nil || w.hasQuorum(s, fleet):
		return err
	case w.MinReady.count > fleet.Followers:
		return fmt.Errorf("only %s finished, and --min-ready asks for %d", english.Plural(fleet.Finished(), "follower", ""), w.MinReady.count)
	case lacking > 0 && w.MinReady == Quorum{} && lacking == fleet.States[Behind]+fleet.States[Silent]:
		return fmt.Errorf("%s did not finish: %s. If servers come and go, give --min-ready", english.Plural(lacking, "follower", ""), fleet.laggards())
	case lacking > 0:
		return fmt.Errorf("%s did not finish: %s", english.Plural(lacking, "follower", ""), fleet.laggards())
	case s.Partial:
		return fmt.Errorf("cannot tell how far the followers are, since %s", s.WhyPartial())
	case fleet.Followers == 0 && w.needsFollower():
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
