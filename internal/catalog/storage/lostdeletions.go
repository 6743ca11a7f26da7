package storage

import "granary/internal/catalog"

// MayBeDeletedByLostCommands reports whether a piece is older than the last restore or accepted loss, and its node has not been
// searched since. The node may then lack it because it did as the lost commands told it.
func MayBeDeletedByLostCommands(v *catalog.View, at Location) bool {
	loss, _ := lastLoss.Get(v, nil)
	searched, _ := searchedNodes.Get(v, catalog.IDKey(at.Node))
	return at.Attempt <= loss && searched < loss
}
