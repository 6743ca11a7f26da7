package fleet

import (
	"math/rand/v2"
	"time"

	"granary/internal/catalog"
	"granary/internal/cluster"
	"granary/internal/rpc"
	"granary/internal/store"
)

// candidate is a host that may take a shard of the bundle being placed.
type candidate struct {
	cluster.Member
	cost    float64 // lower is better
	taken   bool    // it has, or is being sent, a shard
	tries   int     // that came to nothing
	retryAt time.Time
}

// maxHostTries bounds how often one placement goes back to a host, for want of others.
const maxHostTries = 4

// candidates lists the hosts that may take a shard of g, and counts by failure
// domain the shards that stay where they are.
func (f *Fleet) candidates(roster *cluster.Roster, g catalog.Generation, indexes []int, size int64) (hosts []*candidate, staying map[string]int) {
	moving := map[int]bool{}
	for _, i := range indexes {
		moving[i] = true
	}
	staying = map[string]int{}
	holds := map[catalog.NodeID]catalog.Piece{}
	for i, p := range g.Shards {
		holds[p.Node] = p
		if m, _ := roster.Member(p.Node); m.Counts(p) && (!moving[i] || len(indexes) > 1) {
			staying[m.Domain]++ // the catalog counts a shard that is moving until its own receipt comes
		}
	}
	now := time.Now()
	for _, m := range roster.Members {
		p, holder := holds[m.ID]
		if m.Role != catalog.Host || !m.Up || m.Lost || m.Draining || holder && !p.Missing ||
			store.Room(rpc.Health{Used: m.Used, Capacity: m.Capacity}, g.Placed) < size {
			continue
		}
		c := &candidate{Member: m, cost: f.cost(m, size, now)}
		if holder {
			c.tries = 1 // it has lost a shard of this bundle before
		}
		hosts = append(hosts, c)
	}
	return hosts, staying
}

// cost is the expected time, which covers speed and load. A random factor
// spreads data over all hosts that are about as good, where taking the best 30
// would make every stager fill the same ones. A fuller host costs more, so that
// hosts of different sizes fill at about the same time.
func (f *Fleet) cost(m cluster.Member, size int64, now time.Time) float64 {
	if f.blind() {
		return rand.Float64()
	}
	fullness := float64(m.Used) / float64(m.Capacity)
	return (f.puts.expect(m.Name, size, now) + jitter) * (1 + rand.Float64()/2 + fullness/2)
}

// cheapest returns the best free host that allowed accepts, or nil. If pending, one will be free after a pause.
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
