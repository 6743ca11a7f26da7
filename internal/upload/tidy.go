package upload

import (
	"context"
	"slices"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/piece"
)

// tidyFor bounds the time spent on deleting the copies of a failed attempt. The leader's inventories find any that
// are left.
const tidyFor = 30 * time.Second

// abandon closes an attempt and deletes its copies, except any that the catalog has recorded.
func (w *Writer) abandon(o storage.Outcome) {
	ctx, cancel := context.WithTimeout(context.Background(), tidyFor)
	defer cancel()
	if _, err := remote.Do(ctx, w.cluster, storage.CloseAttempts{IDs: []uint64{o.Attempt}}); err != nil {
		return
	}
	var copies []storage.Location
	for _, m := range w.cluster.Roster().WithRole(storage.Stager) {
		copies = append(copies, piece.CopyName(o.Gen, o.Attempt).On(m.ID))
	}
	if condemned, err := remote.Read(ctx, w.cluster, storage.FilterCondemned{Pieces: copies}); err == nil {
		w.delete(condemned)
	}
}

// delete has the condemned copies deleted, so that their room in staging is free at once. It leaves shards to the
// leader, which knows whether a backup may still name them.
func (w *Writer) delete(condemned []storage.Location) {
	shard := func(at storage.Location) bool { return at.Index != storage.CopyIndex }
	leaderapi.Discard(context.Background(), w.cluster, slices.DeleteFunc(condemned, shard))
}
