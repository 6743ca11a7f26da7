package leaderapi

import (
	"context"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/parallel"
)

// Attempts opens and records the attempts of one stager's jobs. Jobs that get that far at the same time share a command,
// which spares the catalog a third of a small push's commands. The zero value is ready for use.
type Attempts struct {
	opening   parallel.Gatherer[uint64, storage.Opened]
	recording parallel.Gatherer[storage.Outcome, storage.Recorded]
}

// Open opens an attempt. It returns the zero Opened if the generation is gone.
func (a *Attempts) Open(ctx context.Context, c *remote.Client, stager catalog.NodeID, gen uint64) (storage.Opened, error) {
	return a.opening.Do(ctx, gen, func(ctx context.Context, gens []uint64) ([]storage.Opened, error) {
		opened, err := remote.Do(ctx, c, storage.OpenAttempts{Owner: stager, Gens: gens})
		inOrder := make([]storage.Opened, len(gens))
		for i, gen := range gens {
			if len(opened) > 0 && opened[0].Generation.Ref.Gen == gen {
				inOrder[i], opened = opened[0], opened[1:]
			}
		}
		return inOrder, err
	})
}

// Record closes an attempt, and records what it wrote.
func (a *Attempts) Record(ctx context.Context, c *remote.Client, o storage.Outcome) (storage.Recorded, error) {
	return a.recording.Do(ctx, o, func(ctx context.Context, outcomes []storage.Outcome) ([]storage.Recorded, error) {
		return remote.Do(ctx, c, storage.RecordPieces{Outcomes: outcomes})
	})
}
