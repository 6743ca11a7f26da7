package tracker

import (
	"math/bits"
	"time"

	"granary/internal/format/peering"
)

const (
	// A server is starved of a stripe if it lacks parts of it and has had nothing to fetch for a while. It may then
	// take the stripe over, but only once the assignee has had it for firstProtection. That time doubles with each
	// takeover, up to maxDoublings times, so that a slow hub is not asked for the same parts again and again.
	firstProtection = time.Second
	maxDoublings    = 3
	// excusedProtection applies instead if the assignee says that it is itself waiting for the hub. It is limited, since
	// that may be a lie. It does not run while most stripes are being waited for, as they are behind a slow link.
	excusedProtection = 30 * time.Second
	// handover is how long a tracker that has taken a swarm over reserves each stripe for the server that had it
	// before.
	handover = 2 * importerGap
	// A fleet's members arrive in a new swarm with their stripes too. Those are reserved only until none has come for
	// gatherGap, since everybody waits for the stripe of one that stays away.
	gatherGap = 300 * time.Millisecond
)

// assignments says who is responsible for each stripe. Within a rack that is the member that imports the stripe. Within
// a swarm it is the rack that may fetch the stripe from the hub.
type assignments[T comparable] [peering.NumStripes]assignment[T]

type assignment[T comparable] struct {
	assignee  T
	ousted    T // who last lost the stripe for failing; it does not get it back just to even out the load
	takeovers int
	since     time.Time
}

// of returns the stripes that are assigned to one server or rack.
func (as *assignments[T]) of(assignee T) (stripes peering.Stripes) {
	for stripe, a := range as {
		if a.assignee == assignee {
			stripes |= peering.StripeOf(stripe)
		}
	}
	return stripes
}

func (as *assignments[T]) count(assignee T) int { return bits.OnesCount16(uint16(as.of(assignee))) }

func (as *assignments[T]) vacate(assignee T) {
	for stripe := range as {
		if as[stripe].assignee == assignee {
			as[stripe] = assignment[T]{}
		}
	}
}

// candidacy describes a server or rack that has just announced, and on what terms it may take stripes.
type candidacy[T comparable] struct {
	candidate T
	rivals    int             // how many others could be assigned stripes
	open      peering.Stripes // the only stripes that it may take
	starved   peering.Stripes // those that it has been waiting for in vain
	fit       bool            // it may take stripes just to even out the load
	hubSlowAt time.Time       // as in swarm
	// replaces reports whether the candidate is so much better than an assignee that it takes over at once.
	replaces func(assignee T) bool
	// excused reports whether an assignee says that it is waiting for the stripe too, and so may not be at fault.
	excused func(assignee T, stripe peering.Stripes) bool
}

// claim moves stripes to a candidate where that helps, and returns all that are then assigned to it.
func (as *assignments[T]) claim(now time.Time, c candidacy[T]) peering.Stripes {
	var nobody T
	share := max(peering.NumStripes/max(c.rivals, 1), 1)
	countBefore := as.count(c.candidate)
	// A server fetches its first stripes first, so taking the last ones from it wastes the least work.
	for stripe := len(as) - 1; stripe >= 0; stripe-- {
		a, bit := &as[stripe], peering.StripeOf(stripe)
		if a.assignee == c.candidate || c.open&bit == 0 {
			continue
		}
		count, assignedFor := as.count(c.candidate), now.Sub(a.since)
		protection := firstProtection << a.takeovers
		if a.assignee != nobody && c.excused(a.assignee, bit) {
			protection, assignedFor = excusedProtection, min(assignedFor, now.Sub(c.hubSlowAt))
		}
		// In a small group everybody may have a full share already, and then nobody could take over from a bad
		// assignee. So each announce may take one stripe beyond the share. In a large group that is allowed only once
		// the assignee has had the stripe for excusedProtection.
		mayExceedShare := c.rivals < 2*peering.NumStripes || assignedFor >= excusedProtection
		hasRoom := count < share || count == countBefore && mayExceedShare
		switch {
		case a.assignee == nobody:
		case hasRoom && c.replaces(a.assignee):
			a.ousted = a.assignee
		case hasRoom && c.starved&bit != 0 && assignedFor >= protection:
			a.ousted = a.assignee
			a.takeovers = min(a.takeovers+1, maxDoublings)
		case c.fit && a.ousted != c.candidate && as.count(a.assignee) > count+1: // The move evens out the load.
		default:
			continue
		}
		a.assignee, a.since = c.candidate, now
	}
	return as.of(c.candidate)
}

// duties moves stripes to m where that helps, and returns those that are then m's.
func (s *swarm) duties(now time.Time, m *member, report peering.Report) (d peering.Duties) {
	r := s.racks[m.rack]
	open := peering.Duties{Import: peering.AllStripes, Hub: peering.AllStripes}
	if report.Duties != nil && now.Before(s.handoverEnds) {
		open = *report.Duties
	}
	// If an importer is starved of its own stripe, that stripe is not reaching the rack, which may then ask to fetch it
	// from the hub. If any other member is starved, that shows only that the importer is not sending it on.
	starvedRack := report.Starved & r.importers.of(m)
	m.waiting = report.Waiting
	if s.awaitedStripes() > peering.NumStripes/2 {
		s.hubSlowAt = now
	}
	d.Import = r.importers.claim(now, candidacy[*member]{
		candidate: m, rivals: len(r.ring[0]) - 1, open: open.Import, starved: report.Starved, fit: m.votes >= 0, hubSlowAt: s.hubSlowAt,
		replaces: func(assignee *member) bool { return assignee.votes < 0 && m.votes > 0 },
		excused:  func(assignee *member, stripe peering.Stripes) bool { return assignee.waiting&stripe != 0 },
	})
	d.Hub = d.Import & s.hubFetchers.claim(now, candidacy[*rack]{
		candidate: r, rivals: len(s.racks) - 1, open: open.Hub & d.Import, starved: starvedRack, fit: true, hubSlowAt: s.hubSlowAt,
		replaces: func(*rack) bool { return false },
		excused:  (*rack).waiting,
	})
	return d
}

// awaitedStripes counts the stripes whose fetcher is waiting for the hub.
func (s *swarm) awaitedStripes() (n int) {
	for stripe, a := range s.hubFetchers {
		if a.assignee != nil && a.assignee.waiting(peering.StripeOf(stripe)) {
			n++
		}
	}
	return n
}

// waiting reports whether the rack's importer of a stripe is waiting for the hub to send it.
func (r *rack) waiting(stripe peering.Stripes) bool {
	importer := r.importers[bits.TrailingZeros16(uint16(stripe))].assignee
	return importer != nil && importer.waiting&stripe != 0
}
