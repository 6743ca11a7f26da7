package shardio

import (
	"cmp"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// candidate is a host that may take a shard of the bundle being placed.
type candidate struct {
	*remote.Member
	domain   *domain
	expected float64 // the seconds that a shard should take
	cost     float64 // lower is better
	foreign  bool    // it is in another stager's share of the hosts; see share
	taken    bool    // it has, or is being sent, a shard
	slot     int     // the only shard that it may take, because the catalog lists that one as missing from it; or -1 for any
	tries    int     // how many sends to it have failed or been overtaken
	broke    bool    // one of those has failed
	failed   bool    // it has stalled until a send's time was up, or more than one has failed
	retryAt  time.Time
}

// maxHostTries bounds how often one placement tries the same host when there are no others.
const maxHostTries = 4

// candidates lists the hosts that may take a shard of g, and the failure domains of those and of g's other hosts.
func (f *Fleet) candidates(roster *remote.Roster, g storage.Generation, indexes []int, size int64) (hosts []*candidate, all domains) {
	slots := map[catalog.NodeID]int{}
	for i, p := range g.Shards {
		slots[p.Node] = i
		switch m, _ := roster.Member(p.Node); {
		case !m.Counts(p):
		case !slices.Contains(indexes, i):
			all.of(m.Domain).staying++
		case len(indexes) > 1:
			all.of(m.Domain).leaving++
		}
	}
	now, ours := time.Now(), f.share(roster)
	for i := range roster.Members {
		m := &roster.Members[i]
		slot, listed := slots[m.ID]
		if m.Role != storage.Host || !m.Up || m.Avoided || m.Lost || m.Draining || listed && !g.Shards[slot].Missing ||
			!HasRoom(rpc.Health{Used: m.Used, Capacity: m.Capacity}, &g) {
			continue
		}
		c := &candidate{Member: m, domain: all.of(m.Domain), foreign: !ours(m.ID), slot: -1}
		c.domain.candidates++
		f.price(c, size, now)
		if listed {
			c.slot, c.tries = slot, 1 // it has lost a shard of this bundle before, so other hosts come first
		}
		hosts = append(hosts, c)
	}
	return hosts, all
}

// share divides the hosts among the stagers, and returns a function that reports whether a host is in this stager's
// share.
//
// A stager sees only the load that it causes itself. If it chose from all hosts, one of its 30 would nearly always
// be busy with another stager's shard, which doubles the time to place the bundle. Within its own share it knows
// which hosts are idle, and no other stager has to learn which of them are slow.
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

// price sets a host's cost, starting from the time that it is expected to take at its speed and load. A random
// factor spreads the data over all hosts that are about as good, since otherwise every stager would fill the same
// best 30. A fuller host costs more, so that hosts of different sizes fill up at about the same time.
func (f *Fleet) price(c *candidate, size int64, now time.Time) {
	fullness := float64(c.Used) / float64(c.Capacity)
	c.expected = f.puts.expect(c.Name, size, now)
	c.cost = (c.expected + jitter) * (1 + rand.Float64()/2 + fullness/2)
	if c.foreign {
		c.cost *= 1.6 // this ranks it after an idle host of this stager's share, and before a busy one
	}
}

// noteFailure counts a failed send against a host, and sees to it that each host which has not failed is left a try. A bad host can
// overtake a sound one again and again, and fail only afterwards.
//
// One send that breaks off is forgiven. Trying that host again costs little, and otherwise it would come after all the
// hosts that stall, since those are overtaken before they can fail.
func noteFailure(hosts []*candidate, host *candidate, err error) {
	host.failed, host.broke = host.failed || host.broke || errors.Is(err, errStalled), true
	for _, c := range hosts {
		if !c.failed {
			c.tries = min(c.tries, maxHostTries-1)
		}
	}
}

// isBetter puts a host that has not failed first, and then one that has been tried less often.
func (c *candidate) isBetter(other *candidate) bool {
	if c.failed != other.failed {
		return other.failed
	}
	return cmp.Or(cmp.Compare(c.unforgiven(), other.unforgiven()), cmp.Compare(c.cost, other.cost)) < 0
}

// unforgiven is the host's tries, less the one that noteFailure has forgiven.
func (c *candidate) unforgiven() int {
	if c.broke && !c.failed {
		return c.tries - 1
	}
	return c.tries
}

// cheapest returns the best host that has no shard yet and that allowed accepts, or nil. pending reports that some host
// was skipped only because it is still pausing after a failure.
func cheapest(hosts []*candidate, now time.Time, allowed func(*candidate) bool) (best *candidate, pending bool) {
	for _, c := range hosts {
		better := best == nil || c.isBetter(best)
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
