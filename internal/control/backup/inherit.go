package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
)

// inheritBatch is how many generations go into one command.
const inheritBatch = 256

var errEnough = errors.New("the rest of the backup is not needed")

// inherit brings into the catalog the generations that only adopted backups know, until ctx ends.
func (w *Writer) inherit(ctx context.Context) {
	pause := tendEvery
	for clock.Sleep(ctx, pause) == nil {
		var state storage.Backups
		failure := w.read(func(v *catalog.View) error { state = storage.ReadBackups(v); return nil })
		for _, b := range state.Kept {
			if b.OwesGenerations() {
				failure = errors.Join(failure, w.inheritFrom(ctx, b.ID))
			}
		}
		if failure == nil {
			pause = tendEvery
		} else if ctx.Err() == nil {
			slog.Warn("reading a backup that lost commands took failed", "err", failure)
			pause = min(2*pause, time.Minute)
		}
	}
}

func (w *Writer) inheritFrom(ctx context.Context, id uint64) error {
	if err := w.cfg.Cluster.Refresh(ctx); err != nil {
		return err
	}
	_, up := w.hosts()
	s := newSurvey(w.store, w.cfg.Keys)
	s.ask(ctx, onMost, up)
	s.openIndexes(ctx)
	x, ok := s.indexes[id]
	if !ok {
		return fmt.Errorf("no host gives the index of backup %d", id)
	}
	var batch []storage.Generation
	flush := func(last bool) error {
		err := w.read(func(v *catalog.View) error {
			batch = slices.DeleteFunc(batch, func(g storage.Generation) bool { return !storage.MayInherit(v, g.Ref.Gen) })
			return nil
		})
		if err == nil && (len(batch) > 0 || last) {
			_, err = remote.Do(ctx, w.cfg.Cluster, storage.InheritGenerations{Backup: id, Generations: batch, Last: last})
		}
		batch = nil
		return err
	}
	rows, stop := s.rows(ctx, w.fleet, x, func(int) {})
	defer stop()
	err := rows(func(key, value []byte) error {
		g, past, err := storage.GenerationInRow(key, value)
		if past {
			return errEnough
		}
		if g.Ref.Gen != 0 {
			if batch = append(batch, g); len(batch) == inheritBatch {
				return flush(false)
			}
		}
		return err
	})
	if err != nil && !errors.Is(err, errEnough) {
		return fmt.Errorf("backup %d: %w", id, err)
	}
	return flush(true)
}
