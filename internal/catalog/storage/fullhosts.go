package storage

import (
	"maps"
	"slices"

	"granary/internal/catalog"
)

func init() { catalog.RegisterCommand(catalog.V5, "NoteFullHosts", NoteFullHosts{}) }

// NoteFullHosts records which hosts have become full, and which have room again, so that the cap on failure domains
// allows for them.
type NoteFullHosts struct{ Full map[catalog.NodeID]bool }

// Apply implements Command.
func (c NoteFullHosts) Apply(tx *catalog.Tx) (struct{}, error) {
	changeNodes(tx, slices.Sorted(maps.Keys(c.Full)), func(n *Node) { n.Full = c.Full[n.ID] })
	updateDomainCap(tx)
	return struct{}{}, nil
}
