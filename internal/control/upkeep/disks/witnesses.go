package disks

import (
	"context"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/hedge"
	"granary/internal/piece"
)

// AmpleShards is how many shards must be there for an unlisted piece of the same bundle to be worth nothing.
const AmpleShards = 2 * storage.ShardsNeeded

// Ample reports whether a bundle with these pieces can do without any other.
func Ample(h storage.Health) bool { return h.Copies >= storage.Copies || h.Shards >= AmpleShards }

// Witnesses asks nodes which pieces of one generation they have at this moment, which neither the picture nor the
// catalog can tell. A node that fails to answer is not asked again. It is safe for concurrent use.
type Witnesses struct {
	client *Client
	silent sync.Map // by catalog.NodeID
}

// Witnesses returns Witnesses that have not given up on any node yet.
func (c *Client) Witnesses() *Witnesses { return &Witnesses{client: c} }

// PiecesOf returns the pieces of a generation that a node has, or nothing if the node does not answer.
func (w *Witnesses) PiecesOf(ctx context.Context, node catalog.NodeID, gen uint64) []piece.Info {
	n := w.client.picture().Node(node)
	if _, silent := w.silent.Load(node); silent || !n.Up {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, fleet.HubPatience)
	defer cancel()
	page, err := w.client.list(asking, n.Node, piece.Range{FromGen: gen, ToGen: gen + 1})
	if err == nil {
		return page.Pieces
	}
	if ctx.Err() == nil {
		w.silent.Store(node, true)
	}
	return nil
}

func (w *Witnesses) have(ctx context.Context, at storage.Location, size int64) bool {
	return slices.Contains(w.PiecesOf(ctx, at.Node, at.Gen), piece.Info{Name: piece.NameAt(at), Size: size})
}

// HaveTwins reports whether all of a piece's twins are where the catalog lists them.
func (w *Witnesses) HaveTwins(ctx context.Context, seen Sighting) bool {
	return !slices.ContainsFunc(seen.Twins, func(at storage.Location) bool { return !w.have(ctx, at, seen.Size) })
}

// HaveAmple reports whether an Ample number of a generation's pieces are where the catalog lists them. Once there are,
// it does not wait long for the remaining nodes.
func (w *Witnesses) HaveAmple(ctx context.Context, gen uint64) bool {
	var g storage.Generation
	if w.client.tenure.Read(func(v *catalog.View) { g, _ = storage.GenerationByID(v, gen) }) != nil {
		return false
	}
	ctx, cutoff := hedge.WithCutoff(ctx, hedge.FixedGrace(100*time.Millisecond))
	defer cutoff.Stop()
	var mu sync.Mutex
	var there storage.Health
	var calls sync.WaitGroup
	p := w.client.picture()
	for at, listed := range g.Pieces() {
		calls.Go(func() {
			if g.Holds(at) || !p.Reaches(*listed) || !w.have(ctx, at, PieceLen(g.Ref, at)) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if at.Index == storage.CopyIndex {
				there.Copies++
			} else {
				there.Shards++
			}
			if Ample(there) {
				cutoff.Enough()
			}
		})
	}
	calls.Wait()
	return Ample(there)
}
