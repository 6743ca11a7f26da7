package storage

import "granary/internal/catalog"

func init() {
	catalog.RegisterCommand(catalog.V1, "MarkPieces", MarkPieces{})
	catalog.RegisterCommand(catalog.V1, "RestorePieces", RestorePieces{})
	catalog.RegisterCommand(catalog.V2, "RecordListing", RecordListing{})
	catalog.RegisterCommand(catalog.V2, "JudgeShards", JudgeShards{})
}

// changePieces calls change on each of the pieces that is still listed, and stores those that it altered.
func changePieces(tx *catalog.Tx, pieces []Location, change func(*Piece)) {
	for _, at := range pieces {
		old, _ := GenerationByID(tx.View, at.Gen)
		g := old.cloned()
		if p := g.piece(at); p != nil {
			before := *p
			change(p)
			if *p != before {
				changeGeneration(tx, old, g)
			}
		}
	}
}

// MarkPieces records pieces found absent or corrupt.
type MarkPieces struct{ Missing []Location }

// Apply ignores pieces that are no longer listed.
func (c MarkPieces) Apply(tx *catalog.Tx) (struct{}, error) {
	changePieces(tx, c.Missing, func(p *Piece) {
		if !p.Missing && tx.Has(catalog.AbsenceIsToldFromDamage) {
			// A piece that was once absent and then restored still has absentMark. Left there, it would make this damage look
			// like a mere absence, which a listing could undo.
			p.NodeStarts = max(p.NodeStarts, absentMark+1)
		}
		p.Missing = true
	})
	return struct{}{}, nil
}

// RestorePieces counts missing pieces again, because they have been read and found good.
type RestorePieces struct {
	Pieces     []Location
	NodeStarts map[catalog.NodeID]uint32 `cbor:"Lives"` // each node's Starts, from before the reads
}

// Apply ignores a node that has restarted since. It may have come back empty,
// and its inventory would not have looked for a piece that was missing already.
func (c RestorePieces) Apply(tx *catalog.Tx) (struct{}, error) {
	changePieces(tx, c.Pieces, func(p *Piece) {
		if starts, known := c.NodeStarts[p.Node]; p.Missing && known && starts == NodeByID(tx.View, p.Node).Starts {
			p.Missing = false
		}
	})
	return struct{}{}, nil
}

// absentMark takes the place of a piece's NodeStarts if it is missing only because a listing lacked it.
// A real count is at least 1.
const absentMark = 0

// OnlyAbsent reports whether a piece is missing because a listing lacked it, as
// opposed to a read having failed. Another listing can bring such a piece back.
func (p Piece) OnlyAbsent() bool { return p.Missing && p.NodeStarts == absentMark }

// RecordListing records how a node's listing differs from the catalog. NodeStarts is from before the listing.
// It lets the shards on a disk that was away count again without being read or rebuilt.
type RecordListing struct {
	NodeStarts uint32 `cbor:"Life"`
	Absent     []Location
	Back       []Location // marked as absent, and listed with the right size
}

// Apply brings nothing back on a node that has restarted since.
func (c RecordListing) Apply(tx *catalog.Tx) (struct{}, error) {
	changePieces(tx, c.Absent, func(p *Piece) {
		if !p.Missing {
			p.Missing, p.NodeStarts = true, absentMark
		}
	})
	changePieces(tx, c.Back, func(p *Piece) {
		if p.OnlyAbsent() && c.NodeStarts == NodeByID(tx.View, p.Node).Starts {
			p.Missing, p.NodeStarts = false, c.NodeStarts
		}
	})
	return struct{}{}, nil
}

// JudgeShards records the result of comparing shards with the bundle that they should hold.
//
// A shard that was sealed from wrong bytes has the right name and size, and
// authenticates. No inventory or ordinary read can therefore vouch for a Wrong shard,
// and it stays Missing until it is replaced or a later comparison finds it Right.
//
// That way back is needed because all the shards are called Wrong when no ten that
// could be read rebuild the bundle, and a host that was away may yet supply a tenth.
type JudgeShards struct{ Wrong, Right []Location }

// Apply ignores pieces that are no longer listed. A Right shard still needs RestorePieces.
func (c JudgeShards) Apply(tx *catalog.Tx) (struct{}, error) {
	changePieces(tx, c.Right, func(p *Piece) { p.Wrong = false })
	changePieces(tx, c.Wrong, func(p *Piece) { p.Wrong = true })
	return struct{}{}, nil
}
