package upkeep

import (
	"context"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
)

const (
	// ampleShards is how many shards must be there for an unlisted piece of the same bundle to be worth nothing.
	ampleShards = 2 * storage.ShardsNeeded

	maxDoubts    = 1 << 13 // the most that one sweep holds; a later inventory finds the rest
	doubtsAtOnce = 8       // over all sweeps, since each doubt calls 30 hosts
)

// ample reports whether a bundle with these pieces can do without any other.
func ample(h storage.Health) bool { return h.Copies >= storage.Copies || h.Shards >= ampleShards }

// straySweep decides about the pieces that a node holds and that the catalog does not list there. It does not
// matter how they were found: give them to add, and then call finish.
//
// Being condemned is not enough to be deleted. A folder can be moved, copied or put back from an older copy while
// its node runs, and the catalog goes on counting pieces that are gone. So a piece of a stored bundle goes only once
// other nodes, asked after it was found, have said that they hold enough of that bundle.
type straySweep struct {
	*leader
	node   storage.Node
	doubts []sighting // condemned pieces that could help to rebuild their generations

	deleted, spared int
}

// add deletes the condemned pieces that can be of no use, and keeps the others for finish.
func (s *straySweep) add(ctx context.Context, unlisted []piece.Info) error {
	if len(unlisted) == 0 {
		return nil
	}
	var useless []storage.Location
	p := s.picture.Load()
	if err := s.readInTurn(ctx, len(unlisted), func(v *catalog.View) {
		for _, have := range unlisted {
			switch seen, g := identify(v, s.node.ID, have); {
			case seen.stored && storage.MustStayOnHost(v, seen.at):
				s.spared++ // which lets a rescue read it
			case !storage.IsCondemned(v, seen.at):
				s.noteOrphan(v, seen.at)
			case !seen.stored && seen.at.Attempt <= storage.NodeByID(v, s.node.ID).Unexplained, storage.MustStayOnHost(v, seen.at):
				s.spared++
			case !seen.fits:
				useless = append(useless, seen.at)
			case !ample(health(&g, p.reaches)) || len(s.doubts) == maxDoubts:
				s.spared++
			default:
				s.doubts = append(s.doubts, seen)
			}
		}
	}); err != nil {
		return err
	}
	return s.delete(ctx, useless)
}

// finish deletes the pieces whose bundles are shown to do without them. Any that it has no time for are spared.
func (s *straySweep) finish(ctx context.Context) error {
	asking, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	witnesses, needless := s.newWitnesses(), make([]bool, len(s.doubts))
	var calls sync.WaitGroup
	for i, d := range s.doubts {
		if s.doubting.Acquire(asking, 1) != nil {
			break
		}
		calls.Go(func() {
			defer s.doubting.Release(1)
			needless[i] = witnesses.haveTwins(asking, d) && witnesses.haveAmple(asking, d.at.Gen)
		})
	}
	calls.Wait()
	var pieces []storage.Location
	for i, d := range s.doubts {
		if needless[i] {
			pieces = append(pieces, d.at)
		} else {
			s.spared++
		}
	}
	return s.delete(ctx, pieces)
}

func (s *straySweep) delete(ctx context.Context, pieces []storage.Location) error {
	deleted, err := s.deleteCondemned(ctx, s.node, pieces)
	s.deleted += deleted
	return err
}

// noteSpared keeps, for the operator and for rescues, how many pieces a whole inventory left alone on a node.
func (l *leader) noteSpared(id catalog.NodeID, pieces int) {
	l.withVitals(id, func(v *vitals) { v.spared, v.swept = pieces, true })
	l.spares.Add(int64(pieces))
}

// deleteCondemned deletes those of the pieces that the catalog has condemned. Nothing else in this package deletes
// from a node.
func (l *leader) deleteCondemned(ctx context.Context, n storage.Node, pieces []storage.Location) (deleted int, _ error) {
	if l.picture.Load().node(n.ID).wrongFolder {
		return 0, nil
	}
	for batch := range slices.Chunk(pieces, stepPieces) {
		var names []piece.Name
		err := l.readInTurn(ctx, len(batch), func(v *catalog.View) {
			for _, at := range batch {
				if storage.IsCondemned(v, at) {
					names = append(names, piece.NameAt(at))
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
