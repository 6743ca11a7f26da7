package storage

import "granary/internal/catalog"

// Counts reports whether a piece on the node adds to a bundle's durability.
// It is the one definition: commits rest on the pieces that count, and repair
// replaces those that do not.
//
// A restart is not a loss. A node's pieces count while it is briefly away, so they go on counting if it
// comes back on the same disk.
func (n Node) Counts(p Piece) bool {
	return n.ID != 0 && !n.Lost && !p.Missing && (n.Verified || p.NodeStarts+n.Carried >= n.Starts)
}

// Proves reports whether a piece counts, and the node has shown that it
// has it since it last started. The same disk may have been rolled back while the node
// was down, so only such a piece justifies giving up another.
func (n Node) Proves(p Piece) bool { return n.Counts(p) && (n.Verified || p.NodeStarts >= n.Starts) }

func pieceProves(v *catalog.View, p Piece) bool { return sharedNode(v, p.Node).Proves(p) }

// ProvenHealth is HealthOf for a decision that frees or condemns something: see Node.Proves.
func ProvenHealth(v *catalog.View, g Generation) Health {
	return g.HealthBy(func(p Piece, _ uint8) bool { return pieceProves(v, p) })
}

// booted counts a start of the node, unless this boot id has been recorded already.
// The disk is zero if the node's folder has no stamp, and in commands of version 1.
func (n *Node) booted(boot, disk uint64) {
	if boot == n.BootID && !n.Lost {
		n.Disk = disk // the disk can change without a restart: a folder of the first release gets its stamp later
		return
	}
	switch {
	case disk == 0 || disk != n.Disk || n.Lost:
		n.Carried = 0
	case n.Verified:
		n.Carried = n.Starts + 1
	default:
		n.Carried++
	}
	n.Verified = n.BootID == 0 // a node that never ran holds nothing to verify
	n.BootID, n.Disk, n.Lost = boot, disk, false
	n.Starts++
}

// doubt stops the node's pieces from counting until an inventory has found them.
func (n *Node) doubt() { n.Starts, n.Carried, n.Verified = n.Starts+1, 0, false }
