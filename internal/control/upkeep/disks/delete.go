package disks

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/piece"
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
func (c *Client) DeleteCondemned(ctx context.Context, n storage.Node, pieces []storage.Location) (deleted int, _ error) {
	if c.picture().Node(n.ID).WrongFolder != "" {
		return 0, nil
	}
	for batch := range slices.Chunk(pieces, tenure.StepItems) {
		var names []piece.Name
		err := c.tenure.ReadInTurn(ctx, len(batch), func(v *catalog.View) {
			for _, at := range batch {
				if storage.IsCondemned(v, at) {
					names = append(names, piece.NameAt(at))
				}
			}
		})
		if err == nil {
			err = c.Call(ctx, n, func(ctx context.Context) error { return c.tenure.Stores.Delete(ctx, n.Peer(), names) })
		}
		if err != nil {
			return deleted, err
		}
		deleted += len(names)
		piecesDeleted.Add(float64(len(names)))
	}
	return deleted, nil
}
