package verify

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
)

// noteWrites remembers the first and the latest shard that each host has been given since its last spot check.
//
// A stager reads every shard's end back before it records the shard, but a host could
// answer from memory and drop the shard later, and still list it. So a while after a write,
// the host is asked again. One bad answer starts a search of its other shards.
func (as *agendas) noteWrites(shards []storage.Location, now time.Time) {
	for _, shard := range shards {
		as.edit(shard.Node, func(a *agenda) {
			if a.Written == 0 {
				a.Spot, a.Written = shard, now.UnixMilli()
			} else {
				a.nextSpot, a.nextWritten = shard, now.UnixMilli()
			}
		})
	}
}

// takeSpots removes and returns, by generation, at most one shard of each host that was written at least that long ago.
func (as *agendas) takeSpots(after time.Duration, now time.Time) map[uint64][]storage.Location {
	due := map[uint64][]storage.Location{}
	as.each(func(_ catalog.NodeID, a *agenda) {
		if a.Written != 0 && isDue(a.Written, after, now) {
			due[a.Spot.Gen] = append(due[a.Spot.Gen], a.Spot)
			a.Spot, a.Written, a.nextSpot, a.nextWritten = a.nextSpot, a.nextWritten, storage.Location{}, 0
		}
	})
	return due
}

// spotCheck asks hosts for the end of a shard that they were given a while ago: five minutes, by default.
func (a *Auditor) spotCheck(now time.Time) error {
	if err := a.marker.agendas.inherit(a.tenure); err != nil {
		return err
	}
	var tasks []*dispatch.Task
	p, due := a.picture(), a.marker.agendas.takeSpots(a.spotCheckAfter, now)
	err := a.tenure.Read(func(v *catalog.View) {
		for gen, shards := range due {
			g, _ := storage.GenerationByID(v, gen)
			t := dispatch.NewCheck(p, &g, leaderapi.Audit, shards, dispatch.LastBlock)
			t.Rank = forSickHost
			tasks = append(tasks, t)
		}
	})
	if len(tasks) > 0 {
		a.dispatcher.Offer(tasks...)
	}
	return err
}
