package backup

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/clock"
)

const (
	tendEvery = 200 * time.Millisecond
	// patientAfter is how many mendings must fail before one waits for the slowest hosts, in case it needs them.
	patientAfter = 5
)

// tend looks after the backups that exist, until ctx ends. It mends them as soon as a backup is added or dropped, or
// a host has been lost, restarted, added or set to drain. It also does so every hour, and sooner after a failure.
func (w *Writer) tend(ctx context.Context) {
	var seenHosts []storage.Node
	var seenState storage.Backups
	var wasWriting, failed bool
	var due time.Time
	for failures := 0; clock.Sleep(ctx, tendEvery) == nil; {
		writing := w.writing.Load()
		state, hosts, err := w.local()
		unchanged := slices.Equal(hosts, seenHosts) && reflect.DeepEqual(state, seenState) && writing == wasWriting
		if unchanged && time.Now().Before(due) {
			continue
		}
		seenHosts, seenState, wasWriting = hosts, state, writing
		if !writing && (state.Unsearched != 0 || state.Unfinished()) {
			w.taking.Lock()
			_, err = w.settle(ctx)
			w.taking.Unlock()
		}
		on := fanOut(onMost)
		if unchanged && failed && failures >= patientAfter {
			on = onEach
		}
		unanswered, failure := w.mend(ctx, on, false)
		err = errors.Join(err, failure)
		failed = err != nil
		if !failed && unanswered == nil {
			failures, due = 0, time.Now().Add(usualPeriod)
			// Mend goes by the roster, which trails the catalog. A change that it has not seen needs another turn.
			if report := w.Report(); report != nil && len(state.Kept) > 0 {
				seenHosts = report.hosts
			}
		} else if ctx.Err() == nil {
			if failed { // some hosts of a large fleet are always slow, which is worth another try but no warning
				slog.Warn("looking after the catalog's backups failed", "err", errors.Join(unanswered, err))
			}
			failures++
			due = time.Now().Add(clock.Doubling(time.Second, time.Minute)(failures))
		}
	}
}
