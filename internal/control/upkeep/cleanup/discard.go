package cleanup

import (
	"context"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// Discard serves leaderapi.DiscardMethod. A gateway writes only staged copies, so it may name no shard.
func (c *Cleaner) Discard(ctx context.Context, pieces []storage.Location) (none struct{}, _ error) {
	byNode := map[catalog.NodeID][]storage.Location{}
	for _, at := range pieces {
		if from := rpc.From(ctx); from.Role == rpc.Gateway && at.Index != storage.CopyIndex {
			return none, from.Forbid("discard a shard")
		}
		if n := c.picture().Node(at.Node); n.ID != 0 && !n.Lost {
			byNode[at.Node] = append(byNode[at.Node], at)
		}
	}
	rpc.Each(slices.Collect(maps.Keys(byNode)), func(id catalog.NodeID) error {
		_, err := c.disks.DeleteCondemned(ctx, c.picture().Node(id).Node, byNode[id])
		return err // the node's next inventory finds what is left
	})
	return none, nil
}
