package stager

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/stager/kept"
)

// keeps reports whether this stager is the generation's keeper.
func (s *Stager) keeps(gen uint64) bool {
	keeper, ok := kept.Keeper(s.Cluster.Roster(), gen)
	return ok && keeper.ID == s.Cluster.Self().ID
}

// watchShelf deletes the kept copies of generations that are gone, and drops more of them if something else has filled
// the disk. The longer a round takes, the longer it pauses afterwards.
func (s *Stager) watchShelf(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		s.shelf.GiveWay()
		if err := s.forgetGone(ctx); err != nil && ctx.Err() == nil {
			slog.Debug("cannot tell which kept copies are still needed", "error", err)
		}
		clock.Sleep(ctx, max(clock.Rest(began, 200, 2*time.Minute), 2*time.Second))
	}
}

func (s *Stager) forgetGone(ctx context.Context) error {
	const perQuery = 512
	for gens := range slices.Chunk(s.shelf.Generations(), perQuery) {
		asking, cancel := context.WithTimeout(ctx, 10*time.Second)
		gone, err := remote.Peek(asking, s.Cluster, storage.FilterGone{Gens: gens})
		cancel()
		if err != nil {
			return err
		}
		for _, gen := range gone {
			if err := s.shelf.Forget(gen); err != nil {
				return err
			}
		}
	}
	return nil
}
