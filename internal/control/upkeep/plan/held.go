package plan

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
)

// This file plans for the shards that stagers hold in place of hosts: see storage.HeldShard.

// moveHeld changes a job so that it copies the shards which stagers hold, instead of coding them again. That is a tenth
// of the reading.
func moveHeld(p *fleet.Picture, job *leaderapi.Job) {
	job.Write = slices.DeleteFunc(job.Write, func(i uint8) bool {
		held := len(job.Generation.Holders(i, p.Reaches)) > 0
		if held {
			job.Move = append(job.Move, i)
		}
		return held
	})
}

// thinlyHeld lists the shards that no host has and too few stagers hold, if one of those stagers can be read. Such
// shards are copied between stagers, because whatever keeps them from the hosts may last.
func thinlyHeld(p *fleet.Picture, g *storage.Generation) (indexes []uint8) {
	if len(g.Held) == 0 {
		return nil
	}
	for i := range uint8(storage.Shards) {
		if !p.MayCount(g.Shards[i]) && len(g.Holders(i, p.MayCount)) < storage.Copies && len(g.Holders(i, p.Reaches)) > 0 {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// holdersOfAll lists the stagers that hold every one of these shards.
func holdersOfAll(p *fleet.Picture, g *storage.Generation, indexes []uint8) []catalog.NodeID {
	return slices.DeleteFunc(slices.Clone(p.TargetStagers), func(id catalog.NodeID) bool {
		return slices.ContainsFunc(indexes, func(i uint8) bool { return !slices.Contains(g.Holders(i, p.MayCount), id) })
	})
}
