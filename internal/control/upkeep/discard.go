package upkeep

import (
	"context"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// discard deletes condemned pieces for a stager or gateway. A gateway writes only staged copies, so it names no shard.
func (l *leader) discard(ctx context.Context, pieces []storage.Location) (none struct{}, _ error) {
	byNode := map[catalog.NodeID][]storage.Location{}
	for _, at := range pieces {
		if from := rpc.From(ctx); from.Role == rpc.Gateway && at.Index != storage.CopyIndex {
			return none, from.Forbid("discard a shard")
		}
		if n := l.picture.Load().node(at.Node); n.ID != 0 && !n.Lost {
			byNode[at.Node] = append(byNode[at.Node], at)
		}
	}
	rpc.Each(slices.Collect(maps.Keys(byNode)), func(id catalog.NodeID) error {
		_, err := l.deleteCondemned(ctx, l.picture.Load().node(id).Node, byNode[id])
		return err // the node's next inventory finds what is left
	})
	return none, nil
}
