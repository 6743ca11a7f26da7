package recovery

import (
	"crypto/rand"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
)

// LeaveGap returns the log entries with which a leader starts after a roll call. They skip the numbers that lost
// commands may have issued: see storage.Gap. It is the control node's consensus.Config.AfterRollCall.
//
// After an accepted loss they first make everything private, as a restore does. That issues no number. The gap comes last, so it
// tells the next leader whether this one has finished.
func LeaveGap(era uint64, lossy bool, state pebble.Reader) (entries [][]byte) {
	v := catalog.NewView(state)
	var commands []any
	if lossy && v.Has(catalog.LossesWithhold) && storage.LastGap(v).Era != era {
		for _, step := range repos.Withholding(v) {
			commands = append(commands, step)
		}
	}
	for _, command := range append(commands, storage.LeaveGap{Era: era, Lossy: lossy}.Commands(v)...) {
		const neverStale = 1 << 62
		e := catalog.Entry{Request: catalog.NewRequest(command), After: neverStale, Time: clock.Now().UTC()}
		rand.Read(e.ID[:])
		entries = append(entries, catalog.Marshal(e))
	}
	return entries
}
