package upkeep

import "granary/internal/catalog"

// proves reports whether the catalog would free staged copies on the strength of a piece.
func (p *picture) proves(piece catalog.Piece) bool { return p.node(piece.Node).Proves(piece) }

// keeps reports whether one of g's shards can stay as it is. While g takes up
// staging, which uploads wait for, any shard that would not free it is replaced.
func (p *picture) keeps(g *catalog.Generation, shard catalog.Piece) bool {
	if len(g.Copies) > 0 {
		return p.proves(shard)
	}
	return p.holds(shard)
}
