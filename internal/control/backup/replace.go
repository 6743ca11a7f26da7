package backup

import (
	"context"
	"log/slog"
	"slices"

	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/shardio"
)

// replaceLost takes a backup whenever a mending has found the newest beyond repair, until ctx ends. It pauses after each, so that
// hosts which spoil every backup do not cause a stream of them.
func (w *Writer) replaceLost(ctx context.Context) {
	for failures, wait := 0, tendEvery; clock.Sleep(ctx, wait) == nil; {
		wait = tendEvery
		if !w.mustReplaceNewest() {
			continue
		}
		slog.Warn("the newest catalog backup cannot be restored, so another is taken")
		if _, err := w.Take(ctx); err == nil {
			failures, wait = 0, min(w.period(), retryAfter)
		} else if ctx.Err() == nil {
			slog.Error("catalog backup failed", "err", err)
			failures++
			wait = w.pauseAfter(failures)
		}
	}
}

// mustReplaceNewest reports whether the newest backup is beyond repair, and enough hosts are up to take another.
func (w *Writer) mustReplaceNewest() bool {
	report := w.Report()
	if report == nil || !slices.ContainsFunc(report.layouts, layout.isBeyondRepair) || w.writing.Load() {
		return false
	}
	state, _, err := w.local()
	newest, _ := state.Newest()
	l, _ := report.find(newest.ID)
	_, up := w.hosts()
	return err == nil && l.isBeyondRepair() && len(up) >= storage.Shards
}

// isBeyondRepair reports whether some segment has too few shards, even with those of the hosts that are only away.
func (l layout) isBeyondRepair() bool {
	return slices.ContainsFunc(l.segments, func(shards storage.Pieces) bool {
		return len(shardio.Locations(storage.Generation{Shards: shards})) < storage.ShardsNeeded
	})
}
