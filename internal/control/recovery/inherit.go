package recovery

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/upkeep/tenure"
)

const (
	inheritBatch = 256                    // how many generations go into one command
	inheritEvery = 200 * time.Millisecond // how often to look for a backup whose generations have yet to be inherited
)

// BackupReader reads backups from the hosts. It is implemented by backup.Writer.
type BackupReader interface {
	// ReadGenerations calls visit for each generation in a backup, and stops at the first error.
	ReadGenerations(ctx context.Context, id uint64, visit func(storage.Generation) error) error
}

// Inherit brings into the catalog the generations that only the backups of lost commands know, until the tenure ends.
// Their shards are then repaired like any others, so that those backups can still be restored.
func Inherit(t *tenure.Tenure, backups BackupReader) {
	ctx, pause := t.Context(), inheritEvery
	for clock.Sleep(ctx, pause) == nil {
		var state storage.Backups
		failure := t.Read(func(v *catalog.View) { state = storage.ReadBackups(v) })
		for _, b := range state.Kept {
			if b.OwesGenerations() {
				failure = errors.Join(failure, inheritFrom(t, backups, b.ID))
			}
		}
		if failure == nil {
			pause = inheritEvery
		} else if ctx.Err() == nil {
			slog.Warn("reading a backup that lost commands took failed", "err", failure)
			pause = min(2*pause, time.Minute)
		}
	}
}

// inheritFrom reads one backup, and gives the catalog the generations that it may inherit, in batches.
func inheritFrom(t *tenure.Tenure, backups BackupReader, id uint64) error {
	var batch []storage.Generation
	flush := func(last bool) error {
		err := t.Read(func(v *catalog.View) {
			batch = slices.DeleteFunc(batch, func(g storage.Generation) bool { return !storage.MayInheritListed(v, g) })
		})
		if err == nil && (len(batch) > 0 || last) {
			_, err = remote.Do(t.Context(), t.Cluster, storage.InheritGenerations{Backup: id, Generations: batch, Last: last})
		}
		batch = nil
		return err
	}
	if err := backups.ReadGenerations(t.Context(), id, func(g storage.Generation) error {
		batch = append(batch, g)
		if len(batch) == inheritBatch {
			return flush(false)
		}
		return nil
	}); err != nil {
		return err
	}
	return flush(true)
}

// Inheriting reports whether some generations are yet to be inherited, so that nobody can tell yet which pieces a
// draining node must keep. A backup with too few shards left will give none. shardsLeft says how many it has, if that
// is known.
func Inheriting(state storage.Backups, shardsLeft func(id uint64) (shards int, known bool)) bool {
	return slices.ContainsFunc(state.Kept, func(b storage.Backup) bool {
		if !b.OwesGenerations() {
			return false
		}
		shards, known := shardsLeft(b.ID)
		return !known || shards >= storage.ShardsNeeded
	})
}
