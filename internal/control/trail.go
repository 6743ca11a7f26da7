package control

import (
	"context"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
)

// noteControls puts changes to the set of control nodes in the audit trail. Raft makes
// them without the catalog, so the entry follows a moment later, from whoever leads then.
func (n *Node) noteControls(ctx context.Context) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, time.Second) {
		var names []string
		for _, m := range n.Raft.Status().Members {
			names = append(names, m.Name)
		}
		slices.Sort(names)
		note, due := storage.NoteControls{Names: strings.Join(names, ", ")}, false
		if n.view(func(v *catalog.View) error { due = note.IsNews(v); return nil }) == nil && due && len(names) > 0 {
			_, _ = remote.Do(ctx, n.client, note) // the next round tries again
		}
	}
}
