package cleanup

import (
	"context"
	"slices"

	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/rpc"
)

// Discard serves leaderapi.DiscardMethod. A gateway writes only staged copies, so it may name no shard.
// A node that is down is left alone, and its inventory finds the pieces when it returns.
func (c *Cleaner) Discard(ctx context.Context, pieces []storage.Location) (none struct{}, _ error) {
	if from := rpc.From(ctx); from.Role == rpc.Gateway && slices.ContainsFunc(pieces, func(at storage.Location) bool { return at.Index != storage.CopyIndex }) {
		return none, from.Forbid("discard a shard")
	}
	c.disks.DeleteEverywhere(ctx, pieces, func(n *fleet.Node) bool { return n.ID != 0 && n.Up && !n.Lost })
	return none, nil
}
