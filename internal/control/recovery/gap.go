package recovery

import (
	"crypto/rand"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/consensus"
)

// LeaveGap returns the log entries with which a leader starts after a roll call. They skip the numbers that lost
// commands may have issued: see storage.Gap. It is the control node's consensus.Config.AfterRollCall.
//
// After an accepted loss they first make everything private, as a restore does. That issues no number. The loss's gap follows, under
// the era that accepted it, so it tells every later leader that this is done.
func LeaveGap(era uint64, loss consensus.Loss, state pebble.Reader) (entries [][]byte) {
	v := catalog.NewView(state)
	var commands []any
	if loss.Era != 0 && !hasGapOf(v, loss.Era) {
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
