package upkeep

import (
	"context"
	"errors"
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// survey fills a tally from the index, with the result that tally.add would give for every generation.
//
// It goes through the lists of the hosts that are not well, and so learns how many shards each bundle lacks. That
// settles a plain bundle: one that is placed, readable without any one failure domain, and has room for its repair.
// It reads the rows of the others, and of the weakest plain ones, which go into the queue.
type survey struct {
	*tally
	roomy   bool                         // every bundle that needs a host can have one
	lacks   []lack                       // by offset, for the bucket in hand
	weakest [storage.Shards + 1][]uint64 // the first plain bundles that can be repaired, by shards within reach
}

// lack is what one bundle's shards add up to.
type lack struct {
	away   uint8 // shards that are out of reach
	waits  bool  // some shard needs replacing or moving
	ready  bool  // and that can start now
	unread bool  // only the bundle's row can tell
}

var errRecovered = errors.New("hosts have come back since the census began")

// survey gives up with errRecovered if p shows an outage that has eased since.
func (l *leader) survey(ctx context.Context, p *picture) (*tally, error) {
	x, err := l.currentIndex(ctx)
	if err != nil {
		return nil, err
	}
	s := &survey{tally: newTally(p), roomy: p.roomy(), lacks: make([]lack, bucketGens)}
	domains := p.domainMap()
	if x.domains == nil || !maps.Equal(x.domains.of, domains.of) { // only one census runs at a time
		x.domains = domains
	}
	for _, first := range x.firsts() {
		if l.picture.Load().recoveredFrom(p) {
			return nil, errRecovered
		}
		var unread []uint64
		x.with(first, func(b *bucket) {
			b.countShares(x.domains)
			unread = s.count(b)
		})
		if err := l.readGens(ctx, unread, s.add); err != nil {
			return nil, err
		}
	}
	weakest := slices.Concat(s.weakest[:]...)
	weakest = weakest[:min(len(weakest), maxWaiting)]
	slices.Sort(weakest)
	err = l.readGens(ctx, weakest, func(_ *catalog.View, g *storage.Generation) {
		if job, ok := p.plan(g, leaderapi.Repair); ok {
			s.addRepair(job)
		}
	})
	s.trim()
	return s.tally, err
}

// recoveredFrom reports whether an earlier picture had enough hosts out of reach to make bundles unreadable, and
// this one has at most half as many. A census of such an outage reads most rows, for minutes, and repair and the
// status would wait for a result that is wrong by then. Asking for half bounds how often a census starts again.
func (p *picture) recoveredFrom(earlier *picture) bool {
	then, now := 0, 0
	for i := range p.nodes {
		is, was := &p.nodes[i], earlier.node(catalog.NodeID(i))
		if is.Role != storage.Host || is.BootID == 0 || is.Lost && was.Lost {
			continue
		}
		if !was.inReach() {
			then++
		}
		if !is.inReach() {
			now++
		}
	}
	return then > storage.Shards-storage.ShardsNeeded && 2*now <= then
}

func (n *standing) inReach() bool { return n.up && n.Verified && !n.Lost }

// roomy reports whether the targets could take more than 30 shards of one bundle. Then picture.room is never zero.
func (p *picture) roomy() bool {
	var nothing storage.Generation
	return !p.cutOff && p.room(&nothing) > storage.Shards
}

// count tallies a bucket's plain bundles, and returns the others.
func (s *survey) count(b *bucket) (unread []uint64) {
	p := s.p
	// Once every domain is known to be vital, no bundle can add to that.
	mayBeVital := slices.ContainsFunc(p.nodes, func(n standing) bool { return n.site != "" && !n.gone && !s.vital[n.site] })
	plain := func(near int, share uint8) bool {
		crowded := int(share) > p.domainCap && len(p.targets) > 1
		return !crowded && near >= storage.ShardsNeeded && (!mayBeVital || near-int(share) >= storage.ShardsNeeded)
	}
	if !s.addUpLacks(b) && b.unsettled == 0 && plain(storage.Shards, b.share) {
		return nil
	}
	defer clear(s.lacks)
	for _, bundle := range b.bundles {
		lacks, gen := &s.lacks[bundle.offset], b.first+uint64(bundle.offset)
		near := storage.Shards - int(lacks.away)
		if lacks.unread || bundle.unsettled || lacks.waits && !s.roomy || !plain(near, bundle.share) {
			lacks.unread, unread = true, append(unread, gen)
			continue
		}
		if near < storage.Shards && !bundle.superseded {
			s.short[near]++
		}
		if lacks.waits {
			s.waiting++
			s.bytes += int64(bundle.size)
		}
		if lacks.ready && len(s.weakest[near]) < maxWaiting {
			s.weakest[near] = append(s.weakest[near], gen)
		}
	}
	for id := range s.draining {
		if h := b.hosts[id]; h != nil {
			for _, offset := range h.sound {
				if !s.lacks[offset].unread {
					s.draining[id]++
				}
			}
		}
	}
	return unread
}

// addUpLacks fills s.lacks, and reports whether any bundle has one.
func (s *survey) addUpLacks(b *bucket) (found bool) {
	add := func(offsets []uint16, each lack) {
		if each == (lack{}) {
			return
		}
		for _, offset := range offsets {
			sum := &s.lacks[offset]
			*sum, found = lack{sum.away + each.away, sum.waits || each.waits, sum.ready || each.ready, sum.unread || each.unread}, true
		}
	}
	for id, h := range b.hosts {
		add(h.missing, lack{away: 1, waits: true, ready: !s.p.node(id).awaited})
		// On a host that awaits its inventory, a shard's standing depends on when it was written.
		oldest, newest := s.lackOf(storage.Piece{Node: id, NodeStarts: h.leastStarts}), s.lackOf(storage.Piece{Node: id, NodeStarts: h.mostStarts})
		oldest.unread = oldest != newest
		add(h.sound, oldest)
	}
	return found
}

func (s *survey) lackOf(shard storage.Piece) (l lack) {
	if !s.p.reaches(shard) {
		l.away = 1
	}
	l.waits = !s.p.holds(shard) || s.p.node(shard.Node).Draining
	l.ready = l.waits
	return l
}
