package dispatch

import (
	"cmp"
	"time"

	"granary/internal/catalog"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
)

const (
	fullBundle = 64 << 20
	busyFor    = 2 * time.Second // how long the hub counts as busy after a push or a pull
)

// limits bounds the jobs that run at once, and the rate of those that can wait.
type limits struct {
	memory [kinds]int64                              // for each kind of job, over all stagers
	rate   int64                                     // bytes a second
	suits  func(catalog.NodeID, leaderapi.Kind) bool // whether a stager may run a kind of job
	failed func(catalog.NodeID, leaderapi.Kind) bool // whether it cannot be expected to finish one that it has
}

// limitsFor keeps about seven shards in flight to each host. That covers a round trip and a slow tail, and is not so
// many that every shard looks late. Repair gets half as much, and less again if it has to yield to users.
// Patching spares the hosts, so only the stagers' memory limits it.
// Hosts that take no shards count for checks and for the rate, since their shards must still be read.
// bandwidth is the operator's cap on the rate, or zero.
func limitsFor(p *fleet.Picture, bandwidth int64, yield bool) limits {
	hosts := int64(p.TargetHosts)
	place := max(hosts/4, 8) * fullBundle
	readable := hosts + int64(p.ReadOnlyHosts)
	repair, check, rate := place/2, max(readable/4, 8)*fullBundle/2, cmp.Or(bandwidth, max(readable, 1)*hostBudget)
	if yield {
		repair, check, rate = repair*busyThirds/3, check*busyThirds/3, rate*busyThirds/3
	}
	return limits{
		memory: [kinds]int64{leaderapi.Copy: place, leaderapi.Place: place, leaderapi.Repair: repair,
			leaderapi.Recheck: check / 2, leaderapi.Audit: check, leaderapi.Compact: repair / 2,
			leaderapi.Recode: repair},
		rate: rate,
		// The catalog accepts no work from a lost stager, and no copy from one that is not a target.
		suits: func(stager catalog.NodeID, kind leaderapi.Kind) bool {
			n := p.Node(stager)
			return n.ID != 0 && !n.Lost && (kind != leaderapi.Copy || n.Target)
		},
		failed: func(stager catalog.NodeID, kind leaderapi.Kind) bool {
			n := p.Node(stager)
			return n.Lost || n.Unwritable && kind == leaderapi.Copy
		},
	}
}

// limits returns the limits of this moment. The caller has locked d.mu.
func (d *Dispatcher) limits(now time.Time) limits {
	busy := now.Sub(d.tenure.Activity.Last()) < busyFor
	return limitsFor(d.picture(), d.bandwidth, busy && !d.queue.urgent())
}
