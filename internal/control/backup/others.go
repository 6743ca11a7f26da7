package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"granary/internal/catalog/storage"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// Other names a backup of another history.
type Other struct {
	ID      uint64 `json:"id"`
	Catalog uint64 `json:"catalog"` // its EarlierIDs, so that nobody can seal another catalog's index under that id
}

// OthersAbove lists the backups on the hosts whose ids are above last. Each index went to every host that answered, so it
// needs to hear from only half.
func OthersAbove(ctx context.Context, client *rpc.Client, keys Keys, hosts []rpc.Peer, last uint64) (others []Other, _ error) {
	var nodes []storage.Node
	for _, p := range hosts {
		nodes = append(nodes, storage.Node{Name: p.Name, URL: p.URL, Key: p.Key})
	}
	s := newClaims(piece.Client{RPC: client}, keys)
	if answered := s.ask(ctx, onEach, nodes); 2*answered < len(nodes) {
		return nil, fmt.Errorf("only %d of %d hosts list their backups: %w", answered, len(nodes), s.lastErr)
	}
	maps.DeleteFunc(s.pieces, func(name piece.Name, _ []claim) bool { return name.Gen&^Reserved <= last })
	s.openIndexes(ctx)
	if i := slices.IndexFunc(s.unread, unreadIndex.overlooked); i >= 0 {
		return nil, s.unread[i].failure()
	}
	for _, b := range s.backups() {
		others = append(others, Other{b.ID, b.EarlierIDs})
	}
	return others, ctx.Err()
}
