package recovery

import (
	"crypto/rand"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/consensus"
)

// lostCommands is more than a busy catalog runs in months, and far less than a restore skips.
const lostCommands = 1 << 32

// FloorAt is a command number that grows with the clock, faster than any catalog's does. So a catalog that goes on from there
// uses no number of one that did so earlier, although it has no trace of that one.
func FloorAt(now time.Time) uint64 {
	return CommandsBetween(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), now)
}

// CommandsBetween is more commands than a catalog can run between two times.
func CommandsBetween(from, to time.Time) uint64 { return uint64(max(to.Unix()-from.Unix(), 0)) << 20 }

// LeaveGap returns the log entries with which a leader starts after a roll call. They skip the numbers that lost
// commands may have issued: see storage.Gap. It is the control node's consensus.Config.AfterRollCall.
//
// After an accepted loss they first note it and make everything private, as a restore does. That issues no number. The loss's gap follows, under
// the era that accepted it, so it tells every later leader that this is done.
func LeaveGap(era uint64, loss consensus.Loss, state pebble.Reader) (entries [][]byte) {
	v := catalog.NewView(state)
	var commands []any
	if loss.Era != 0 && !hasGapOf(v, loss.Era) {
		if v.Has(catalog.LossesReassignNames) {
			commands = append(commands, freshness.NoteLoss{Floor: max(v.Meta().LastCommand+lostCommands, FloorAt(clock.Now()))})
		}
		if withholds(v, loss) {
			for _, step := range repos.Withholding(v) {
				commands = append(commands, step)
			}
		}
		if loss.Era != era {
			commands = append(commands, storage.LeaveGap{Era: loss.Era, Lossy: true}.Commands(v)...)
		}
	}
	for _, command := range append(commands, storage.LeaveGap{Era: era, Lossy: loss.Era != 0 && loss.Era == era}.Commands(v)...) {
		const neverStale = 1 << 62
		e := catalog.Entry{Request: catalog.NewRequest(command), After: neverStale, Time: clock.Now().UTC()}
		rand.Read(e.ID[:])
		entries = append(entries, catalog.Marshal(e))
	}
	return entries
}

func hasGapOf(v *catalog.View, era uint64) bool {
	return v.Has(catalog.GapsAreRecorded) && slices.ContainsFunc(storage.Gaps(v), func(g storage.Gap) bool { return g.Era == era })
}

// withholds reports whether a loss that has no gap is to make everything private. One that was accepted at version 1 is
// not: it was dealt with then, and its gap only lacks the era.
func withholds(v *catalog.View, loss consensus.Loss) bool {
	if !v.Has(catalog.LossesWithhold) {
		return false
	}
	earlier, noneSince := storage.LossesBeforeV5(v)
	return loss.Version >= int(catalog.GapsAreRecorded) || earlier == 0 || !noneSince
}
