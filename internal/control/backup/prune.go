package backup

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
)

// prune deletes condemned backups from the hosts. A host that misses this is pruned after the next backup.
func (w *Writer) prune(ctx context.Context) { w.pruneOn(ctx, onEach, allBackups, prunable) }

// pruneOn deletes the pieces in a range that pass a test, except those that may be another catalog's.
func (w *Writer) pruneOn(ctx context.Context, on fanOut, among piece.Range, test func(*catalog.View) func(piece.Name) bool) {
	_, up := w.hosts()
	on(ctx, up, func(ctx context.Context, host storage.Node) error {
		pieces, _ := list(ctx, w.store, host, among)
		var names []piece.Name
		if err := w.read(func(v *catalog.View) error {
			mayPrune := test(v)
			for _, p := range pieces {
				if p.Name.Gen&^noteBits > host.Unexplained && mayPrune(p.Name) {
					names = append(names, p.Name)
				}
			}
			return nil
		}); err != nil {
			return err
		}
		for some := range slices.Chunk(names, piece.MaxBatch) {
			if err := w.store.Delete(ctx, host.Peer(), some); err != nil {
				return err
			}
		}
		return nil
	})
}

// prunable returns a test for pieces that may be deleted. It asks the catalog once for each backup.
func prunable(v *catalog.View) func(piece.Name) bool {
	answers := map[uint64]bool{}
	return func(name piece.Name) bool {
		answer, known := answers[name.Gen]
		if !known {
			answer = storage.MayPruneBackup(v, name.Gen&^Reserved)
			answers[name.Gen] = answer
		}
		return answer
	}
}
