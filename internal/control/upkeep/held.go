package upkeep

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// This file plans for the shards that stagers hold in place of hosts: see storage.HeldShard.

// moveHeld has a job copy the shards that stagers hold, which is a tenth of the reading that coding them again is.
func (p *picture) moveHeld(job *leaderapi.Job) {
	job.Write = slices.DeleteFunc(job.Write, func(i uint8) bool {
		held := len(job.Generation.Holders(i, p.reaches)) > 0
		if held {
			job.Move = append(job.Move, i)
		}
		return held
	})
}

// thinlyHeld lists the shards that no host has and too few stagers hold, if one of those can be read.
// They are copied between stagers, because whatever keeps them from the hosts may last.
func (p *picture) thinlyHeld(g *storage.Generation) (indexes []uint8) {
	if len(g.Held) == 0 {
		return nil
	}
	for i := range uint8(storage.Shards) {
		if !p.holds(g.Shards[i]) && len(g.Holders(i, p.holds)) < storage.Copies && len(g.Holders(i, p.reaches)) > 0 {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// holdersOfAll lists the stagers that hold every one of these shards.
func (p *picture) holdersOfAll(g *storage.Generation, indexes []uint8) []catalog.NodeID {
	return slices.DeleteFunc(slices.Clone(p.stagers), func(id catalog.NodeID) bool {
		return slices.ContainsFunc(indexes, func(i uint8) bool { return !slices.Contains(g.Holders(i, p.holds), id) })
	})
}
