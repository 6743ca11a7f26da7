package control

import (
	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/consensus"
)

// lineage is consensus.Config.Lineage. Each founding, restore and election among all control nodes leaves a gap in the
// catalog's numbers, so the gaps say which history a catalog is of.
func lineage(state pebble.Reader) *consensus.Lineage {
	v := catalog.NewView(state)
	l := &consensus.Lineage{Counter: v.Meta().LastID, Version: int(v.Version()), Partial: !v.Has(catalog.GapsAreRecorded)}
	if l.Partial {
		return l
	}
	if losses, ok := storage.LossesBeforeV5(v); ok {
		l.Epoch = 1 + losses
	}
	for _, gap := range storage.Gaps(v) {
		l.Jumps = append(l.Jumps, consensus.Jump{From: gap.From - 1, To: gap.To, Time: gap.Time.UnixNano()})
	}
	return l
}
