package upkeep

import (
	"context"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/hedge"
	"granary/internal/piece"
)

// witnesses asks nodes what they hold of one generation at this moment, which the picture cannot tell.
// A node that fails to answer is not asked again. It is safe for concurrent use.
type witnesses struct {
	*leader
	silent sync.Map // by catalog.NodeID
}

func (l *leader) newWitnesses() *witnesses { return &witnesses{leader: l} }

// piecesOf returns what a node holds of a generation, or nothing if the node does not say.
func (w *witnesses) piecesOf(ctx context.Context, node catalog.NodeID, gen uint64) []piece.Info {
	n := w.picture.Load().node(node)
	if _, silent := w.silent.Load(node); silent || !n.up {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, hubPatience)
	defer cancel()
	page, err := w.list(asking, n.Node, piece.Range{FromGen: gen, ToGen: gen + 1})
	if err == nil {
		return page.Pieces
	}
	if ctx.Err() == nil {
		w.silent.Store(node, true)
	}
	return nil
}

func (w *witnesses) have(ctx context.Context, at storage.Location, size int64) bool {
	return slices.Contains(w.piecesOf(ctx, at.Node, at.Gen), piece.Info{Name: piece.NameAt(at), Size: size})
}

// haveTwins reports whether all of a piece's twins are where the catalog lists them.
func (w *witnesses) haveTwins(ctx context.Context, seen sighting) bool {
	return !slices.ContainsFunc(seen.twins, func(at storage.Location) bool { return !w.have(ctx, at, seen.size) })
}

// haveAmple reports whether enough of a generation's pieces are where it lists them. It does not wait long for more.
func (w *witnesses) haveAmple(ctx context.Context, gen uint64) bool {
	var g storage.Generation
	if w.read(func(v *catalog.View) { g, _ = storage.GenerationByID(v, gen) }) != nil {
		return false
	}
	ctx, cutoff := hedge.WithCutoff(ctx, hedge.FixedGrace(100*time.Millisecond))
	defer cutoff.Stop()
	var mu sync.Mutex
	var there storage.Health
	var calls sync.WaitGroup
	p := w.picture.Load()
	for at, listed := range g.Pieces() {
		calls.Go(func() {
			if g.Holds(at) || !p.reaches(*listed) || !w.have(ctx, at, pieceLen(g.Ref, at)) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if at.Index == storage.CopyIndex {
				there.Copies++
			} else {
				there.Shards++
			}
			if ample(there) {
				cutoff.Enough()
			}
		})
	}
	calls.Wait()
	return ample(there)
}
