package repair

import (
	"context"
	"errors"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/shardindex"
)

// survey fills a tally from the index, with the result that tally.add would give for every generation, but without
// reading most of their rows.
//
// It goes through the index's lists for the hosts that are not well, and so learns how many shards each bundle lacks.
// That is enough to count a plain bundle: one that is placed, is readable without any one failure domain, and has room
// for its repair. It reads the rows of the others, and of the weakest plain ones, which go into the queue.
type survey struct {
	*tally
	// roomy is set if the targets could take more than 30 shards of one bundle. Every repair then has a host to go to.
	roomy   bool
	lacks   []lack                       // for the bucket that is being counted, by offset
	weakest [storage.Shards + 1][]uint64 // the first plain bundles that can be repaired, by shards within reach less a carrier's lead
}

func newSurvey(p *fleet.Picture) *survey {
	return &survey{tally: newTally(p), roomy: !p.CutOff && p.RoomForBundle() > storage.Shards, lacks: make([]lack, shardindex.BucketGens)}
}

// lack sums up what is wrong with one bundle's shards.
type lack struct {
	away   uint8 // how many shards are out of reach
	waits  bool  // some shard needs replacing or moving
	ready  bool  // that can start now, without waiting for an inventory
	unread bool  // the index cannot tell, so the bundle's row must be read
}

var errOutageEased = errors.New("hosts have come back since the survey began")

// survey judges every generation by p. It gives up with errOutageEased if p shows an outage that has eased since.
func (s *Surveyor) survey(ctx context.Context, p *fleet.Picture) (*tally, error) {
	if err := s.index.CatchUp(ctx); err != nil {
		return nil, err
	}
	if domains := shardindex.DomainsOf(p); !s.domains.Equal(domains) {
		s.domains = domains
	}
	s.reach = shardindex.ReachOf(p, s.reach)
	found := newSurvey(p)
	found.unreadShards = s.changes.Unread()
	for _, first := range s.index.Buckets() {
		if outageEased(p, s.picture()) {
			return nil, errOutageEased
		}
		var unread []uint64
		s.index.With(first, func(b *shardindex.Bucket) {
			b.CountShares(s.domains)
			unread = found.count(b)
			if p.HasDomains() {
				found.DomainMargin = min(found.DomainMargin, b.DomainMargin(s.reach))
			}
		})
		if err := s.tenure.ReadGenerations(ctx, unread, found.add); err != nil {
			return nil, err
		}
	}
	if err := s.tenure.Read(found.excuseCarriers); err != nil {
		return nil, err
	}
	weakest := slices.Concat(found.weakest[:]...)
	weakest = weakest[:min(len(weakest), dispatch.MaxWaiting)]
	slices.Sort(weakest)
	err := s.tenure.ReadGenerations(ctx, weakest, func(v *catalog.View, g *storage.Generation) {
		if job, ok := plan.Job(p, g, leaderapi.Repair); ok {
			found.addRepair(v, job)
		}
	})
	found.trim()
	return found.tally, err
}

// outageEased reports whether an earlier picture had enough hosts out of reach to make bundles unreadable, and p has at
// most half as many. A survey of such an outage reads most rows, for minutes, and repair and the status would wait for
// a result that is wrong by then. Asking for half bounds how often a survey starts again.
func outageEased(earlier, p *fleet.Picture) bool {
	then, now := 0, 0
	for i := range p.Nodes {
		is, was := &p.Nodes[i], earlier.Node(catalog.NodeID(i))
		if is.Role != storage.Host || is.BootID == 0 || is.Lost && was.Lost {
			continue
		}
		if !was.InReach() {
			then++
		}
		if !is.InReach() {
			now++
		}
	}
	return then > storage.Shards-storage.ShardsNeeded && 2*now <= then
}

// count tallies a bucket's plain bundles, and returns the others, whose rows must be read.
func (s *survey) count(b *shardindex.Bucket) (unread []uint64) {
	p := s.p
	// A domain is vital if some bundle cannot be rebuilt without it. Once this survey has found that of every domain, no
	// further row has to be read to look for one.
	mayBeVital := slices.ContainsFunc(p.Nodes, func(n fleet.Node) bool { return n.Site != "" && !n.Gone && !s.Vital[n.Site] })
	plain := func(near int, share uint8) bool {
		crowded := int(share) > p.DomainCap && len(p.TargetsByDomain) > 1
		return !crowded && near >= storage.ShardsNeeded && (!mayBeVital || near-int(share) >= storage.ShardsNeeded)
	}
	if !s.addUpLacks(b) && b.Unsettled == 0 && plain(storage.Shards, b.Share) {
		return nil
	}
	defer clear(s.lacks)
	for _, bundle := range b.Bundles {
		lacks, gen := &s.lacks[bundle.Offset], b.First+uint64(bundle.Offset)
		near := storage.Shards - int(lacks.away)
		if lacks.unread || bundle.Unsettled || lacks.waits && !s.roomy || !plain(near, bundle.Share) {
			lacks.unread, unread = true, append(unread, gen)
			continue
		}
		if near < storage.Shards && !bundle.Superseded {
			s.Short[near]++
		}
		if lacks.waits {
			s.Waiting++
			s.WaitingBytes += int64(bundle.Size)
		}
		if bundle.Carrier {
			near = storage.ShardsNeeded + dispatch.CarrierRank(near-storage.ShardsNeeded)
		}
		if lacks.ready && len(s.weakest[near]) < dispatch.MaxWaiting {
			s.weakest[near] = append(s.weakest[near], gen)
		}
	}
	for id := range s.Draining {
		if h := b.Hosts[id]; h != nil {
			for _, offset := range h.Sound {
				if !s.lacks[offset].unread {
					s.Draining[id]++
				}
			}
		}
	}
	return unread
}

// addUpLacks fills s.lacks for a bucket, and reports whether any bundle lacks anything.
func (s *survey) addUpLacks(b *shardindex.Bucket) (found bool) {
	add := func(offsets []uint16, each lack) {
		if each == (lack{}) {
			return
		}
		for _, offset := range offsets {
			sum := &s.lacks[offset]
			*sum, found = lack{sum.away + each.away, sum.waits || each.waits, sum.ready || each.ready, sum.unread || each.unread}, true
		}
	}
	for id, h := range b.Hosts {
		add(h.Missing, lack{away: 1, waits: true, ready: !s.p.Node(id).Awaited})
		// On a host that awaits its inventory, whether a shard counts depends on when it was written. If the oldest and
		// the newest differ in that, only the rows can tell.
		oldest, newest := s.lackOf(storage.Piece{Node: id, NodeStarts: h.LeastStarts}), s.lackOf(storage.Piece{Node: id, NodeStarts: h.MostStarts})
		oldest.unread = oldest != newest
		add(h.Sound, oldest)
	}
	for gen := range s.unreadShards {
		if gen >= b.First && gen-b.First < uint64(len(s.lacks)) {
			add([]uint16{uint16(gen - b.First)}, lack{unread: true})
		}
	}
	return found
}

// lackOf is what one sound shard adds to the lack of its bundle.
func (s *survey) lackOf(shard storage.Piece) (l lack) {
	if !s.p.Reaches(shard) {
		l.away = 1
	}
	l.waits = !s.p.MayCount(shard) || s.p.Node(shard.Node).Draining
	l.ready = l.waits
	return l
}
