package recovery

import (
	"crypto/rand"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
)

// LeaveGap returns the log entries with which a leader starts after a roll call. They skip the numbers that lost
// commands may have issued: see storage.Gap. It is the control node's consensus.Config.AfterRollCall.
func LeaveGap(era uint64, lossy bool, state pebble.Reader) (entries [][]byte) {
	gap := storage.LeaveGap{Era: era, Lossy: lossy}
	for _, command := range gap.Commands(catalog.NewView(state)) {
		const neverStale = 1 << 62
		e := catalog.Entry{Request: catalog.NewRequest(command), After: neverStale, Time: clock.Now().UTC()}
		rand.Read(e.ID[:])
		entries = append(entries, catalog.Marshal(e))
	}
	return entries
}
