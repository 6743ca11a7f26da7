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
	// lookAhead bounds the search for a source in one ring.
	lookAhead = 16
)

// sources lists whom m should fetch from: some members of its rack, and in a few other racks the importers of the
// stripes that m imports. local says that m called from this machine.
func (s *swarm) sources(m *member, imports peering.Stripes, local bool) (list []peering.Source) {
	// A member with a loopback address is listed only to callers on the same machine. Any other would call itself.
	usable := func(other *member) bool {
		return other != nil && other != m && !slices.Contains(m.avoid, other) && (local || !other.addr.Addr().IsLoopback())
	}
	add := func(other *member) bool {
		source := peering.Source{Key: other.key, Addr: other.addr, Outside: other.rack != m.rack}
		if len(list) == peering.MaxListed || slices.Contains(list, source) {
			return false
		}
		list = append(list, source)
		return true
	}
	own := s.racks[m.rack]
	for n := 0; own != nil && n < insideSources; n++ {
		for other := range own.ring.from(m.key[:], n) {
			if usable(other) && add(other) {
				break
			}
		}
	}
	var taken []*rack
	for n := 0; imports != 0 && n < outsideSources; n++ {
		for r := range s.ring.from([]byte(m.rack), n) {
			if r == own || slices.Contains(taken, r) {
				continue
			}
			for stripe, assignment := range r.importers {
				if imports&peering.StripeOf(stripe) != 0 && usable(assignment.assignee) {
					add(assignment.assignee)
				}
			}
			taken = append(taken, r)
			break
		}
	}
	return list
}
