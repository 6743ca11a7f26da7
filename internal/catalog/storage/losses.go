package storage

import (
	"math"

	"granary/internal/catalog"
)

// This file keeps Meta.Losses. While that number is unchanged, a command knows that no bundle has become less safe. A bundle's
// health depends only on nodes and generations, so it is enough to watch the writes to those.

func countLoss(tx *catalog.Tx) {
	if tx.Has(catalog.LossesAreCounted) {
		tx.Meta().Losses++
	}
}

// countsFrom returns the lowest Piece.NodeStarts with which a piece counts on the node. A restart on the
// same disk does not change it.
func (n Node) countsFrom() uint32 {
	switch {
	case n.ID == 0 || n.Lost:
		return math.MaxUint32
	case n.Verified:
		return 0
	}
	return n.Starts - min(n.Carried, n.Starts)
}

// noteNodeChange counts a loss if some piece on the node may have stopped counting.
func noteNodeChange(tx *catalog.Tx, old, now Node) {
	forgetCarriers(tx.View)
	if old.Role != Gateway && now.countsFrom() > old.countsFrom() {
		countLoss(tx)
	}
}

// noteGenerationChange counts a loss if a generation has stopped being durable, or readable.
func noteGenerationChange(tx *catalog.Tx, old, now Generation) {
	if old.Ref.Gen == 0 || now.Ref.Gen == 0 {
		return
	}
	if was, is := HealthOf(tx.View, old), HealthOf(tx.View, now); was.Durable() && !is.Durable() || was.Readable() && !is.Readable() {
		countLoss(tx)
	}
}
