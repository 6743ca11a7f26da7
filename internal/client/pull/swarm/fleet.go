package swarm

import (
	"context"
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/client/hubapi"
	"granary/internal/clock"
	"granary/internal/format/peering"
	"granary/internal/must"
)

const (
	// greetEvery is the least time between two greetings of one source. With the longest gap between announces, it is
	// less than idleTime.
	greetEvery = idleTime / 4
	// These say how long a fleet's member does without a source that it cannot reach, or that has sent wrong bytes.
	avoidUnreachable = time.Minute
	avoidLiar        = time.Hour
	// retryFleetAfter is the longest pause after an announce that failed.
	retryFleetAfter = 10 * time.Second
)

// fleet is a follower's membership of the servers that follow the same revision. It has no parts. The tracker deals out
// its stripes and sources all the same, and the follower keeps its connections to those open. When the next commit comes,
// each member therefore knows what to fetch from the hub and whom to ask for the rest, without a word to anybody.
//
// A fleet's ticket opens no part. Each session still gets its own, while its first parts are on their way from the hub.
type fleet struct {
	membership
	stop    func()
	orders  atomic.Pointer[peering.Orders]
	avoided *lru.Cache[peering.Key, time.Time] // until when
}

func joinFleet(n *Node) *fleet {
	f := &fleet{membership: membership{node: n, id: sha256.Sum256([]byte("fleet " + n.cfg.Fleet))},
		avoided: must.Get(lru.New[peering.Key, time.Time](peering.MaxListed))}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { f.run(ctx) })
	f.stop = func() {
		cancel()
		running.Wait()
	}
	return f
}

func (f *fleet) run(ctx context.Context) {
	defer f.leave()
	var greeted map[peering.Key]time.Time
	for next := time.Now(); clock.Sleep(ctx, time.Until(next)) == nil; {
		orders, err := f.announce(ctx, f.report(greeted))
		if err != nil {
			// Orders outlast a hub that is out of reach, since the other members keep theirs too.
			if !hubapi.Transient(err) {
				f.orders.Store(nil)
				if ctx.Err() == nil {
					f.grant.Store(nil)
				}
			}
			next = time.Now().Add(retryFleetAfter - rand.N(retryFleetAfter/2))
			continue
		}
		next = time.Now().Add(orders.Again - rand.N(max(orders.Again/4, 1)))
		f.orders.Store(&orders)
		greeted = f.greet(ctx, orders.Sources, greeted)
	}
}

func (f *fleet) report(greeted map[peering.Key]time.Time) peering.Report {
	report := peering.Report{Idle: true, Avoid: slices.DeleteFunc(f.avoided.Keys(), func(key peering.Key) bool { return !f.avoids(key) }),
		Using: slices.DeleteFunc(slices.Collect(maps.Keys(greeted)), f.avoids)}
	if last := f.orders.Load(); last != nil {
		report.Duties = &last.Duties
	}
	return report
}

// greet greets the sources that are due. It is given when each was last greeted, and returns that anew.
func (f *fleet) greet(ctx context.Context, sources []peering.Source, before map[peering.Key]time.Time) map[peering.Key]time.Time {
	var greeting sync.WaitGroup
	defer greeting.Wait()
	greeted := map[peering.Key]time.Time{}
	for _, source := range sources[:min(len(sources), peering.MaxListed)] {
		greeted[source.Key] = before[source.Key]
		if time.Since(before[source.Key]) >= greetEvery {
			greeted[source.Key] = time.Now()
			greeting.Go(func() {
				if f.node.connections.greet(ctx, source) != nil {
					f.avoid(source.Key, avoidUnreachable)
				}
			})
		}
	}
	return greeted
}

// avoid does nothing if f is nil.
func (f *fleet) avoid(key peering.Key, howLong time.Duration) {
	if f != nil {
		f.avoided.Add(key, time.Now().Add(howLong))
	}
}

func (f *fleet) avoids(key peering.Key) bool {
	until, _ := f.avoided.Peek(key)
	return time.Now().Before(until)
}

// inheritance returns the orders with which a new session begins. There are none if f is nil.
func (f *fleet) inheritance() (_ peering.Orders, ok bool) {
	if f == nil {
		return peering.Orders{}, false
	}
	last := f.orders.Load()
	if last == nil {
		return peering.Orders{}, false
	}
	// A ward is tried even if it is avoided, since that is how a plan finds out that it must cover for it.
	sources := slices.DeleteFunc(slices.Clone(last.Sources), func(s peering.Source) bool {
		return f.avoids(s.Key) && !slices.ContainsFunc(last.Wards, func(w peering.Ward) bool { return w.Key == s.Key })
	})
	return peering.Orders{Duties: last.Duties, Sources: sources, Wards: last.Wards}, true
}

// IsInLargeSite reports whether so many followers share this one's link to the hub that their recipes would take a good part of it.
// Each has about a 600th of a step's patch.
func (n *Node) IsInLargeSite() bool {
	const least = 100
	f := n.fleet.Load()
	if f == nil || n.cfg.Site == "" {
		return false
	}
	orders := f.orders.Load()
	return orders != nil && orders.Needy >= least // A fleet's members are never done.
}
