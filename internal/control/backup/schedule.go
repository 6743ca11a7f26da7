package backup

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
)

// period is the time between scheduled backups.
func (w *Writer) period() time.Duration { return min(usualPeriod, w.cfg.GCGrace/4) }

// pauseAfter is the wait after so many backups in a row have failed.
func (w *Writer) pauseAfter(failures int) time.Duration {
	return clock.Doubling(5*time.Second, min(w.period(), retryAfter))(failures)
}

// takeOnSchedule takes a backup in each period until ctx ends.
func (w *Writer) takeOnSchedule(ctx context.Context) {
	period := w.period()
	first, failures := clock.Now().Add(min(period, retryAfter)), 0
	for {
		state, err := remote.Read(ctx, w.cfg.Cluster, storage.GetBackups{})
		due := first
		if newest, ok := state.Newest(); ok {
			lastBackup.Set(float64(newest.Time.Unix()))
			due = newest.Time.Add(period)
		}
		wait := min(due.Sub(clock.Now()), period)
		if err == nil && (wait <= 0 || state.Restored || due.Sub(clock.Now()) > 2*period) { // a due time that far ahead means that the clock has gone back
			_, err = w.Take(ctx)
			wait = 0
		}
		if err != nil && ctx.Err() == nil {
			slog.Error("catalog backup failed", "err", err)
			failures++
			wait = w.pauseAfter(failures)
		} else {
			failures = 0
		}
		if clock.Sleep(ctx, wait) != nil {
			return
		}
	}
}

// renew takes a backup if a kept one has outlived the grace, so that the old one can be deleted. With a short
// grace no backups are scheduled, so nothing else would replace it.
func (w *Writer) renew(ctx context.Context, none struct{}) (struct{}, error) {
	w.taking.Lock()
	defer w.taking.Unlock()
	state, err := w.settle(ctx)
	var old bool
	if err == nil {
		err = w.read(func(v *catalog.View) error {
			old = slices.ContainsFunc(state.Kept, func(k storage.Backup) bool {
				return v.Age(k.Time, clock.Now()) >= w.cfg.GCGrace && !storage.IsUnclaimed(v, k.ID)
			})
			return nil
		})
	}
	if old {
		_, err = w.take(ctx)
	}
	return none, conflict(err)
}
