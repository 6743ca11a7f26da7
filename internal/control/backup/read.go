package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
)

// This file lets package recovery read backups that are not this catalog's own.

// OthersOn returns the newest backup that a host has of each catalog other than the one that meta describes.
func (w *Writer) OthersOn(ctx context.Context, host storage.Node, meta catalog.Meta) (others []storage.Backup, _ error) {
	s := newClaims(w.store, w.cfg.Keys)
	if s.ask(ctx, onEach, []storage.Node{host}) == 0 {
		return nil, s.lastErr
	}
	maps.DeleteFunc(s.pieces, func(name piece.Name, _ []claim) bool { // to save reading the catalog's own indexes
		return meta.EarlierIDs < name.Gen&^Reserved && name.Gen&^Reserved <= meta.LastID
	})
	s.openIndexes(ctx)
	for _, x := range s.newest() {
		if x.EarlierIDs != meta.EarlierIDs {
			others = append(others, x.Backup)
		}
	}
	return others, nil
}

var errEnough = errors.New("the rest of the backup is not needed")

// ReadGenerations calls visit for each generation in a backup, and stops at the first error.
func (w *Writer) ReadGenerations(ctx context.Context, id uint64, visit func(storage.Generation) error) error {
	if err := w.cfg.Cluster.Refresh(ctx); err != nil {
		return err
	}
	_, up := w.hosts()
	s := newClaims(w.store, w.cfg.Keys)
	s.ask(ctx, onMost, up)
	s.openIndexes(ctx)
	x, ok := s.indexes[id]
	if !ok {
		return fmt.Errorf("no host gives the index of backup %d", id)
	}
	rows, stop := s.rows(ctx, w.fleet, x, func(int) {})
	defer stop()
	err := rows(func(key, value []byte) error {
		g, past, err := storage.GenerationInRow(key, value)
		switch {
		case past:
			return errEnough
		case err != nil || g.Ref.Gen == 0:
			return err
		}
		return visit(g)
	})
	if err != nil && !errors.Is(err, errEnough) {
		return fmt.Errorf("backup %d: %w", id, err)
	}
	return nil
}
