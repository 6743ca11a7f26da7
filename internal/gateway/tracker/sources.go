package tracker

import (
	"slices"

	"granary/internal/format/peering"
)

const (
	// insideSources is how many servers of its own rack a member fetches from.
	insideSources = 12
	// outsideSources is how many other racks an importer fetches from.
	outsideSources = 4
	// mostWards is how many members in a row can fall silent before their stripes must wait for the tracker.
	mostWards = 3
	// lookAhead bounds the search for a source in one ring.
	lookAhead = 16
)

// reaches reports whether m can be told of another member. local says that m called from this machine. Any other caller would take
// a loopback address for its own.
func (m *member) reaches(other *member, local bool) bool {
	return other != nil && other != m && (local || !other.addr.Addr().IsLoopback())
}

// wards lists the members that follow m in the first ring of its rack, as far as the last that has duties. The member before each
// is its *deputy*, so exactly one covers for it, and that one needs no leave. Only followers are deputies, since a single pull takes
// long enough for the tracker to notice, and only if others can fetch from them.
func (s *swarm) wards(m *member, local bool) (list []peering.Ward) {
	if !m.follows || !m.addr.IsValid() {
		return nil
	}
	r, withDuties := s.racks[m.rack], 0
	for other := range r.ring.from(m.key[:], 0) {
		if m.reaches(other, local) && len(list) < mostWards {
			imports := r.importers.of(other)
			list = append(list, peering.Ward{Key: other.key, Duties: peering.Duties{Import: imports, Hub: imports & s.hubFetchers.of(r)}})
			if imports != 0 {
				withDuties = len(list)
			}
		}
	}
	return list[:withDuties]
}

// sources lists whom m should fetch from: its wards and some other members of its rack, and in a few other racks the importers of the
// stripes that it or its first ward imports. An importer that fetches from the hub comes with those that may cover for it.
func (s *swarm) sources(m *member, imports peering.Stripes, wards []peering.Ward, local bool) (list []peering.Source) {
	usable := func(other *member) bool { return m.reaches(other, local) && !slices.Contains(m.avoid, other) }
	add := func(other *member) bool {
		source := peering.Source{Key: other.key, Addr: other.addr, Outside: other.rack != m.rack}
		if len(list) == peering.MaxListed || slices.Contains(list, source) {
			return false
		}
		list = append(list, source)
		return true
	}
	for _, w := range wards {
		add(s.members[w.Key]) // Even one that it avoids, or a fleet's member could not tell in the next step whether that is silent.
	}
	own := s.racks[m.rack]
	for n := min(len(list), 1); own != nil && n < insideSources; n++ {
		for other := range own.ring.from(m.key[:], n) {
			if usable(other) && add(other) {
				break
			}
		}
	}
	if len(wards) > 0 {
		imports |= wards[0].Import
	}
	var taken []*rack
	for n := 0; imports != 0 && n < outsideSources; n++ {
		for r := range s.ring.from([]byte(m.rack), n) {
			if r == own || slices.Contains(taken, r) {
				continue
			}
			for _, other := range s.feeds(r, imports, m.follows) {
				if usable(other) {
					add(other)
				}
			}
			taken = append(taken, r)
			break
		}
	}
	return list
}

// feeds lists the members of a rack that other racks fetch these stripes from.
func (s *swarm) feeds(r *rack, stripes peering.Stripes, withDeputies bool) (list []*member) {
	for stripe, assignment := range r.importers {
		if importer := assignment.assignee; importer != nil && stripes&peering.StripeOf(stripe) != 0 {
			list = append(list, importer)
			for n := 0; n < mostWards && withDeputies && s.hubFetchers[stripe].assignee == r; n++ {
				list = append(list, r.ring.before(list[len(list)-1].key[:], 0))
			}
		}
	}
	return list
}
