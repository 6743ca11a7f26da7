package tracker

import (
	"math/bits"
	"time"

	"granary/internal/format/peering"
)

const (
	// A starved member takes a stripe over only once its holder has had it for some time. That time
	// doubles with each takeover, so that a slow hub is not asked for the same parts again and again.
	firstHoldTime = time.Second
	mostDoublings = 3
	// excusedHoldTime is for a holder that says that it is waiting too. It may be lying.
	excusedHoldTime = 30 * time.Second
	// handover is how long a new tracker keeps stripes for those who held them under the last.
	handover = 2 * importerGap
)

// posts says who holds each stripe.
type posts[T comparable] [peering.NumStripes]post[T]

type post[T comparable] struct {
	holder    T
	ousted    T // it does not get the stripe back merely for having fewer
	takeovers int
	since     time.Time
}

func (ps *posts[T]) of(holder T) (held peering.Stripes) {
	for stripe, p := range ps {
		if p.holder == holder {
			held |= peering.StripeOf(stripe)
		}
	}
	return held
}

func (ps *posts[T]) count(holder T) int { return bits.OnesCount16(uint16(ps.of(holder))) }

func (ps *posts[T]) vacate(holder T) {
	for stripe := range ps {
		if ps[stripe].holder == holder {
			ps[stripe] = post[T]{}
		}
	}
}

// bid is what a candidate may take.
type bid[T comparable] struct {
	candidate T
	rivals    int             // how many others could hold stripes
	open      peering.Stripes // it takes no others
	starved   peering.Stripes
	fit       bool                // it may relieve a holder that has more
	replaces  func(holder T) bool // at once
	excused   func(holder T, stripe peering.Stripes) bool
}

// claim moves stripes to a candidate, and returns all that it then holds.
func (ps *posts[T]) claim(now time.Time, b bid[T]) peering.Stripes {
	var nobody T
	share := max(peering.NumStripes/max(b.rivals, 1), 1)
	first := ps.count(b.candidate)
	// A holder starts with the first stripes, so the last ones are taken from it.
	for stripe := len(ps) - 1; stripe >= 0; stripe-- {
		p, bit := &ps[stripe], peering.StripeOf(stripe)
		if p.holder == b.candidate || b.open&bit == 0 {
			continue
		}
		held, holdTime := ps.count(b.candidate), firstHoldTime<<p.takeovers
		if p.holder != nobody && b.excused(p.holder, bit) {
			holdTime = excusedHoldTime
		}
		// Among a few, everyone may have a share already. So each visit can relieve a bad holder of one
		// stripe more. Among many, that is the last resort.
		room := held < share || held == first && (b.rivals < 2*peering.NumStripes || now.Sub(p.since) >= excusedHoldTime)
		switch {
		case p.holder == nobody:
		case room && b.replaces(p.holder):
			p.ousted = p.holder
		case b.starved&bit != 0 && room && now.Sub(p.since) >= holdTime:
			p.takeovers, p.ousted = min(p.takeovers+1, mostDoublings), p.holder
		case b.fit && p.ousted != b.candidate && ps.count(p.holder) > held+1:
		default:
			continue
		}
		p.holder, p.since = b.candidate, now
	}
	return ps.of(b.candidate)
}

// duties moves stripes to m where that helps, and returns those that it holds.
func (s *swarm) duties(now time.Time, m *member, report peering.Report) (d peering.Duties) {
	r := s.racks[m.rack]
	open := peering.Duties{Import: peering.AllStripes, Hub: peering.AllStripes}
	if report.Duties != nil && now.Before(s.settled) {
		open = *report.Duties
	}
	// An importer that is starved shows that the stripe is not reaching its rack. Anyone else shows
	// only that it is not coming from the importer.
	starvedRack := report.Starved & r.importers.of(m)
	m.waiting = report.Waiting
	d.Import = r.importers.claim(now, bid[*member]{
		candidate: m, rivals: len(r.ring[0]) - 1, open: open.Import, starved: report.Starved, fit: m.trust >= 0,
		replaces: func(holder *member) bool { return holder.trust < 0 && m.trust > 0 },
		excused:  func(holder *member, stripe peering.Stripes) bool { return holder.waiting&stripe != 0 },
	})
	d.Hub = d.Import & s.feeders.claim(now, bid[*rack]{
		candidate: r, rivals: len(s.racks) - 1, open: open.Hub & d.Import, starved: starvedRack, fit: true,
		replaces: func(*rack) bool { return false },
		excused:  (*rack).waiting,
	})
	return d
}

// waiting reports whether the rack's importer of a stripe is waiting for it itself.
func (r *rack) waiting(stripe peering.Stripes) bool {
	importer := r.importers[bits.TrailingZeros16(uint16(stripe))].holder
	return importer != nil && importer.waiting&stripe != 0
}
