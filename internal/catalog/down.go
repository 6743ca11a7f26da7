package catalog

import "slices"

// This file lets commands and queries know which nodes the leader finds down. That changes too often to be stored, so
// the leader adds it to each entry (Entry.Down), and to the view on which it answers a query.

// Knowing tells the view which stagers and hosts are down, and returns it. The ids must be in order.
func (v *View) Knowing(down []NodeID) *View {
	if v.Has(DownNodesAreKnown) {
		v.down = down
	}
	return v
}

// Down lists the nodes that are known to be down. The caller must not change the list.
func (v *View) Down() []NodeID { return v.down }

// AnyDown reports whether some stager or host is known to be down.
func (v *View) AnyDown() bool { return len(v.down) > 0 }

// IsDown reports whether a node is known to be down.
func (v *View) IsDown(id NodeID) bool {
	_, found := slices.BinarySearch(v.down, id)
	return found
}
