package recovery

import (
	"granary/internal/catalog"
	"granary/internal/control/upkeep/disks"
)

// These give the tests in package recovery_test access to internals. Those tests need package upkeeptest, which imports this one.

var ErrUnconfirmed = errUnconfirmed

func (c *Confirmer) DoubtfulPieces(v *catalog.View, cmd Resting) map[catalog.NodeID][]disks.Expected {
	return c.doubtfulPieces(v, cmd.RestsOn(v))
}
