package backup

import (
	"context"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
)

// prune deletes condemned backups from the hosts. A host that misses this is pruned after the next backup.
func (w *Writer) prune(ctx context.Context) {
	_, up := w.hosts()
	onEach(ctx, up, func(ctx context.Context, host storage.Node) error {
		pieces, _ := list(ctx, w.store, host)
		var names []piece.Name
		if err := w.read(func(v *catalog.View) error {
			mayPrune := prunable(v)
			for _, p := range pieces {
				if p.Name.Gen&^Reserved > host.Unexplained && mayPrune(p.Name) {
					names = append(names, p.Name)
				}
			}
			return nil
		}); err != nil {
			return err
		}
		return w.store.Delete(ctx, host.Peer(), names)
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
