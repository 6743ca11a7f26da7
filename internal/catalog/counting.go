package catalog

// Counts reports whether a piece that the node holds adds to a bundle's durability.
// It is the one definition: commits rest on the pieces that count, and repair
// replaces those that do not.
//
// A restart is not a loss. If the node comes back on the same disk, what counted
// before still counts, as it would if the node were absent.
func (n Node) Counts(p Piece) bool {
	return n.ID != 0 && !n.Lost && !p.Missing && (n.Verified || p.Life+n.Carried >= n.Life)
}

// Proves reports whether a piece counts, and the node's present incarnation has
// shown that it has it. The same disk may have been rolled back while the node
// was down, so only such a piece justifies giving up another.
func (n Node) Proves(p Piece) bool { return n.Counts(p) && (n.Verified || p.Life >= n.Life) }

func (v *View) proves(p Piece) bool { return v.Node(p.Node).Proves(p) }

// Proven is Health for a decision that frees or condemns something: see Node.Proves.
func (v *View) Proven(g Generation) (h Health) {
	for at, p := range g.Pieces() {
		switch {
		case !v.proves(*p):
		case at.Index == CopyIndex:
			h.Copies++
		default:
			h.Shards++
		}
	}
	return h
}

// booted starts a new life, unless the node is merely saying the same again.
// The disk is zero if the node's folder has no stamp, and before V2.
func (n *Node) booted(boot, disk uint64) {
	if boot == n.Boot && !n.Lost {
		n.Disk = disk // a folder of the first release is stamped while its node runs
		return
	}
	switch {
	case disk == 0 || disk != n.Disk || n.Lost:
		n.Carried = 0
	case n.Verified:
		n.Carried = n.Life + 1
	default:
		n.Carried++
	}
	n.Verified = n.Boot == 0 // one that never ran holds nothing
	n.Boot, n.Disk, n.Lost = boot, disk, false
	n.Life++
}

// absentLife takes the place of a missing piece's Life if only a listing missed it.
// Lives start at 1.
const absentLife = 0

// OnlyAbsent reports whether a piece is missing because a listing lacked it, as
// opposed to a read having failed. Another listing can bring such a piece back.
func (p Piece) OnlyAbsent() bool { return p.Missing && p.Life == absentLife }

func init() { registerCommand(V2, "RecordListing", RecordListing{}) }

// RecordListing records how a node's listing, taken in the given life, differs from the catalog.
// It lets the shards on a disk that was away count again without being read or rebuilt.
type RecordListing struct {
	Life   uint32
	Absent []Location
	Back   []Location // marked as absent, and listed with the right size
}

// Apply brings nothing back on a node that has restarted since.
func (c RecordListing) Apply(tx *Tx) (struct{}, error) {
	for _, at := range c.Absent {
		g, _ := tx.Generation(at.Gen)
		if p := g.piece(at); p != nil && !p.Missing {
			p.Missing, p.Life = true, absentLife
			tx.changeGeneration(g, g)
		}
	}
	for _, at := range c.Back {
		g, _ := tx.Generation(at.Gen)
		if p := g.piece(at); p != nil && p.OnlyAbsent() && c.Life == tx.Node(at.Node).Life {
			p.Missing, p.Life = false, c.Life
			tx.changeGeneration(g, g)
		}
	}
	return struct{}{}, nil
}
