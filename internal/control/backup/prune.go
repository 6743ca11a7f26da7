package backup

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
)

// prune deletes condemned backups and expired notes from the hosts. A host that misses this is pruned after the next backup.
func (w *Writer) prune(ctx context.Context) {
	_, up := w.hosts()
	onEach(ctx, up, func(ctx context.Context, host storage.Node) error {
		pieces, _ := list(ctx, w.store, host, allBackups)
		notes, _ := list(ctx, w.store, host, notesFrom(host.Unexplained))
		var names []piece.Name
		if err := w.read(func(v *catalog.View) error {
			mayPrune := prunable(v)
			for _, p := range pieces {
				if p.Name.Gen&^Reserved > host.Unexplained && mayPrune(p.Name) {
					names = append(names, p.Name)
				}
			}
			for _, p := range notes {
				if w.mayPruneNote(v, host, p.Name) {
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
