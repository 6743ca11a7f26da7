package leaderapi

import (
	"context"
	"sync"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// DiscardMethod has the leader delete those of the pieces that the catalog has condemned.
const DiscardMethod rpc.Method[[]storage.Location, struct{}] = "/v2/keeper/discard"

// discardFor bounds Discard. The leader's inventories find what is left after that.
const discardFor = 30 * time.Second

// Discard deletes condemned pieces at once, since uploads may be waiting for the room.
// Only the cluster's key can delete, so a node without it asks the leader. A node that is down is left alone.
func Discard(ctx context.Context, c *remote.Client, condemned []storage.Location) {
	ctx, cancel := context.WithTimeout(ctx, discardFor)
	defer cancel()
	if len(condemned) > 0 && c.RPC.Role() != rpc.Control {
		_, _ = remote.CallLong(ctx, c, DiscardMethod, condemned)
		return
	}
	var deletes sync.WaitGroup
	for _, at := range condemned {
		if m, ok := c.Roster().Member(at.Node); ok && m.Up {
			deletes.Go(func() { _ = piece.Client{RPC: c.RPC}.Delete(ctx, m.Peer(), []piece.Name{piece.NameAt(at)}) })
		}
	}
	deletes.Wait()
}
