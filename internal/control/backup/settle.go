package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/recovery"
)

var errUnsearched = errors.New("the hosts must first say which backups they have")

// settle brings the catalog's list of backups up to date. It adopts those that lost commands took, and closes
// one that was left unfinished. The caller has locked w.taking.
func (w *Writer) settle(ctx context.Context) (storage.Backups, error) {
	state, err := remote.Read(ctx, w.cfg.Cluster, storage.GetBackups{})
	if err == nil && state.Unsearched != 0 {
		var found []storage.Backup
		if found, err = w.search(ctx, state); err == nil {
			state, err = remote.Do(ctx, w.cfg.Cluster, storage.AdoptBackups{Gap: state.Unsearched, Found: found})
		}
	}
	if err == nil && state.Unfinished() {
		state, err = w.finishOrAbandon(ctx, state)
	}
	return state, err
}

// finishOrAbandon keeps an interrupted backup if a host has its index, since a restore would then take it. An index is written
// only once all else is on the hosts, and mending gives it to the others.
func (w *Writer) finishOrAbandon(ctx context.Context, state storage.Backups) (storage.Backups, error) {
	found, err := w.search(ctx, state)
	if err != nil {
		return state, err
	}
	defer w.prune(ctx)
	if i := slices.Index(idsOf(found), state.Latest); i >= 0 {
		return remote.Do(ctx, w.cfg.Cluster, storage.FinishBackup{Backup: found[i], KeepFor: w.cfg.GCGrace})
	}
	return remote.Do(ctx, w.cfg.Cluster, storage.AbandonBackup{ID: state.Latest})
}

// search lists the backups on the hosts. Each index went to every host that answered, so search need not hear from all.
// Half of the hosts are enough, and so are the 30 that a new backup needs.
func (w *Writer) search(ctx context.Context, state storage.Backups) ([]storage.Backup, error) {
	if err := w.cfg.Cluster.Refresh(ctx); err != nil {
		return nil, err
	}
	all, up := w.hosts()
	all = slices.DeleteFunc(all, func(n storage.Node) bool { return n.BootID == 0 })
	s := newClaims(w.store, w.cfg.Keys)
	answered := s.ask(ctx, onEach, up)
	if 2*answered < len(all) && answered < storage.Shards {
		return nil, fmt.Errorf("%w, and only %d of %d answer", errUnsearched, answered, len(all))
	}
	s.openIndexes(ctx)
	s.forgetDeleted(idsOf(state.Kept)...)
	for _, u := range s.unread {
		if !slices.Contains(idsOf(state.Kept), u.id) && !state.Condemned(u.id) && u.overlooked() {
			return nil, u.failure()
		}
	}
	return append(s.unopened(state.Kept, len(all)-answered), s.backups()...), ctx.Err()
}

// unopened returns the kept backups whose indexes were not opened, and that may exist all the same. The catalog forgets the rest, which
// are then pruned. So a backup counts if a host lists its index, or if enough hosts are silent to rebuild it.
func (s *claims) unopened(kept []storage.Backup, silent int) []storage.Backup {
	return slices.DeleteFunc(slices.Clone(kept), func(k storage.Backup) bool {
		_, opened := s.indexes[k.ID]
		return opened || len(s.pieces[indexName(k.ID)]) == 0 && silent < storage.ShardsNeeded
	})
}

// adoptLate has the catalog keep the backups of lost commands that the search after the gap missed.
func (w *Writer) adoptLate(ctx context.Context, s *claims) error {
	var late []storage.Backup
	err := w.read(func(v *catalog.View) error {
		late = recovery.LateBackups(v, s.backups())
		return nil
	})
	if err == nil && len(late) > 0 {
		_, err = remote.Do(ctx, w.cfg.Cluster, storage.AdoptLateBackups{Found: late})
	}
	return err
}
