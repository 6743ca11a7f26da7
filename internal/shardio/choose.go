package shardio

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// candidate is a host that may take a shard of the bundle being placed.
type candidate struct {
	remote.Member
	cost    float64 // lower is better
	foreign bool    // it is in another stager's share
	taken   bool    // it has, or is being sent, a shard
	slot    int     // if it has lost a shard of this bundle, that index, which is the only one it may take; otherwise -1
	tries   int     // sends to it that failed or lost their race
	retryAt time.Time
}

// maxHostTries bounds how often one placement tries the same host when there are no others.
const maxHostTries = 4

// candidates lists the hosts that may take a shard of g, and counts by failure
// domain the shards that stay where they are.
func (f *Fleet) candidates(roster *remote.Roster, g storage.Generation, indexes []int, size int64) (hosts []*candidate, staying map[string]int) {
	staying = map[string]int{}
	slots := map[catalog.NodeID]int{}
	for i, p := range g.Shards {
		slots[p.Node] = i
		if m, _ := roster.Member(p.Node); m.Counts(p) && (!slices.Contains(indexes, i) || len(indexes) > 1) {
			staying[m.Domain]++ // the catalog counts a shard that is moving until its own receipt comes
		}
	}
	now, ours := time.Now(), f.share(roster)
	for _, m := range roster.Members {
		slot, listed := slots[m.ID]
		if m.Role != storage.Host || !m.Up || m.Avoided || m.Lost || m.Draining || listed && !g.Shards[slot].Missing ||
			piece.Room(rpc.Health{Used: m.Used, Capacity: m.Capacity}, g.Placed) < size {
			continue
		}
		c := &candidate{Member: m, foreign: !ours(m.ID), slot: -1}
		f.price(c, size, now)
		if listed {
			c.slot, c.tries = slot, 1 // it has lost a shard of this bundle before
		}
		hosts = append(hosts, c)
	}
	return hosts, staying
}

// share divides the hosts among the stagers, and returns a test for those of this stager.
//
// A stager sees only its own load. If it chose from all hosts, one of its 30 would nearly
// always be busy with another stager's shard, which doubles the bundle's time. Within
// its own share it knows which hosts are idle, and only it has to learn which are slow.
func (f *Fleet) share(roster *remote.Roster) func(catalog.NodeID) bool {
	var stagers, rank uint64
	for _, m := range roster.Members {
		if m.Role == storage.Stager && m.Up {
			stagers++
			if f.Self != nil && m.ID == f.Self() {
				rank = stagers
			}
		}
	}
	return func(host catalog.NodeID) bool {
		// Fibonacci hashing divides evenly, even if the ids follow a pattern of failure domains.
		share, _ := bits.Mul64(uint64(host)*0x9e3779b97f4a7c15, stagers)
		return rank == 0 || share+1 == rank
	}
}

// price sets a host's cost from its expected time, which covers speed and load. A random
// factor spreads data over all hosts that are about as good, since otherwise every
// stager would fill the same best 30. A fuller host costs more, so that hosts of
// different sizes fill at about the same time.
func (f *Fleet) price(c *candidate, size int64, now time.Time) {
	fullness := float64(c.Used) / float64(c.Capacity)
	c.cost = (f.puts.expect(c.Name, size, now) + jitter) * (1 + rand.Float64()/2 + fullness/2)
	if c.foreign {
		c.cost *= 1.6 // it now ranks after an idle host of our share, and before a busy one
	}
}

// cheapest returns the best free host that allowed accepts, or nil.
// pending says that a host was passed over only because its pause has not ended.
func cheapest(hosts []*candidate, now time.Time, allowed func(*candidate) bool) (best *candidate, pending bool) {
	for _, c := range hosts {
		better := best == nil || c.tries < best.tries || c.tries == best.tries && c.cost < best.cost
		switch {
		case c.taken || c.tries >= maxHostTries || !better || !allowed(c):
		case now.Before(c.retryAt):
			pending = true
		default:
			best = c
		}
	}
	return best, pending
}
