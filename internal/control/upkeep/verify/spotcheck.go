package verify

import (
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
)

// recentWrites remembers the first and the latest shard that each host has been given
// since its last spot check.
//
// A stager reads every shard's end back before it records the shard, but a host could
// answer from memory and drop the shard later, and still list it. So a while after a write,
// the host is asked again. One bad answer starts a search of its other shards.
type recentWrites struct {
	mu    sync.Mutex
	hosts map[catalog.NodeID][]write
}

type write struct {
	shard storage.Location
	at    time.Time
}

func (r *recentWrites) add(shards []storage.Location, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hosts == nil {
		r.hosts = map[catalog.NodeID][]write{}
	}
	for _, shard := range shards {
		writes := r.hosts[shard.Node]
		r.hosts[shard.Node] = append(writes[:min(len(writes), 1)], write{shard, now})
	}
}

// takeOlder removes and returns, by generation, at most one shard of each host that was written before the given time.
func (r *recentWrites) takeOlder(than time.Time) map[uint64][]storage.Location {
	r.mu.Lock()
	defer r.mu.Unlock()
	due := map[uint64][]storage.Location{}
	for host, writes := range r.hosts {
		if first := writes[0]; first.at.Before(than) {
			due[first.shard.Gen] = append(due[first.shard.Gen], first.shard)
			r.hosts[host] = writes[1:]
			if len(writes) == 1 {
				delete(r.hosts, host)
			}
		}
	}
	return due
}

// spotCheck asks hosts for the end of a shard that they were given a while ago: five minutes, by default.
func (a *Auditor) spotCheck(now time.Time) error {
	var tasks []*dispatch.Task
	p, due := a.picture(), a.marker.writes.takeOlder(now.Add(-a.spotCheckAfter))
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
