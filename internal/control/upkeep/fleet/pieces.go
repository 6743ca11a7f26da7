package fleet

import (
	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

// Count counts those of a generation's pieces that meet a test, which is usually one of the methods below.
func Count(g *storage.Generation, test func(storage.Piece) bool) storage.Health {
	return g.HealthBy(func(p storage.Piece, _ uint8) bool { return test(p) })
}

// Counts reports whether a commit may rest on a piece. A piece on a node that is only absent still counts.
func (p *Picture) Counts(piece storage.Piece) bool { return p.Node(piece.Node).Counts(piece) }

// MayCount reports whether a piece counts, or its node's inventory is about to decide that.
// Repair does not replace such a piece.
func (p *Picture) MayCount(piece storage.Piece) bool {
	n := p.Node(piece.Node)
	return n.Counts(piece) || n.Awaited && !piece.Missing
}

// Remains is MayCount, but false if the piece's node is Gone. The operator is told that a bundle is lost when too few of
// its pieces remain.
func (p *Picture) Remains(piece storage.Piece) bool {
	return p.MayCount(piece) && !p.Node(piece.Node).Gone
}

// Proves reports whether a piece counts, and its node has shown that it has the piece since it last started. The catalog
// gives up other pieces, such as staged copies, only on the strength of such pieces.
func (p *Picture) Proves(piece storage.Piece) bool { return p.Node(piece.Node).Proves(piece) }

// Reaches reports whether a piece is within reach: Proves is true of it, and its node is up.
func (p *Picture) Reaches(piece storage.Piece) bool {
	n := p.Node(piece.Node)
	return n.Up && n.Proves(piece)
}

// IsGone reports whether a piece is known not to be on its node. A piece that failed a read may only have been refused, and a wrong
// one still gives most of its chunks. The catalog also marks a piece as absent merely because its node is down, so that mark is
// believed only of a node that is Listed.
func (p *Picture) IsGone(piece storage.Piece) bool {
	n := p.Node(piece.Node)
	return n.ID == 0 || n.Listed && piece.OnlyAbsent() && !piece.Wrong
}

// Keeps reports whether one of g's shards can stay as it is. While g has staged copies, uploads may be waiting for
// their room, so any shard that would not let the catalog free them is replaced.
func (p *Picture) Keeps(g *storage.Generation, shard storage.Piece) bool {
	if len(g.Copies) > 0 {
		return p.Proves(shard)
	}
	return p.MayCount(shard)
}

// Readable lists g's pieces on nodes that are up and not lost, whether or not those pieces count.
// If only is not 0, it lists just the pieces on that node.
func (p *Picture) Readable(g *storage.Generation, only catalog.NodeID) (pieces []storage.Location) {
	for at := range g.Pieces() {
		if n := p.Node(at.Node); n.Up && !n.Lost && (only == 0 || only == at.Node) {
			pieces = append(pieces, at)
		}
	}
	return pieces
}
