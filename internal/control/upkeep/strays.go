package upkeep

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
)

// ampleShards is how many shards must be within reach for an unlisted piece of the same bundle to be worth nothing.
const ampleShards = 2 * storage.ShardsNeeded

// sortStrays takes pieces that the catalog does not list on a node, and returns those that may be offered to
// deleteCondemned. It holds back, and counts, any that could be the last means of rebuilding a bundle.
//
// Being condemned is not enough. The catalog lists pieces by node, and a folder can be moved or copied to another
// node.
func (l *leader) sortStrays(ctx context.Context, n storage.Node, unlisted []piece.Info) (sweep []storage.Location, spared int, err error) {
	if len(unlisted) == 0 {
		return nil, 0, nil
	}
	var doubtful []sighting
	p := l.picture.Load()
	err = l.read(func(v *catalog.View) {
		for _, have := range unlisted {
			seen, g := identify(v, n.ID, have)
			switch at, near := seen.at, health(&g, p.reaches); {
			case !storage.IsCondemned(v, at):
				sweep = append(sweep, at) // for deleteCondemned to turn down
			case !seen.stored && at.Attempt <= storage.NodeByID(v, n.ID).Unexplained:
				spared++
			case !seen.fits:
				sweep = append(sweep, at)
			case near.Copies < storage.Copies && near.Shards < ampleShards:
				spared++
			case len(seen.twins) > 0:
				doubtful = append(doubtful, seen)
			default:
				sweep = append(sweep, at)
			}
		}
	})
	ctx, cancel := context.WithTimeout(ctx, callTime) // what is left waits for the next inventory
	defer cancel()
	silent := map[catalog.NodeID]bool{}
	for _, d := range doubtful {
		if l.twinsInPlace(ctx, d, silent) {
			sweep = append(sweep, d.at)
		} else {
			spared++
		}
	}
	return sweep, spared, err
}

// twinsInPlace asks the nodes of a piece's twins whether they have them now. The picture cannot
// tell, since two folders may have been swapped after the last probe of one of them.
// Nodes that fail are added to silent, and not asked again.
func (l *leader) twinsInPlace(ctx context.Context, seen sighting, silent map[catalog.NodeID]bool) bool {
	for _, at := range seen.twins {
		n := l.picture.Load().node(at.Node)
		if !n.up || silent[n.ID] {
			return false
		}
		asking, cancel := context.WithTimeout(ctx, hubPatience)
		page, err := l.list(asking, n.Node, piece.Range{FromGen: at.Gen, ToGen: at.Gen + 1})
		cancel()
		if silent[n.ID] = err != nil; err != nil || !slices.Contains(page.Pieces, piece.Info{Name: piece.NameAt(at), Size: seen.size}) {
			return false
		}
	}
	return true
}

// noteSpared keeps, for the operator, how many pieces an inventory left alone on each node.
func (l *leader) noteSpared(spared map[catalog.NodeID]int, failed map[catalog.NodeID]error) {
	for id, pieces := range spared {
		if failed[id] == nil {
			l.withVitals(id, func(v *vitals) { v.spared = pieces })
		}
	}
}

// deleteCondemned deletes those of the pieces that the catalog has condemned, and notes any orphans among the
// others. Nothing else in this package deletes from a node.
func (l *leader) deleteCondemned(ctx context.Context, n storage.Node, pieces []storage.Location) (deleted int, _ error) {
	if l.picture.Load().node(n.ID).wrongFolder {
		return 0, nil
	}
	for batch := range slices.Chunk(pieces, stepPieces) {
		var names []piece.Name
		err := l.read(func(v *catalog.View) {
			for _, at := range batch {
				if storage.IsCondemned(v, at) {
					names = append(names, piece.NameAt(at))
				} else {
					l.noteOrphan(v, at)
				}
			}
		})
		if err == nil {
			err = l.call(ctx, n, func(ctx context.Context) error { return l.stores.Delete(ctx, n.Peer(), names) })
		}
		if err != nil {
			return deleted, err
		}
		deleted += len(names)
		piecesDeleted.Add(float64(len(names)))
	}
	return deleted, nil
}
