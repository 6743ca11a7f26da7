package upkeep

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/piece"
)

// ampleShards is how many shards must be within reach for an unlisted piece of the same bundle to be worth nothing.
const ampleShards = 2 * catalog.ShardsNeeded

// stray is a condemned piece that a node holds, with the listed pieces that have the same name.
type stray struct {
	at    catalog.Location
	twins []catalog.Location
}

// sortStrays holds back, of the unlisted pieces on a page, the condemned ones that could
// be the last means of rebuilding a bundle. It counts those, and returns the rest.
//
// That the catalog has condemned a piece is not enough. It lists places, and a
// folder can be moved or copied to a place that it does not list.
func (s *spell) sortStrays(ctx context.Context, n catalog.Node, unlisted []piece.Name, page piece.ListPage) (sweep []catalog.Location, spared int, err error) {
	if len(unlisted) == 0 {
		return nil, 0, nil
	}
	sizes := make(map[piece.Name]int64, len(page.Pieces))
	for _, have := range page.Pieces {
		sizes[have.Name] = have.Size
	}
	var doubtful []stray
	p := s.picture.Load()
	err = s.read(func(v *catalog.View) {
		for _, at := range locate(n.ID, unlisted) {
			g, exists := v.Generation(at.Gen)
			near, twins := health(&g, p.reaches), twinsOf(&g, at)
			switch {
			case !v.Condemned(at):
				sweep = append(sweep, at) // for deleteCondemned to turn down
			case !exists && at.Attempt <= v.Node(n.ID).Unexplained:
				spared++
			case !exists || sizes[piece.NameAt(at)] != pieceLen(g.Ref, at):
				sweep = append(sweep, at)
			case near.Copies < catalog.Copies && near.Shards < ampleShards:
				spared++
			case len(twins) > 0:
				doubtful = append(doubtful, stray{at, twins})
			default:
				sweep = append(sweep, at)
			}
		}
	})
	ctx, cancel := context.WithTimeout(ctx, callTime) // what is left waits for the next inventory
	defer cancel()
	silent := map[catalog.NodeID]bool{}
	for _, d := range doubtful {
		if s.allInPlace(ctx, d.twins, sizes[piece.NameAt(d.at)], silent) {
			sweep = append(sweep, d.at)
		} else {
			spared++
		}
	}
	return sweep, spared, err
}

// twinsOf lists the pieces that g lists on other nodes under the name of the one at the given place.
func twinsOf(g *catalog.Generation, at catalog.Location) (twins []catalog.Location) {
	for listed := range g.Pieces() {
		if listed.Node != at.Node && piece.NameAt(listed) == piece.NameAt(at) {
			twins = append(twins, listed)
		}
	}
	return twins
}

// allInPlace asks the nodes whether they have the pieces now. The picture cannot
// tell, since two folders may have been swapped after the last probe of one of them.
// Nodes that fail are added to silent, and not asked again.
func (s *spell) allInPlace(ctx context.Context, pieces []catalog.Location, size int64, silent map[catalog.NodeID]bool) bool {
	for _, at := range pieces {
		n := s.picture.Load().node(at.Node)
		if !n.up || silent[n.ID] {
			return false
		}
		asking, cancel := context.WithTimeout(ctx, hubPatient)
		page, err := s.list(asking, n.Node, piece.Range{FromGen: at.Gen, ToGen: at.Gen + 1})
		cancel()
		if silent[n.ID] = err != nil; err != nil || !slices.Contains(page.Pieces, piece.Info{Name: piece.NameAt(at), Size: size}) {
			return false
		}
	}
	return true
}

// noteSpared keeps, for the operator, how many pieces an inventory left alone on each node.
func (s *spell) noteSpared(spared map[catalog.NodeID]int, failed map[catalog.NodeID]error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, pieces := range spared {
		if n := s.live.nodes[id]; n != nil && failed[id] == nil {
			n.spared = pieces
		}
	}
}
