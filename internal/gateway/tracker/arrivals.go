package tracker

import (
	"net/netip"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"granary/internal/format/peering"
	"granary/internal/must"
)

const (
	// Arrivals further apart than longestPause are not of one release.
	longestPause = 10 * time.Minute
	// pausesWaited is how many times its longest pause so far a swarm expects another server.
	pausesWaited = 8
	mostRecalled = 4096
)

// arrivals recalls when servers came to each swarm, also after all have left it. In a release that is
// spread over time, those that are done then stay for the next, which would otherwise use the hub.
type arrivals struct {
	bySwarm *simplelru.LRU[peering.SwarmID, arrival]
}

type arrival struct {
	at    time.Time
	from  netip.Addr
	pause time.Duration // the longest between two machines
}

// add records a server that lacks parts. Pulls that follow each other on one machine are no release.
func (as *arrivals) add(now time.Time, id peering.SwarmID, from netip.Addr) {
	if as.bySwarm == nil {
		as.bySwarm = must.Get(simplelru.NewLRU[peering.SwarmID, arrival](mostRecalled, nil))
	}
	next := arrival{at: now, from: from}
	if last, ok := as.bySwarm.Get(id); ok && now.Sub(last.at) < longestPause {
		next.pause = last.pause
		if from != last.from {
			next.pause = max(last.pause, now.Sub(last.at))
		}
	}
	as.bySwarm.Add(id, next)
}

// expected reports whether another server is likely to come.
func (as *arrivals) expected(now time.Time, id peering.SwarmID) bool {
	if as.bySwarm == nil {
		return false
	}
	last, ok := as.bySwarm.Peek(id)
	return ok && now.Sub(last.at) < min(pausesWaited*last.pause, longestPause)
}
