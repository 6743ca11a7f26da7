package disks

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/piece"
	"granary/internal/rpc"
)

var piecesDeleted = promauto.NewCounter(prometheus.CounterOpts{
	Name: "granary_swept_pieces_total", Help: "Condemned pieces that the leader has deleted."})

// DeleteCondemned deletes those of the pieces that the catalog has condemned, and returns how many that is. It leaves a
// wrong folder alone. No other background work deletes a piece of a bundle.
//
// A piece's name has its generation and the attempt that wrote it, and neither number is reused. The catalog accepts at
// most one result for an attempt. So once the attempt is closed and the generation does not list the piece, it never
// will, and the order to delete it is right however late it arrives. A deposed leader that wakes with old plans can
// therefore waste work, but cannot lose data.
func (c *Client) DeleteCondemned(ctx context.Context, n storage.Node, pieces []storage.Location) (deleted int, err error) {
	if pieces, err = c.condemned(ctx, pieces); err != nil {
		return 0, err
	}
	return c.delete(ctx, n, pieces)
}

// DeleteEverywhere is DeleteCondemned for pieces on many nodes, of which it calls those that ask allows. What it fails to delete
// is left to each node's next inventory.
func (c *Client) DeleteEverywhere(ctx context.Context, pieces []storage.Location, ask func(*fleet.Node) bool) {
	// The pieces are checked before they are divided by node, because those of one generation can then share a check.
	pieces, _ = c.condemned(ctx, pieces)
	byNode := map[catalog.NodeID][]storage.Location{}
	for _, at := range pieces {
		byNode[at.Node] = append(byNode[at.Node], at)
	}
	rpc.Each(slices.Collect(maps.Keys(byNode)), func(id catalog.NodeID) (err error) {
		if n := c.picture().Node(id); ask(n) {
			_, err = c.delete(ctx, n.Node, byNode[id])
		}
		return err
	})
}

func (c *Client) condemned(ctx context.Context, pieces []storage.Location) (condemned []storage.Location, _ error) {
	for batch := range slices.Chunk(pieces, tenure.SnapshotGens) {
		if err := c.tenure.ReadInTurn(ctx, len(batch), func(v *catalog.View) { condemned = append(condemned, storage.Condemned(v, batch)...) }); err != nil {
			return nil, err
		}
	}
	return condemned, nil
}

func (c *Client) delete(ctx context.Context, n storage.Node, condemned []storage.Location) (deleted int, _ error) {
	if c.picture().Node(n.ID).WrongFolder != "" {
		return 0, nil
	}
	for batch := range slices.Chunk(condemned, tenure.StepItems) {
		names := make([]piece.Name, len(batch))
		for i, at := range batch {
			names[i] = piece.NameAt(at)
		}
		if err := c.Call(ctx, n, func(ctx context.Context) error { return c.tenure.Stores.Delete(ctx, n.Peer(), names) }); err != nil {
			return deleted, err
		}
		deleted += len(names)
		piecesDeleted.Add(float64(len(names)))
	}
	return deleted, nil
}
