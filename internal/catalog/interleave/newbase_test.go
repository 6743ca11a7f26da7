package interleave

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/storage"
)

// staged gives a compaction copies on stagers in place of shards.
func (w *world) staged(swap storage.RecordCompaction, stagers ...catalog.NodeID) storage.RecordCompaction {
	swap.Receipts = w.stage(swap.Ref.Gen, swap.Ref.Gen, stagers...)
	return swap
}

func TestThreeStagedCopiesReplaceAPatchButNoShards(t *testing.T) {
	w, _ := withPatch(t)
	back := compaction.WayBack(w.generation('b').Ref)
	w.refused(w.swap(w.staged(w.rewrite(back, 0), 1, 2)), storage.NotDurable)
	late := w.staged(w.rewrite(back, 0), 1, 2, 3)
	w.refused(w.swap(w.staged(w.rewrite(back, 0), 1, 2, 3)), "")
	w.refused(w.swap(late), storage.StaleCompaction)
	w.expect(w.generation('b').Patch == nil, "the bundle is still patched")
	w.patch(w.pushed('c', "b"))
	w.mend(w.generation('b').Ref.Gen)
	w.expect(w.generation('b').Placed, "the new base does not reach the hosts")
	w.check()

	w, d := due(t)
	w.refused(w.swap(w.staged(w.rewrite(d, 0), 1, 2, 3)), storage.NotDurable)
}
