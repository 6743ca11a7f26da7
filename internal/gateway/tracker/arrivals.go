package tracker

import (
	"net/netip"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"granary/internal/format/peering"
	"granary/internal/must"
)

const (
	// Servers that arrive more than longestPause apart are not taken to belong to the same release.
	longestPause = 10 * time.Minute
	// After each arrival, another is expected for pauseFactor times the longest pause between arrivals so far.
	pauseFactor         = 8
	maxSwarmsRemembered = 4096
)

// arrivals remembers when servers joined each swarm, even after all of them have left it. If a release reaches the
// servers one after another, the tracker can then tell those that have finished to stay for the next one, which would
// otherwise have to fetch everything from the hub.
type arrivals struct {
	bySwarm *simplelru.LRU[peering.SwarmID, arrival]
}

type arrival struct {
	at    time.Time
	from  netip.Addr
	pause time.Duration // the longest time so far between the arrivals of two different machines
}

// add records the arrival of a server that lacks parts. The time between two pulls on the same machine does not count
// as a pause, since that is no sign of a release.
func (as *arrivals) add(now time.Time, id peering.SwarmID, from netip.Addr) {
	if as.bySwarm == nil {
		as.bySwarm = must.Get(simplelru.NewLRU[peering.SwarmID, arrival](maxSwarmsRemembered, nil))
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
	return ok && now.Sub(last.at) < min(pauseFactor*last.pause, longestPause)
}
