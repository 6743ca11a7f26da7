package stager

import (
	"context"
	"errors"
	"slices"

	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/shardio"
)

// copyHeld copies held shards from other stagers to this one, so that each is held once more.
func (s *Stager) copyHeld(ctx context.Context, g storage.Generation, attempt uint64, indexes []uint8, result *leaderapi.Result) (all shardio.Placement, failure error) {
	roster := s.Cluster.Roster()
	self, _ := roster.Member(s.Cluster.Self().ID)
	inReach := func(p storage.Piece) bool {
		m, _ := roster.Member(p.Node)
		return m.Up && m.Counts(p)
	}
	for _, i := range indexes {
		holders := g.Holders(i, inReach)
		if slices.Contains(holders, self.ID) {
			continue
		}
		for _, holder := range holders {
			from := g.WithHeld(func(h storage.HeldShard) bool { return h.Index == i && h.Piece.Node == holder })
			wrote, err := s.fleet.CopyToStager(ctx, from, attempt, int(i), self)
			all.Add(wrote)
			if err == nil {
				break
			}
			if shardio.Damaged(err) {
				result.Bad = append(result.Bad, shardio.Location(from, int(i)))
			}
			failure = errors.Join(failure, err)
		}
	}
	return all, failure
}
