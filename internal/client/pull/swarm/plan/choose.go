package plan

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"granary/internal/format/peering"
)

// SamePartAtOnce is how many callers a server sends one part to at a time. At the start everyone
// wants the same few parts, which spread faster if two callers get one soon than if twelve get it late.
const SamePartAtOnce = 2

const (
	// peersAtOnce is enough requests to fill a link. More would make every hop slower.
	peersAtOnce = 10
	// window is how many of the next parts a source has are compared for rarity. Parts thus arrive
	// roughly in order, so a file can be hashed while it is still in memory.
	window = 64
	// A request is late after lateFactor times the usual, and its part may then be asked of another
	// source. After hopelessFactor times that, its source has failed.
	lateFactor     = 3
	hopelessFactor = 4
	soonestLate    = 250 * time.Millisecond
	firstGuess     = time.Second // for the usual time, until one has been measured
	// introductions is how long the hub is spared while a new source may be about to say what it has.
	introductions = 500 * time.Millisecond
	// cutOffAfter is how many sources must fail, with none working, to show that none will work.
	cutOffAfter = 6
)

// recent keeps the times of the last few requests to peers.
type recent struct {
	last   [15]time.Duration
	n      int
	median time.Duration
}

func (r *recent) add(d time.Duration) {
	r.last[r.n%len(r.last)] = d
	r.n++
	sorted := r.last
	n := min(r.n, len(sorted))
	slices.Sort(sorted[:n])
	r.median = sorted[n/2]
}

// expected is how long a source is likely to take. An untried one is taken to be quick.
func (p *Plan) expected(s *Source) time.Duration { return cmp.Or(s.takes, p.times.median/2) }

func (p *Plan) findLate(now time.Time) {
	limit := max(lateFactor*p.times.median, soonestLate)
	if p.times.n < 5 {
		limit = max(limit, lateFactor*firstGuess)
	}
	for _, f := range slices.Clone(p.fetches) {
		switch took := now.Sub(f.started); {
		case f.From == nil || f.From.dropped || took < limit:
		case !f.late:
			f.late = true
			f.From.late++
			p.open.set(f.Part)
		case p.times.n-f.after > 4*peersAtOnce:
			p.rest(now, f.From)
		case took > hopelessFactor*max(limit, firstGuess):
			p.Lost(now, f.From)
		}
	}
}

// onTime counts the requests under way that are not late.
func (p *Plan) onTime() (peers, hub int) {
	for _, f := range p.fetches {
		if f.From == nil {
			hub++
		} else if !f.late {
			peers++
		}
	}
	return peers, hub
}

func (p *Plan) start(now time.Time, part int, from *Source) {
	f := &Fetch{Part: part, From: from, started: now, after: p.times.n}
	p.open.clear(part)
	p.fetches, p.steps.Start = append(p.fetches, f), append(p.steps.Start, f)
	if from != nil {
		from.underWay++
	}
}

func (p *Plan) askPeers(now time.Time) {
	underWay, _ := p.onTime()
	if underWay >= peersAtOnce || len(p.sources) == 0 {
		return
	}
	// The sources in other racks come first, since the whole rack waits for what they have.
	slices.SortStableFunc(p.sources, func(a, b *Source) int {
		switch {
		case a.Outside && !b.Outside:
			return -1
		case b.Outside && !a.Outside:
			return 1
		}
		return cmp.Compare(p.expected(a), p.expected(b))
	})
	for each := 1; each <= (peersAtOnce+len(p.sources)-1)/len(p.sources); each++ {
		for _, s := range p.sources {
			if underWay == peersAtOnce || s.underWay >= each || s.late > 0 {
				continue
			}
			if part, ok := p.rarest(s); ok {
				p.start(now, part, s)
				underWay++
			}
		}
	}
}

// rarest picks the part to ask a source for.
func (p *Plan) rarest(s *Source) (best int, ok bool) {
	allowed, counts := wordOf(peering.AllStripes), p.counts(s)
	if s.Outside {
		allowed = wordOf(p.duties.Import)
	}
	seen, ties := 0, 0
	for w := 0; w < len(p.open) && seen < window; w++ {
		for word := p.open[w] & s.has[w] & allowed; word != 0 && seen < window; word &= word - 1 {
			i := w*64 + bits.TrailingZeros64(word)
			if s.Outside && p.nearby[i] > 0 {
				continue
			}
			seen++
			if ties == 0 || counts[i] < counts[best] {
				best, ties = i, 1
			} else if counts[i] == counts[best] {
				ties++
				if p.rng.IntN(ties) == 0 {
					best = i
				}
			}
		}
	}
	return best, ties > 0
}

// hubStripes returns what may be taken from the hub now, if no source has it.
func (p *Plan) hubStripes(now time.Time) peering.Stripes {
	if p.duties == nil && !p.untracked {
		return 0
	}
	if p.untracked && now.Sub(p.busy) > abandonAfter {
		p.duties = &peering.Duties{Import: peering.AllStripes, Hub: peering.AllStripes}
	}
	working := slices.ContainsFunc(p.sources, func(s *Source) bool { return s.up })
	if len(p.sources) == 0 || !working && p.failures >= cutOffAfter {
		return peering.AllStripes
	}
	if now.Sub(p.busy) > starvedAfter {
		return p.duties.Hub
	}
	if !working && slices.ContainsFunc(p.sources, func(s *Source) bool { return now.Sub(s.since) < introductions }) {
		return 0
	}
	return p.duties.Hub
}

func (p *Plan) askHub(now time.Time) {
	stripes := p.hubStripes(now)
	if stripes == 0 {
		return
	}
	_, underWay := p.onTime()
	// It starts with few requests, so that the first parts come soon and can be passed on.
	room := max(min(2+p.fromHub, bits.OnesCount16(uint16(stripes))), 2) - underWay
	for w := 0; w < len(p.open) && room > 0; w++ {
		for word := p.open[w] & wordOf(stripes); word != 0 && room > 0; word &= word - 1 {
			if i := w*64 + bits.TrailingZeros64(word); !p.atHand(i) {
				p.start(now, i, nil)
				room--
			}
		}
	}
}

// atHand reports whether a source that is not late has the part, and may be asked for it.
func (p *Plan) atHand(part int) bool {
	return slices.ContainsFunc(p.sources, func(s *Source) bool {
		return s.has.has(part) && s.late == 0 && (!s.Outside || p.duties.Import&peering.StripeOf(part) != 0)
	})
}
